package protocol

import (
	"errors"
	"fmt"
)

// MaxRepairedKeyCount bounds a repair. Beyond it, a new snapshot is about as fast.
const MaxRepairedKeyCount = 100_000

// ErrSourceWritten ends a Finish whose source is not paused.
var ErrSourceWritten = errors.New("the source accepted writes during the comparison or after it; pause its writes and repeat the command")

// Step is what the caller of Finish.Advance does next.
type Step int

const (
	// StepCatchUp waits for zero lag, after which the followers count deletions as writes too.
	StepCatchUp Step = iota
	// StepObserveSource checks that each follower has the owner of its slots, waits for zero lag, and yields Result.WriteCount.
	StepObserveSource
	// StepCompare scans where that is still needed, runs a final round, and yields Result.DifferenceCount.
	StepCompare
	// StepRepair copies the keys that differ.
	StepRepair
	// StepPrepareRelease copies the counters of consumer groups and the function libraries, and reports what is not imported.
	StepPrepareRelease
	// StepRelease applies EventCompared and opens the slots. It is the last step.
	StepRelease
)

// Result is the outcome of a Step.
type Result struct {
	// WriteCount grows with each snapshot, and with each write that the expiry of a key cannot explain.
	WriteCount      int64
	DifferenceCount int
}

// Finish orders the steps of `import live --finish`, of which the first is StepCatchUp. An observation of the source
// follows every other step, and the slots are released only if all have the same WriteCount.
type Finish struct {
	// Repairs permits one StepRepair.
	Repairs bool

	step Step
	// observedStep is the last step before StepObserveSource.
	observedStep    Step
	writeCount      int64
	differenceCount int
}

// Advance takes the result of the current step, and returns the next.
func (f *Finish) Advance(result Result) (Step, error) {
	if f.step != StepObserveSource {
		f.observedStep, f.differenceCount, f.step = f.step, result.DifferenceCount, StepObserveSource
		return f.step, nil
	}
	switch {
	case f.observedStep == StepCatchUp:
		f.writeCount, f.step = result.WriteCount, StepCompare
	case result.WriteCount != f.writeCount:
		return 0, ErrSourceWritten
	case f.observedStep == StepRepair:
		f.step = StepCompare
	case f.observedStep == StepPrepareRelease:
		f.step = StepRelease
	case f.differenceCount == 0:
		f.step = StepPrepareRelease
	case f.Repairs && f.differenceCount <= MaxRepairedKeyCount:
		f.Repairs, f.step = false, StepRepair
	default:
		return 0, fmt.Errorf("the comparison found %d differences; --repair copies up to %d such keys from the source, and --restart takes new snapshots",
			f.differenceCount, MaxRepairedKeyCount)
	}
	return f.step, nil
}
