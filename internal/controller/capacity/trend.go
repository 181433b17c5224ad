package capacity

import (
	"math"
	"time"
)

const (
	// A measurement beyond changeFactor of the average is a change. Any other is noise, and is averaged with the time constant trendTime.
	changeFactor = 1.3
	trendTime    = 10 * time.Second
	// followTime is how long a change takes to reach the reports of all nodes, and to leave them again if it was brief.
	followTime = 3 * time.Second
)

// trend follows a large change at once, and a small one slowly. The zero value has no measurement.
type trend struct {
	average float64
	// weight is the time that average covers, in seconds.
	weight float64
	// While remainingFollowTime is positive, average is the last measurement.
	remainingFollowTime time.Duration
}

// addLoad follows both a rise and a fall.
func (t *trend) addLoad(load float64, elapsed time.Duration) {
	t.addMeasurement(load, load > changeFactor*t.average || t.average > changeFactor*load, elapsed)
}

// addCapacity averages a rise, so a machine has to keep it before it gets leaders.
func (t *trend) addCapacity(capacity float64, elapsed time.Duration) {
	t.addMeasurement(capacity, t.average > changeFactor*capacity && t.remainingFollowTime <= 0, elapsed)
}

func (t *trend) addMeasurement(value float64, isChange bool, elapsed time.Duration) {
	elapsed = min(max(elapsed, time.Millisecond), time.Second)
	if t.remainingFollowTime -= elapsed; isChange {
		t.remainingFollowTime = followTime
	}
	if t.remainingFollowTime > 0 {
		t.weight = 0
	}
	t.weight = t.weight*math.Exp(-elapsed.Seconds()/trendTime.Seconds()) + elapsed.Seconds()
	t.average += (value - t.average) * elapsed.Seconds() / t.weight
}
