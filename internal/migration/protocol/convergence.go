package protocol

import (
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
	time              time.Time
	written, streamed Position
	importedBytes     uint64
	// sampled counts the writes whose cost was predicted, and sampledCost is that cost after coalescing.
	sampled         Position
	sampledCost     Payload
	isStreamLagging bool
}

// rates are averages over the measurement window, in the source's transactions and in bytes.
type rates struct {
	written, streamed WriteRate
	// bytesPerSecond is what the destination has imported, after coalescing.
	bytesPerSecond float64
	// oldest, middle and latest divide the window into halves.
	oldest, middle, latest sample
	// isImportSteady means that the import began before the window and progressed in each half of it.
	isImportSteady bool
	// isWindowFull is false while the samples span less than measurementWindow.
	isWindowFull bool
	// isSaturated means that the destination had a backlog and made progress throughout the window,
	// so streamed is its capacity and not the write rate or an outage.
	isSaturated bool
	// isLagging means that the stream had a backlog in every sample of a full window. isCaughtUp means
	// that a round ended in its first and in its last third.
	isLagging, isCaughtUp bool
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
	isWindowFull := span >= measurementWindow
	holdsInEachHalf := func(isMet func(first, last sample) bool) bool {
		return isWindowFull && isMet(oldest, middle) && isMet(middle, latest)
	}
	third, hasCaughtUp := len(m.samples)/3, func(s sample) bool { return !s.isStreamLagging }
	isLagging := isWindowFull && !slices.ContainsFunc(m.samples, hasCaughtUp)
	return rates{
		written:  computeWriteRate(oldest.written, latest.written, span.Seconds()),
		streamed: computeWriteRate(oldest.streamed, latest.streamed, span.Seconds()),
		oldest:   oldest, middle: middle, latest: latest,
		bytesPerSecond: (float64(latest.importedBytes) - float64(oldest.importedBytes)) / span.Seconds(),
		isImportSteady: holdsInEachHalf(func(first, last sample) bool {
			return 0 < first.importedBytes && first.importedBytes < last.importedBytes
		}),
		isWindowFull: isWindowFull,
		isSaturated:  isLagging && holdsInEachHalf(func(first, last sample) bool { return first.streamed.WriteCount < last.streamed.WriteCount }),
		isLagging:    isLagging,
		isCaughtUp:   isWindowFull && slices.ContainsFunc(m.samples[:third], hasCaughtUp) && slices.ContainsFunc(m.samples[2*third:], hasCaughtUp),
	}
}

// computeWriteRate returns zero unless seconds is positive.
func computeWriteRate(first, last Position, seconds float64) WriteRate {
	if seconds <= 0 {
		return WriteRate{}
	}
	return WriteRate{max(0, float64(last.WriteCount)-float64(first.WriteCount)), max(0, float64(last.ByteCount)-float64(first.ByteCount))}.scale(1 / seconds)
}

// computeImportSeconds returns the time that limit requires for payload.
func computeImportSeconds(limit api.ImportLimit, payload Payload) (seconds float64) {
	for _, resource := range [][2]uint64{{limit.KeysPerSecond, payload.OperationCount}, {limit.BytesPerSecond, payload.ByteCount}} {
		if rate, cost := resource[0], resource[1]; rate > 0 {
			seconds = max(seconds, float64(cost)/float64(rate))
		}
	}
	return seconds
}

// predictCapacity returns the rate at which limit admits writes like those of the window, or zero. hasDiverged
// requires an excess in each half of the window, so that one large write does not count.
func (r rates) predictCapacity(limit api.ImportLimit) (capacity WriteRate, hasDiverged bool) {
	computeSeconds := func(first, last sample) float64 {
		return computeImportSeconds(limit, Payload{
			OperationCount: last.sampledCost.OperationCount - first.sampledCost.OperationCount,
			ByteCount:      last.sampledCost.ByteCount - first.sampledCost.ByteCount,
		})
	}
	exceedsLimit := func(first, last sample) bool {
		return isDiverging(computeSeconds(first, last), last.time.Sub(first.time).Seconds())
	}
	return computeWriteRate(r.oldest.sampled, r.latest.sampled, computeSeconds(r.oldest, r.latest)), exceedsLimit(r.oldest, r.middle) && exceedsLimit(r.middle, r.latest)
}

func isDiverging(demand, capacity float64) bool {
	return demand > divergenceRatio*capacity
}

// isStreamDiverging requires both units to agree, because the stream's transactions are older than the
// written ones and may have another size.
func (r rates) isStreamDiverging() bool {
	return isDiverging(r.written.WritesPerSecond, r.streamed.WritesPerSecond) && isDiverging(r.written.BytesPerSecond, r.streamed.BytesPerSecond)
}

// chooseThrottle returns the write rate to admit while the destination is lagBytes behind.
func chooseThrottle(capacity WriteRate, lagBytes int64) WriteRate {
	drainingRatio := 1 - float64(lagBytes)/targetDrainTime.Seconds()/capacity.BytesPerSecond
	return capacity.scale(min(max(drainingRatio, minThrottleRatio), maxThrottleRatio))
}
