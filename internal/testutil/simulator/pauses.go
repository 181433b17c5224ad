package simulator

import (
	"fmt"
	"runtime"
	"strings"
	"time"
)

// These make a pause point of RunTests cost 2 µs on average.
const (
	preemptionProbability = 0.05
	maxPreemptionDuration = 200 * time.Microsecond
)

// Pauses lets a test delay a goroutine at any operation on a lock, a channel or an atomic variable.
type Pauses struct {
	// ConfigurePoint is called when a process first reaches a point. It may set PausePoint.Visit.
	ConfigurePoint func(*PausePoint)

	points map[uintptr]*PausePoint
	// recentPoints is a direct-mapped cache of points.
	recentPoints [1 << 12]*PausePoint
	isVisiting   bool
}

// PausePoint is one synchronizing operation in the source.
type PausePoint struct {
	// Function is the qualified name of the function that contains it, and Location its file and line.
	Function, Location string
	// Visit, if set, runs on each goroutine that reaches the point. It may block.
	Visit func()

	pc uintptr
}

func (p *Pauses) visitPoint(pc uintptr) {
	cached := &p.recentPoints[pc%uintptr(len(p.recentPoints))]
	if *cached == nil || (*cached).pc != pc {
		if p.isVisiting {
			return
		}
		*cached = p.findPoint(pc)
	}
	if visit := (*cached).Visit; visit != nil && !p.isVisiting {
		visit()
	}
}

func (p *Pauses) findPoint(pc uintptr) *PausePoint {
	if p.points[pc] == nil {
		p.isVisiting = true
		frame, _ := runtime.CallersFrames([]uintptr{pc}).Next()
		_, path, _ := strings.Cut(frame.File, "/internal/")
		p.points[pc] = &PausePoint{Function: frame.Function, Location: fmt.Sprintf("%s:%d", path, frame.Line), pc: pc}
		if p.ConfigurePoint != nil {
			p.ConfigurePoint(p.points[pc])
		}
		p.isVisiting = false
	}
	return p.points[pc]
}

// addPreemption lets other goroutines run at some visits to a point of the product, as another thread would.
// Otherwise a command would be atomic even without its lock.
func (w *World) addPreemption(point *PausePoint) {
	name, isInternal := strings.CutPrefix(point.Function, "github.com/slotkv/slotkv/internal/")
	// Each step of a script passes a point, and has its time from addScriptTime.
	if !isInternal || strings.HasPrefix(name, "testutil/") || strings.HasPrefix(name, "redis/script") {
		return
	}
	point.Visit = func() {
		// The clock of a synctest bubble is earlier, and its test expects exact times.
		if WithProbability(preemptionProbability) && time.Now().After(w.startedAt) {
			time.Sleep(ChooseDuration(time.Microsecond, maxPreemptionDuration))
		}
	}
}
