package protocol

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// convergenceControl is the state of divergence detection and throttling.
type convergenceControl struct {
	meter rateMeter
	// hasCaughtUp records a complete round since the last sample.
	hasCaughtUp bool
	// sampledUpTo is where the next sample of the log starts during the snapshot.
	sampledUpTo Position
	// peakSnapshotRate is the most bytes per second that the snapshot has moved since limitedAt, when it last had an import limit.
	peakSnapshotRate uint64
	limitedAt        time.Time
	throttle         WriteRate
	// divergence describes the measurement that started the throttle.
	divergence  string
	throttledAt time.Time
	// checkedLagBytes is the highest lag in the first half of the interval from checkedAt, in which it must shrink.
	checkedLagBytes int64
	checkedAt       time.Time
}

// superviseExport measures a live export once a tick, and ends or throttles one that is not
// converging.
func (e *Exporter) superviseExport() {
	export := e.host.GetExport()
	isBacklogged := e.phase == phaseStreaming && !e.isSnapshotRunning && !e.control.hasCaughtUp
	measured := e.measureRates(export)
	if logBytes := e.host.GetLogBytes(); logBytes > e.limits.MaxLogBytes {
		e.abortExport("the retained log has %d bytes, above the limit of %d; %s", logBytes, e.limits.MaxLogBytes, e.describeRates())
	}
	if e.now.Sub(e.progressAt) >= e.limits.StallTimeout {
		e.abortExport("the destination made no progress for %v; last failure: %s", e.limits.StallTimeout, e.lastFailure)
	}
	if e.status.ThrottlePerSecond > 0 && e.now.Sub(e.control.throttledAt) >= e.limits.MaxThrottleDuration {
		e.abortExport("the lag remains after a throttle of %v; %s", e.limits.MaxThrottleDuration, e.describeRates())
	}
	e.requireShrinkingLag(isBacklogged && e.status.ThrottlePerSecond > 0)
	if e.phase > phaseStreaming {
		return
	}
	e.controlConvergence(export, measured)
	if !e.now.Before(e.advanceLogAt) && e.acknowledged.IsSnapshotComplete && e.acknowledged.Stream.Index > export.RetainedIndex {
		e.advanceLogAt = e.now.Add(advanceLogInterval)
		e.host.Propose(&Entry{Kind: KindAdvanceLog, Epoch: e.spec.ID, Index: e.acknowledged.Stream.Index})
	}
	if !e.now.Before(e.reportAt) {
		e.reportAt = e.now.Add(reportInterval)
		e.updateForecast(measured)
		e.host.Report(e.GetStatus())
	}
}

// requireShrinkingLag ends an export whose throttle has no effect. The lag first grows by one read
// of each connection, and clients that open a new connection for each request escape the throttle.
func (e *Exporter) requireShrinkingLag(isExpectedToShrink bool) {
	if elapsed := e.now.Sub(e.control.checkedAt); isExpectedToShrink && elapsed < e.limits.StallTimeout {
		if elapsed < e.limits.StallTimeout/2 {
			e.control.checkedLagBytes = max(e.control.checkedLagBytes, e.status.LagBytes)
		}
		return
	}
	if isExpectedToShrink && !e.control.checkedAt.IsZero() && e.status.LagBytes >= e.control.checkedLagBytes {
		e.abortExport("the throttle did not reduce the lag in %v; %s", e.limits.StallTimeout, e.describeRates())
	}
	e.control.checkedLagBytes, e.control.checkedAt = e.status.LagBytes, e.now
}

func (e *Exporter) measureRates(export Export) rates {
	isStreamLagging := e.phase == phaseStreaming && !e.control.hasCaughtUp
	if isStreamLagging {
		e.batchBytes = min(2*e.batchBytes, e.limits.MaxBatchBytes)
	}
	measured := e.control.meter.addSample(sample{
		time:            e.now,
		written:         export.Changes,
		streamed:        e.acknowledged.Stream,
		importedBytes:   e.acknowledged.Digest.ByteCount,
		isStreamLagging: isStreamLagging,
	})
	e.control.hasCaughtUp = false
	e.status.WritesPerSecond, e.status.AppliesPerSecond = measured.written.WritesPerSecond, measured.streamed.WritesPerSecond
	e.status.LagBytes = int64(export.Changes.ByteCount - min(export.Changes.ByteCount, e.acknowledged.Stream.ByteCount))
	e.status.BusiestSlot = e.host.FindBusiestSlot()
	return measured
}

