package protocol

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxSampledBatchCount bounds the log that one tick reads to predict the cost of its writes.
const maxSampledBatchCount = 4

// convergenceControl is the state of divergence detection and throttling.
type convergenceControl struct {
	meter rateMeter
	// hasCaughtUp records a complete round since the last sample.
	hasCaughtUp bool
	// latest is the last sample, which outlives a reset of meter.
	latest sample
	// peakSnapshotRate is the most bytes per second that the snapshot has moved since limitedAt, when it last had an import limit.
	peakSnapshotRate uint64
	limitedAt        time.Time
	// measuredWriteBytes were written in the windows that count toward peakSnapshotRate, the last of which ended at measuredEnd.
	measuredWriteBytes int64
	measuredEnd        Position
	throttle           WriteRate
	// divergence describes the measurement that started the throttle.
	divergence  string
	throttledAt time.Time
	// throttledDuration sums all throttles of the export.
	throttledDuration time.Duration
	// checkedLagBytes is the highest lag in the first half of the interval from checkStart, in which it must shrink.
	checkedLagBytes int64
	checkStart      sample
}

// superviseExport measures a live export once a tick, and ends or throttles one that is not
// converging.
func (e *Exporter) superviseExport() {
	export := e.host.GetExport()
	e.checkPreparationTimeout()
	if e.isAwaitingRelease && e.phase == phaseStreaming && len(e.inFlight) == 0 {
		e.control.hasCaughtUp = true // The stream is between two rounds.
	}
	// A destination that answers no probe has an outage, which says nothing about its capacity.
	isReachable := e.phase == phaseStreaming || e.phase == phaseSynchronizing && e.now.Sub(e.lastAckAt) < e.limits.StallTimeout/3
	isBacklogged := isReachable && e.acknowledged.IsSnapshotComplete && !e.control.hasCaughtUp
	measured := e.measureRates(export)
	if logBytes := e.host.GetLogBytes(export.RetainedIndex); logBytes > e.limits.MaxLogBytes {
		e.abortExport("the retained log has %d bytes, above the limit of %d; %s", logBytes, e.limits.MaxLogBytes, e.describeRates())
	}
	if e.now.Sub(e.progressAt) >= e.limits.StallTimeout {
		e.abortExport("the destination made no progress for %v; last failure: %s", e.limits.StallTimeout, e.lastFailure)
	}
	if e.isThrottled() && e.control.throttledDuration >= e.limits.MaxThrottleDuration {
		e.abortExport("the lag remains after a throttle of %v; %s", e.limits.MaxThrottleDuration, e.describeRates())
	}
	e.requireShrinkingLag(isBacklogged)
	if e.phase > phaseStreaming {
		return
	}
	if !e.isAwaitingRelease && e.now.Sub(e.cutover.throttledAt) >= maxCutoverThrottleDuration {
		e.controlConvergence(measured)
	}
	if e.now.Sub(e.advanceLogProposedAt) >= advanceLogInterval && e.acknowledged.IsSnapshotComplete && e.acknowledged.Stream.Index > export.RetainedIndex {
		e.proposeAdvanceLog()
	}
	if !e.now.Before(e.reportAt) {
		e.reportAt = e.now.Add(reportInterval)
		e.updateForecast(measured)
		e.host.Report(e.GetStatus())
	}
}

// requireShrinkingLag catches a divergence that the measurement window is too short for, and ends an export
// whose throttle has no effect.
func (e *Exporter) requireShrinkingLag(isExpectedToShrink bool) {
	c := &e.control
	elapsed := e.now.Sub(c.checkStart.time)
	if isExpectedToShrink && elapsed < e.limits.StallTimeout {
		if elapsed < e.limits.StallTimeout/2 {
			c.checkedLagBytes = max(c.checkedLagBytes, e.status.LagBytes)
		}
		return
	}
	switch capacity := computeWriteRate(c.checkStart.streamed, c.latest.streamed, elapsed.Seconds()); {
	case !isExpectedToShrink || c.checkStart.time.IsZero() || e.status.LagBytes < max(1, c.checkedLagBytes):
	case e.isThrottled():
		e.abortExport("the throttle did not reduce the lag in %v; %s", e.limits.StallTimeout, e.describeRates())
	case capacity.BytesPerSecond > 0:
		e.status.WritesPerSecond = computeWriteRate(c.checkStart.written, c.latest.written, elapsed.Seconds()).WritesPerSecond
		e.handleDivergence(capacity)
	}
	e.restartLagCheck()
}

func (e *Exporter) restartLagCheck() {
	e.control.checkedLagBytes, e.control.checkStart = e.status.LagBytes, e.control.latest
}

func (e *Exporter) measureRates(export Export) rates {
	isStreamLagging := e.phase == phaseStreaming && !e.control.hasCaughtUp
	if isStreamLagging {
		e.batchBytes = min(2*e.batchBytes, e.limits.MaxBatchBytes)
	}
	latest := &e.control.latest
	if latest.time.IsZero() {
		latest.written = export.Changes
	}
	if e.isThrottled() {
		e.control.throttledDuration += e.now.Sub(latest.time)
	}
	if e.importLimit != (api.ImportLimit{}) && (e.isSnapshotRunning || isStreamLagging) ||
		e.isSnapshotRunning && e.status.LagBytes > e.limits.MaxSnapshotLagBytes/2 {
		e.sampleImportCost(latest.written, export.Changes)
	}
	latest.time, latest.written, latest.streamed = e.now, export.Changes, e.acknowledged.Stream
	latest.importedBytes, latest.isStreamLagging = e.acknowledged.Digest.ByteCount, isStreamLagging
	measured := e.control.meter.addSample(*latest)
	e.control.hasCaughtUp = false
	e.status.WritesPerSecond, e.status.AppliesPerSecond = measured.written.WritesPerSecond, measured.streamed.WritesPerSecond
	e.status.LagBytes = int64(export.Changes.ByteCount - min(export.Changes.ByteCount, e.acknowledged.Stream.ByteCount))
	e.status.BusiestSlot = e.host.FindBusiestSlot()
	return measured
}

