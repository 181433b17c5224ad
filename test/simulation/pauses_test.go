package simulation

import (
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const modulePrefix = "github.com/slotkv/slotkv/internal/"

// pausedPackages are the packages, with their subpackages, in which every synchronizing operation is a pause point.
var pausedPackages = []string{"server", "shard", "storage", "migration", "raft/replica", "rpc/transfer"}

// maxPauseTotal bounds the sum of the pauses at one point, which may be in a loop.
const maxPauseTotal = 3 * time.Second

// breakpoint places a fault between two instructions: the goroutine of node that reaches the last of
// remainingCount points starts it, and pauses.
type breakpoint struct {
	node           *member
	remainingCount int
}

// enablePauses selects the pause points. A schedule concentrates on a few packages, because a race
// often needs two pauses close to each other.
func (i *injector) enablePauses() {
	i.ConfigurePoint = func(point *simulator.PausePoint) {
		isInPackage := func(name string) bool { return strings.HasPrefix(point.Function, modulePrefix+name) }
		if !slices.ContainsFunc(pausedPackages, isInPackage) {
			return
		}
		isFocus := slices.ContainsFunc(i.pauseFocus, isInPackage)
		visit := func() {}
		if simulator.WithProbability(i.otherShare) || isFocus && simulator.WithProbability(i.focusShare) {
			visit = i.makeRepeatedPause(point)
		} else if simulator.WithProbability(0.05) {
			visit = runtime.Gosched
		}
		var visitedAt time.Time
		point.Visit = func() {
			if !i.isPausing {
				return
			}
			if visit(); isFocus {
				if simulator.WithProbability(i.jitterShare) {
					time.Sleep(simulator.ChooseDuration(50*time.Microsecond, 5*time.Millisecond))
				}
				isRare := time.Since(visitedAt) >= i.rareInterval
				if visitedAt = time.Now(); isRare && simulator.WithProbability(i.rareShare) {
					i.pauseAt(point, simulator.ChooseDuration(simulator.Choose(5*time.Millisecond, 300*time.Millisecond), 1500*time.Millisecond))
				}
				i.checkBreakpoint(point)
			}
		}
	}
}

func (i *injector) pauseAt(point *simulator.PausePoint, duration time.Duration) {
	if duration > time.Millisecond {
		i.Logf("%s pauses for %v at %s", i.GetProcess().Machine.Name, duration, point.Location)
	}
	time.Sleep(duration)
}

// makeRepeatedPause returns anything from frequent short pauses to occasional long ones.
func (i *injector) makeRepeatedPause(point *simulator.PausePoint) func() {
	longest := simulator.Choose(time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	probability := simulator.Choose(1, 0.3, 0.1, 0.02)
	var total time.Duration
	var resumesAt time.Time
	return func() {
		if total < maxPauseTotal && simulator.WithProbability(probability) && time.Now().After(resumesAt) {
			duration := simulator.ChooseDuration(longest/10, longest)
			// Other goroutines pass the point meanwhile, and afterwards the node gets time to make progress.
			total, resumesAt = total+duration, time.Now().Add(4*duration)
			i.pauseAt(point, duration)
		}
	}
}

func (i *injector) checkBreakpoint(point *simulator.PausePoint) {
	b := &i.breakpoint
	if b.node == nil || b.node.Machine != i.GetProcess().Machine {
		return
	}
	if b.remainingCount--; b.remainingCount <= 0 {
		i.startRandomFault(b.node)
		b.node = nil
		i.pauseAt(point, simulator.ChooseDuration(i.minBreakpointPause, i.maxBreakpointPause))
	}
}
