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
var pausedPackages = []string{"server", "shard", "storage", "migration", "raft/replica", "rpc/transfer", "redis/keyspace"}

// maxPauseTotal bounds the sum of the pauses at one point, which may be in a loop.
const maxPauseTotal = 3 * time.Second

// enablePauses selects random pause points. Most schedules concentrate on one package, because a race
// often needs two pauses close to each other.
func (i *injector) enablePauses() {
	focus := modulePrefix + simulator.Choose("server.", "shard.", "shard.", "storage.", "migration/")
	focusShare, otherShare := simulator.Choose(0, 0.03, 0.1, 0.3), simulator.Choose(0, 0.01, 0.03)
	i.ConfigurePoint = func(point *simulator.PausePoint) {
		if !slices.ContainsFunc(pausedPackages, func(name string) bool { return strings.HasPrefix(point.Function, modulePrefix+name) }) {
			return
		}
		if simulator.WithProbability(otherShare) || strings.HasPrefix(point.Function, focus) && simulator.WithProbability(focusShare) {
			point.Visit = i.makePause(point)
		} else if simulator.WithProbability(0.05) {
			point.Visit = runtime.Gosched
		}
	}
}

// makePause returns either frequent short pauses, or rare long ones. A long one may start a fault of its node,
// and thereby places that fault between two instructions.
func (i *injector) makePause(point *simulator.PausePoint) func() {
	longest := simulator.Choose(time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	probability := simulator.Choose(1, 0.3, 0.1, 0.02)
	startsFault := longest >= 200*time.Millisecond && i.enabled != nil && simulator.WithProbability(0.3)
	var total time.Duration
	var resumesAt time.Time
	return func() {
		if !i.isPausing || total >= maxPauseTotal || !simulator.WithProbability(probability) || time.Now().Before(resumesAt) {
			return
		}
		machine := i.GetProcess().Machine
		index := slices.IndexFunc(i.nodes, func(m *member) bool { return m.Machine == machine })
		if index < 0 {
			return
		}
		duration := simulator.ChooseDuration(longest/10, longest)
		// Other goroutines pass the point meanwhile, and afterwards the node gets time to make progress.
		total, resumesAt = total+duration, time.Now().Add(4*duration)
		if longest > time.Millisecond {
			i.Logf("%s pauses for %v at %s", machine.Name, duration, point.Location)
		}
		if startsFault && i.activeCount < 2 {
			i.startFault(simulator.Choose(i.enabled...), i.nodes[index])
		}
		time.Sleep(duration)
	}
}
