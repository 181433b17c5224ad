package protocol

import (
	"fmt"
	"math"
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
	// divergence describes the measurement that started the throttle.
	divergence  string
	throttledAt time.Time
	// checkedLagBytes is the lag at checkedAt, the start of the interval in which it must shrink.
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
		e.host.Report(e.GetStatus())
	}
}

// requireShrinkingLag ends an export whose throttle has no effect. The delay of one command is
// bounded, so many connections or large commands can outpace any throttle.
func (e *Exporter) requireShrinkingLag(isExpectedToShrink bool) {
	if isExpectedToShrink && e.now.Sub(e.control.checkedAt) < e.limits.StallTimeout {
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
		writeCount:      export.Changes.WriteCount,
		importedWrites:  e.acknowledged.Stream.WriteCount,
		importedBytes:   e.acknowledged.Digest.ByteCount,
		isStreamLagging: isStreamLagging,
	})
	e.control.hasCaughtUp = false
	e.status.WritesPerSecond, e.status.AppliesPerSecond = measured.writesPerSecond, measured.appliesPerSecond
	e.status.BytesPerSecond = measured.bytesPerSecond
	e.status.LagBytes = int64(export.Changes.ByteCount - min(export.Changes.ByteCount, e.acknowledged.Stream.ByteCount))
	e.status.BusiestSlot = e.host.FindBusiestSlot()
	return measured
}

func (e *Exporter) controlConvergence(export Export, measured rates) {
	capacity, lagWrites := measured.appliesPerSecond, export.Changes.WriteCount-e.acknowledged.Stream.WriteCount
	switch {
	case e.isSnapshotRunning && measured.isWindowFull:
		// No lag can drain yet, so the throttle only keeps it from growing faster than it will drain.
		capacity, lagWrites = e.predictStreamCapacity(export), 0
	case !measured.isSaturated:
		e.control.sampledUpTo = export.Changes
		return
	}
	isThrottled := e.status.ThrottlePerSecond > 0
	if math.IsInf(capacity, 1) || !isThrottled && !isDiverging(measured.writesPerSecond, capacity) {
		if e.importLimit == (api.ImportLimit{}) {
			e.setThrottle(0)
		}
		return
	}
	e.status.AppliesPerSecond = capacity
	if e.spec.OnDivergence == api.PolicyRefuse {
		e.abortExport("the migration does not converge: %s", e.describeRates())
		return
	}
	if !isThrottled {
		e.control.divergence, e.control.throttledAt = e.describeRates(), e.now
	}
	e.setThrottle(chooseThrottle(capacity, lagWrites))
}

// predictStreamCapacity applies the import limit to the latest writes, coalesced as the stream
// would send them. The snapshot's own rate predicts nothing, because its keys differ in size and
// the destination paces it.
func (e *Exporter) predictStreamCapacity(export Export) float64 {
	start := e.control.sampledUpTo
	e.control.sampledUpTo = export.Changes
	if e.importLimit == (api.ImportLimit{}) || start == export.Changes {
		return math.Inf(1)
	}
	changes, err := e.host.ReadChanges(start, ChooseEntryBytes(e.importLimit, e.limits.MaxBatchBytes))
	if err != nil {
		return math.Inf(1) // The stream aborts the export if it needs these entries.
	}
	return predictCapacity(e.importLimit, changes.Payload, changes.End.WriteCount-start.WriteCount)
}

func (e *Exporter) setThrottle(writesPerSecond float64) {
	if writesPerSecond != e.status.ThrottlePerSecond {
		e.status.ThrottlePerSecond = writesPerSecond
		e.host.Throttle(writesPerSecond)
	}
}

func (e *Exporter) describeRates() string {
	return fmt.Sprintf("the source takes %.0f writes/s, the destination applies %.0f writes/s, and the busiest slot is %d",
		e.status.WritesPerSecond, e.status.AppliesPerSecond, e.status.BusiestSlot)
}
