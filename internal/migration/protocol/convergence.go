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
	isStreamLagging   bool
}

// rates are averages over the measurement window, in the source's transactions and in bytes.
type rates struct {
	written, streamed WriteRate
	// bytesPerSecond is what the destination has imported, after coalescing.
	bytesPerSecond float64
	// isImportSteady means that the import began before the window.
	isImportSteady bool
	// isWindowFull is false while the samples span less than measurementWindow.
	isWindowFull bool
	// isSaturated means that the destination had a backlog and made progress throughout the window,
	// so streamed is its capacity and not the write rate or an outage.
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
	computeWriteRate := func(first, last Position) WriteRate {
		return WriteRate{max(0, computeRate(first.WriteCount, last.WriteCount)), max(0, computeRate(first.ByteCount, last.ByteCount))}
	}
	isWindowFull := span >= measurementWindow
	return rates{
		written:        computeWriteRate(oldest.written, latest.written),
		streamed:       computeWriteRate(oldest.streamed, latest.streamed),
		isImportSteady: isWindowFull && oldest.importedBytes > 0,
		bytesPerSecond: computeRate(oldest.importedBytes, latest.importedBytes),
		isWindowFull:   isWindowFull,
		isSaturated: isWindowFull && oldest.streamed.WriteCount < middle.streamed.WriteCount && middle.streamed.WriteCount < latest.streamed.WriteCount &&
			!slices.ContainsFunc(m.samples, func(s sample) bool { return !s.isStreamLagging }),
	}
}

// predictCapacity returns the rate that limit admits of transactions like those from start to
// changes.End. It is zero if they do not count against the limit.
func predictCapacity(limit api.ImportLimit, start Position, changes Changes) WriteRate {
	var seconds float64
	for _, resource := range [][2]uint64{{limit.KeysPerSecond, changes.OperationCount}, {limit.BytesPerSecond, changes.ByteCount}} {
		if rate, cost := resource[0], resource[1]; rate > 0 {
			seconds = max(seconds, float64(cost)/float64(rate))
		}
	}
	if seconds == 0 {
		return WriteRate{}
	}
	return WriteRate{float64(changes.End.WriteCount - start.WriteCount), float64(changes.End.ByteCount - start.ByteCount)}.scale(1 / seconds)
}

func isDiverging(writesPerSecond, capacity float64) bool {
	return writesPerSecond > divergenceRatio*capacity
}

// chooseThrottle returns the write rate to admit while the destination is lagWrites behind.
func chooseThrottle(capacity WriteRate, lagWrites uint64) WriteRate {
	drainingRatio := 1 - float64(lagWrites)/targetDrainTime.Seconds()/capacity.WritesPerSecond
	return capacity.scale(min(max(drainingRatio, minThrottleRatio), maxThrottleRatio))
}
