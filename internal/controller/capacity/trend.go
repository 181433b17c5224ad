package capacity

import (
	"math"
	"time"
)

const (
	// A measurement beyond changeFactor of the average is a change. Any other is noise, and is averaged with the time constant trendTime.
	changeFactor = 1.3
	trendTime    = 10 * time.Second
)

// trend follows a large change at once, and a small one slowly. The zero value has no measurement.
type trend struct {
	average float64
	// weight is the time that average covers, in seconds.
	weight float64
}

func (t *trend) addMeasurement(value float64, elapsed time.Duration) {
	if value > changeFactor*t.average || t.average > changeFactor*value {
		t.weight = 0
	}
	seconds := min(max(elapsed, time.Millisecond), time.Second).Seconds()
	t.weight = t.weight*math.Exp(-seconds/trendTime.Seconds()) + seconds
	t.average += (value - t.average) * seconds / t.weight
}
