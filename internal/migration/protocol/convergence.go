package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// measurementWindow is the span over which rates are averaged, and for which writes must
	// outpace the destination before the migration counts as diverging.
	measurementWindow = 1500 * time.Millisecond
	// divergenceRatio is the share of the destination's capacity above which the lag shrinks too
	// slowly to wait for.
	divergenceRatio = 0.9
	// A throttle admits between these shares of the destination's capacity, as much as still
	// drains the lag in targetDrainTime.
	minThrottleRatio = 0.5
	maxThrottleRatio = 0.85
	targetDrainTime  = 5 * time.Second
)

// sample is the cumulative work of both shards at one time.
type sample struct {
	time            time.Time
	writeCount      uint64
	importedWrites  uint64
	importedBytes   uint64
	isStreamLagging bool
}

// rates are averages over the measurement window, in the source's transactions and in bytes.
type rates struct {
	writesPerSecond  float64
	appliesPerSecond float64
	bytesPerSecond   float64
	// isWindowFull is false while the samples span less than measurementWindow.
	isWindowFull bool
	// isSaturated means that the destination had a backlog and made progress throughout the window,
	// so appliesPerSecond is its capacity and not the write rate or an outage.
	isSaturated bool
}

// rateMeter keeps the samples of the last measurement window.
type rateMeter struct{ samples []sample }

func (m *rateMeter) reset() { m.samples = m.samples[:0] }

func (m *rateMeter) addSample(latest sample) rates {
	m.samples = append(m.samples, latest)
	for len(m.samples) > 1 && latest.time.Sub(m.samples[1].time) >= measurementWindow {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	oldest, middle := m.samples[0], m.samples[len(m.samples)/2]
	span := latest.time.Sub(oldest.time)
	if span <= 0 {
		return rates{}
	}
	computeRate := func(first, last uint64) float64 { return (float64(last) - float64(first)) / span.Seconds() }
	isWindowFull := span >= measurementWindow
	return rates{
		writesPerSecond:  computeRate(oldest.writeCount, latest.writeCount),
		appliesPerSecond: max(0, computeRate(oldest.importedWrites, latest.importedWrites)),
		bytesPerSecond:   computeRate(oldest.importedBytes, latest.importedBytes),
		isWindowFull:     isWindowFull,
		isSaturated: isWindowFull && oldest.importedWrites < middle.importedWrites && middle.importedWrites < latest.importedWrites &&
			!slices.ContainsFunc(m.samples, func(s sample) bool { return !s.isStreamLagging }),
	}
}

// predictCapacity returns the transactions per second that limit admits if they cost as much as
// the writeCount transactions that coalesced into payload.
func predictCapacity(limit api.ImportLimit, payload Payload, writeCount uint64) float64 {
	capacity := math.Inf(1)
	for _, resource := range [][2]uint64{{limit.KeysPerSecond, payload.OperationCount}, {limit.BytesPerSecond, payload.ByteCount}} {
		if rate, cost := resource[0], resource[1]; rate > 0 && cost > 0 && writeCount > 0 {
			capacity = min(capacity, float64(rate)*float64(writeCount)/float64(cost))
		}
	}
	return capacity
}

func isDiverging(writesPerSecond, capacity float64) bool {
	return writesPerSecond > divergenceRatio*capacity
}

// chooseThrottle returns the write rate to admit while the destination is lagWrites behind.
func chooseThrottle(capacity float64, lagWrites uint64) float64 {
	draining := capacity - float64(lagWrites)/targetDrainTime.Seconds()
	return min(max(draining, minThrottleRatio*capacity), maxThrottleRatio*capacity)
}