func (e *Exporter) controlConvergence(export Export, measured rates) {
	capacity, lagWrites := measured.streamed, export.Changes.WriteCount-e.acknowledged.Stream.WriteCount
	sampleStart, isThrottled := e.control.sampledUpTo, e.status.ThrottlePerSecond > 0
	e.control.sampledUpTo = export.Changes
	switch {
	case e.isSnapshotRunning && measured.isWindowFull:
		// No lag can drain yet, so the throttle only keeps it from growing faster than it will drain.
		limit := e.estimateStreamLimit(measured)
		if limit == (api.ImportLimit{}) {
			e.setThrottle(WriteRate{})
			return
		}
		capacity, lagWrites = e.predictStreamCapacity(limit, sampleStart, export.Changes), 0
	case !measured.isSaturated:
		return
	}
	if capacity.WritesPerSecond == 0 || !isThrottled && !isDiverging(measured.written.WritesPerSecond, capacity.WritesPerSecond) {
		return
	}
	e.status.AppliesPerSecond = capacity.WritesPerSecond
	if e.spec.OnDivergence == api.PolicyRefuse {
		e.abortExport("the migration does not converge: %s", e.describeRates())
		return
	}
	if !isThrottled {
		e.control.divergence, e.control.throttledAt = e.describeRates(), e.now
	}
	e.setThrottle(chooseThrottle(capacity, lagWrites))
}

// estimateStreamLimit returns what will bound the change stream, or zero if no bound is in sight. Without
// an import limit that is the snapshot's peak rate. Pacing may have lowered it, so it counts only once the
// lag is large.
func (e *Exporter) estimateStreamLimit(measured rates) api.ImportLimit {
	c := &e.control
	if e.importLimit != (api.ImportLimit{}) {
		c.limitedAt, c.peakSnapshotRate = e.now, 0
		return e.importLimit
	}
	if measured.isImportSteady && e.now.Sub(c.limitedAt) >= measurementWindow {
		c.peakSnapshotRate = max(c.peakSnapshotRate, uint64(measured.bytesPerSecond))
	}
	// Coalescing only lowers the written bytes, so a lower rate needs no sample of the log.
	mayDiverge := e.status.LagBytes > e.limits.MaxSnapshotLagBytes && isDiverging(measured.written.BytesPerSecond, float64(c.peakSnapshotRate))
	if !mayDiverge && e.status.ThrottlePerSecond == 0 {
		return api.ImportLimit{}
	}
	return api.ImportLimit{BytesPerSecond: c.peakSnapshotRate}
}

// predictStreamCapacity applies limit to the writes from start to end, coalesced as the stream would
// send them. It is zero if they allow no prediction.
func (e *Exporter) predictStreamCapacity(limit api.ImportLimit, start, end Position) WriteRate {
	if start == end {
		return WriteRate{}
	}
	changes, err := e.host.ReadChanges(start, ChooseEntryBytes(e.importLimit, e.limits.MaxBatchBytes))
	if err != nil {
		return WriteRate{} // The stream aborts the export if it needs these entries.
	}
	return predictCapacity(limit, start, changes)
}

func (e *Exporter) setThrottle(rate WriteRate) {
	if rate != e.control.throttle {
		e.control.throttle, e.status.ThrottlePerSecond = rate, rate.WritesPerSecond
		e.host.Throttle(rate)
	}
}

func (e *Exporter) describeRates() string {
	return fmt.Sprintf("the source takes %.0f writes/s, the destination applies %.0f writes/s, and the busiest slot is %d",
		e.status.WritesPerSecond, e.status.AppliesPerSecond, e.status.BusiestSlot)
}