func (e *Exporter) controlConvergence(measured rates) {
	c := &e.control
	limit := e.estimateStreamLimit(measured)
	var capacity WriteRate
	var hasDiverged bool
	switch {
	case e.isSnapshotRunning && limit == (api.ImportLimit{}), e.phase == phaseStreaming && measured.isCaughtUp:
		e.setThrottle(WriteRate{})
	case measured.isSaturated:
		capacity, hasDiverged = measured.streamed, measured.isStreamDiverging()
	case e.isSnapshotRunning && measured.isWindowFull, measured.isLagging:
		capacity, hasDiverged = measured.predictCapacity(limit)
	}
	if e.isThrottled() && !hasDiverged && e.now.Sub(chooseLaterTime(c.throttledAt, e.host.GetThrottleExhaustionEnd())) >= measurementWindow {
		e.setThrottle(WriteRate{})
	}
	if capacity.BytesPerSecond > 0 && (hasDiverged || e.isThrottled()) {
		e.handleDivergence(capacity)
	}
}

// handleDivergence applies the migration's policy, and throttles no writer before a release. capacity must be positive.
func (e *Exporter) handleDivergence(capacity WriteRate) {
	e.status.AppliesPerSecond = capacity.WritesPerSecond
	if e.spec.OnDivergence == api.PolicyRefuse || e.isAwaitingRelease {
		e.abortExport("the migration does not converge: %s", e.describeRates())
		return
	}
	e.startThrottle()
	lagBytes := e.status.LagBytes
	if e.isSnapshotRunning {
		// No lag can drain yet, so the throttle only keeps it from growing faster than it will drain.
		lagBytes = 0
	}
	e.setThrottle(chooseThrottle(capacity, lagBytes))
}

// startThrottle precedes setThrottle with a positive rate.
func (e *Exporter) startThrottle() {
	if !e.isThrottled() {
		e.control.divergence, e.control.throttledAt = e.describeRates(), e.now
		e.restartLagCheck()
	}
}

// estimateStreamLimit returns what will bound the change stream, or zero if no bound is in sight. Without
// an import limit that is the snapshot's peak rate. Pacing or an outage may have lowered it, so it counts
// only once a large lag has built up while it was measured.
func (e *Exporter) estimateStreamLimit(measured rates) api.ImportLimit {
	c := &e.control
	if e.importLimit != (api.ImportLimit{}) {
		c.limitedAt, c.peakSnapshotRate, c.measuredWriteBytes = e.now, 0, 0
		return e.importLimit
	}
	if e.acknowledged.IsSnapshotComplete {
		return api.ImportLimit{}
	}
	if measured.isImportSteady && e.now.Sub(c.limitedAt) >= measurementWindow {
		c.peakSnapshotRate = max(c.peakSnapshotRate, uint64(measured.bytesPerSecond))
		c.measuredWriteBytes += int64(measured.latest.written.ByteCount - max(measured.oldest.written.ByteCount, c.measuredEnd.ByteCount))
		c.measuredEnd = measured.latest.written
	}
	// Coalescing only lowers the written bytes, so a lower rate needs no sample of the log.
	mayDiverge := min(e.status.LagBytes, c.measuredWriteBytes) > e.limits.MaxSnapshotLagBytes && isDiverging(measured.written.BytesPerSecond, float64(c.peakSnapshotRate))
	if !mayDiverge && !e.isThrottled() {
		return api.ImportLimit{}
	}
	return api.ImportLimit{BytesPerSecond: c.peakSnapshotRate}
}

// sampleImportCost adds the writes from start to end to the latest sample, coalesced as the stream would send
// them. It extrapolates from the first batches, by the unit that gives the lower cost.
func (e *Exporter) sampleImportCost(start, end Position) {
	position, cost := start, Payload{}
	for count := 0; count < maxSampledBatchCount && position.WriteCount < end.WriteCount; count++ {
		changes, err := e.host.ReadChanges(position, ChooseEntryBytes(e.importLimit, e.limits.MaxBatchBytes))
		if err != nil {
			break // The stream aborts the export if it needs these entries.
		}
		position, cost.OperationCount, cost.ByteCount = changes.End, cost.OperationCount+changes.OperationCount, cost.ByteCount+changes.ByteCount
	}
	if position.ByteCount == start.ByteCount {
		return
	}
	latest, writeCount, byteCount := &e.control.latest, end.WriteCount-start.WriteCount, end.ByteCount-start.ByteCount
	factor := min(float64(writeCount)/float64(position.WriteCount-start.WriteCount), float64(byteCount)/float64(position.ByteCount-start.ByteCount))
	latest.sampled.WriteCount += writeCount
	latest.sampled.ByteCount += byteCount
	latest.sampledCost.OperationCount += uint64(factor * float64(cost.OperationCount))
	latest.sampledCost.ByteCount += uint64(factor * float64(cost.ByteCount))
}

func (e *Exporter) isThrottled() bool { return e.control.throttle != WriteRate{} }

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
