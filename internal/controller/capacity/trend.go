package capacity

import (
	"math"
	"time"
)

const (
	// trendTime is the time constant of the average.
	trendTime = 10 * time.Second
	// A deviation is the part of the larger of a measurement and the average by which the smaller falls short. Up to noiseDeviation it is noise.
	noiseDeviation = 0.2
	// followTime is how long a change takes to fill a whole window of the nodes, or to leave it again if it was brief.
	followTime = 2 * time.Second
)

// sensitivity has the sums of the deviations beyond noise, times their seconds, that prove a fall and a rise.
type sensitivity struct{ fall, rise float64 }

var (
	// A loss of 65% is proven within 0.7 s, and a single pause of 0.4 s never. A machine must keep a gain for several seconds.
	capacitySensitivity = sensitivity{fall: 0.25, rise: 3}
	// While requests queue, each further moment fails some of them.
	queueingSensitivity = sensitivity{fall: 0.06, rise: 3}
	// The backlog of a pause or an election, or a small bulk load, multiplies the load for a second or two.
	loadSensitivity = sensitivity{fall: 0.7, rise: 2.4}
)

// trend averages noise, and restarts at a change, which it finds by cumulative sums (CUSUM). The zero value has no measurement.
type trend struct {
	average float64
	// weight is the time that average covers, in seconds.
	weight           float64
	fallSum, riseSum float64
	// While remainingFollowTime is positive, average is the last measurement.
	remainingFollowTime time.Duration
}

func (t *trend) addMeasurement(value float64, thresholds sensitivity, elapsed time.Duration) {
	elapsed = min(max(elapsed, time.Millisecond), time.Second)
	var rise float64
	if larger := max(value, t.average); larger > 0 {
		rise = (value - t.average) / larger
	}
	t.fallSum, t.riseSum = max(t.fallSum+(-rise-noiseDeviation)*elapsed.Seconds(), 0), max(t.riseSum+(rise-noiseDeviation)*elapsed.Seconds(), 0)
	if t.remainingFollowTime -= elapsed; t.fallSum >= thresholds.fall || t.riseSum >= thresholds.rise {
		t.remainingFollowTime = followTime
	}
	if t.remainingFollowTime > 0 {
		t.weight, t.fallSum, t.riseSum = 0, 0, 0
	}
	t.weight = t.weight*math.Exp(-elapsed.Seconds()/trendTime.Seconds()) + elapsed.Seconds()
	t.average += (value - t.average) * elapsed.Seconds() / t.weight
}
