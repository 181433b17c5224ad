package protocol

import (
	"cmp"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// phase is the volatile step of an export. A new leader derives it from the export record and the
// destination's progress.
type phase uint8

const (
	// phaseSynchronizing asks the destination for its progress until its snapshot is complete.
	phaseSynchronizing phase = iota
	phaseStreaming
	// phaseHolding waits for the writes in flight, and phaseDraining for the destination.
	phaseHolding
	phaseDraining
	// phaseDeciding waits for a proposed Handoff or Abort. Nothing is released meanwhile.
	phaseDeciding
	// phaseConcluding delivers the committed outcome to the destination and the controller.
	phaseConcluding
	phasePurging
)

const (
	// tickInterval paces measurement, probes and retries. No step of a cutover waits for it.
	tickInterval   = 100 * time.Millisecond
	reportInterval = 250 * time.Millisecond
	// advanceLogInterval paces the entries that let the source's replicas truncate their logs.
	advanceLogInterval = time.Second
	// reconnectDelay keeps a destination that rejects or disconnects at once from causing a busy loop.
	reconnectDelay = 5 * time.Millisecond
	// maxUncommittedBytes bounds the tables whose arrival counts as progress although none commits. It exceeds
	// what two senders may stage behind one slow part.
	maxUncommittedBytes = 4 << 30
)

// request is a message that the destination has not acknowledged.
type request struct {
	kind   Kind
	sentAt time.Time
	// digest is what the destination must have computed after an ImportChanges.
	digest      Digest
	isTruncated bool
	// isPipelined means that it was sent behind another.
	isPipelined bool
	// cost has the counts of an ImportChanges, of which the import limit has admitted about admittedFraction.
	cost             Payload
	admittedFraction float64
}

// Exporter drives one export on the source's leader, for one leader term. Its methods must not be called
// concurrently. The caller drops it when the leader term ends or the export record is purged.
type Exporter struct {
	host   ExportHost
	spec   *api.MigrationSpec
	limits Limits
	now    time.Time
	phase  phase

	// acknowledged is committed at the destination, and sent is what it will be after inFlight.
	acknowledged, sent Progress
	importLimit        api.ImportLimit
	batchBytes         int
	inFlight           []request
	ackTimeout         time.Duration
	lastAckAt          time.Time
	// sendAt is the earliest time of the next message outside a hold.
	sendAt            time.Time
	isSnapshotRunning bool
	snapshotStartedAt time.Time
	snapshotTimeout   time.Duration
	// stagedBytes is the last Ack.StagedBytes.
	stagedBytes uint64
	// uncommittedDelayCount sums request.admittedFraction since the destination's last commit.
	uncommittedDelayCount float64

	cutover     cutover
	control     convergenceControl
	forecast    forecast
	status      api.MigrationProgress
	progressAt  time.Time
	lastFailure string

	// advanceLogProposals holds the times of the AdvanceLog entries that have not applied.
	advanceLogProposals  []time.Time
	advanceLogProposedAt time.Time
	tickAt, reportAt     time.Time
	// isAwaitingRelease follows Export.IsAwaitingRelease.
	isAwaitingRelease             bool
	isDestinationDone, isReported bool
	// isHandoffSent is the outcome of phaseConcluding, which a revocation changes.
	isHandoffSent, isImportLost bool
}

// StartExporter resumes the export that host.GetExport returns. estimatedBytes is only reported.
func StartExporter(now time.Time, host ExportHost, limits Limits, estimatedBytes int64) *Exporter {
	e := &Exporter{
		host: host, spec: host.GetExport().Spec, limits: limits, ackTimeout: limits.AckTimeout, snapshotTimeout: limits.SnapshotTimeout,
		status:     api.MigrationProgress{EstimatedBytes: estimatedBytes},
		batchBytes: min(initialBatchBytes, limits.MaxBatchBytes),
		progressAt: now, tickAt: now.Add(tickInterval),
	}
	e.isAwaitingRelease = e.spec.IsPrepared()
	e.HandleRecordChange(now)
	return e
}

// NextDeadline returns the time at which HandleDeadline must run.
func (e *Exporter) NextDeadline() time.Time {
	deadline := e.tickAt
	if e.isHoldTimed() && e.cutover.deadline.Before(deadline) {
		deadline = e.cutover.deadline
	}
	if e.sendAt.After(e.now) && e.sendAt.Before(deadline) {
		deadline = e.sendAt
	}
	return deadline
}

// HandleDeadline runs the timeouts and the periodic work that are due.
func (e *Exporter) HandleDeadline(now time.Time) {
	e.now = now
	if e.isHoldTimed() && !now.Before(e.cutover.deadline) {
		e.abandonHold("the drain missed its deadline")
	}
	if !now.Before(e.tickAt) {
		e.tickAt = now.Add(tickInterval)
		e.checkAckTimeout()
		e.checkMultiEntryWriteDelay()
		if e.phase < phaseDeciding {
			e.superviseExport()
		}
	}
	e.sendMessages()
}

// HandleRecordChange notices a release or an outcome, also one that another proposer has committed.
func (e *Exporter) HandleRecordChange(now time.Time) {
	e.now = now
	export := e.host.GetExport()
	if e.observeRelease(export); !export.IsLive() && (e.phase < phaseConcluding || e.isHandoffSent && !export.IsHandedOff()) {
		e.beginConclusion(export)
	}
	e.sendMessages()
}

// HandleApplied receives the result of an entry that the Exporter has proposed.
func (e *Exporter) HandleApplied(now time.Time, kind Kind, ack Ack) {
	e.now = now
	if kind == KindAdvanceLog && len(e.advanceLogProposals) > 0 {
		updateMean(&e.cutover.meanCommit, now.Sub(e.advanceLogProposals[0]))
		e.cutover.recentCommits.addSample(now, now.Sub(e.advanceLogProposals[0]))
		e.advanceLogProposals = e.advanceLogProposals[1:]
	}
	if export := e.host.GetExport(); kind == KindHandoff && export.IsLive() {
		e.phase = phaseDraining
		e.abandonHold(ack.Rejection)
	}
	e.HandleRecordChange(now)
}

// HandleAck receives the destination's answer to the oldest unacknowledged message.
func (e *Exporter) HandleAck(now time.Time, ack Ack) {
	answered := e.inFlight[0]
	e.now, e.lastAckAt, e.inFlight = now, now, e.inFlight[1:]
	if answered.kind == KindImportChanges && now.Sub(answered.sentAt) < e.limits.AckTimeout/2 {
		e.ackTimeout = e.limits.AckTimeout
	}
	e.isImportLost = ack.IsImportLost
	switch {
	case ack.Rejection != "" && answered.kind == KindBeginImport:
		e.abortExport("the destination refused the import: %s", ack.Rejection)
	case ack.Rejection != "":
		// A deposed leader of the source may have moved the cursor.
		e.resetConnection(ack.Rejection)
	case answered.kind == KindBeginImport:
		e.handleProbeAck(ack)
	case answered.kind == KindImportChanges:
		e.handleChangesAck(answered, ack)
	default:
		e.handleOutcomeAck()
	}
	e.sendMessages()
}

// HandleDisconnect reports that the connection to the destination has failed.
func (e *Exporter) HandleDisconnect(now time.Time, cause error) {
	e.now = now
	e.resetConnection(cause.Error())
	e.sendMessages()
}

// HandleSnapshotEnd reports that the chunk transfer has ended, with cause if it failed.
func (e *Exporter) HandleSnapshotEnd(now time.Time, cause error) {
	e.now, e.sendAt, e.isSnapshotRunning = now, now, false
	if cause != nil {
		e.lastFailure, e.sendAt = cause.Error(), now.Add(tickInterval)
	}
	e.sendMessages()
}

// HandleSourceFailure rolls back a live export that would harm its source.
func (e *Exporter) HandleSourceFailure(now time.Time, cause error) {
	e.now = now
	e.abortExport("%v", cause)
}

// HandleReported reports that the controller has committed the terminal status.
func (e *Exporter) HandleReported(now time.Time) {
	e.now, e.isReported = now, true
	e.purgeIfConcluded()
}

// HandleDestinationRemoved reports that the destination has left the cluster, so a rollback need not
// reach it.
func (e *Exporter) HandleDestinationRemoved(now time.Time) {
	if export := e.host.GetExport(); e.phase == phaseConcluding && !export.IsHandedOff() {
		e.now, e.isDestinationDone = now, true
		e.purgeIfConcluded()
	}
}

// HandleLaterOwner reports that every slot has an owner of a later epoch. The destination, which has left
// the cluster, has therefore committed Activate.
func (e *Exporter) HandleLaterOwner(now time.Time) {
	if export := e.host.GetExport(); e.phase == phaseConcluding && export.IsHandedOff() && !e.isDestinationDone {
		e.now = now
		e.handleOutcomeAck()
	}
}

func (e *Exporter) handleOutcomeAck() {
	e.isDestinationDone = true
	if export := e.host.GetExport(); export.IsHandedOff() {
		e.host.Report(describeEnd(e.spec, e.completeOutcome(export.Outcome)))
	}
	e.purgeIfConcluded()
}

// IsImportLost reports whether the destination can never activate the handoff, which only State.PlanRepair then ends.
func (e *Exporter) IsImportLost() bool { return e.isImportLost }

// GetStatus returns the status of a live export.
func (e *Exporter) GetStatus() api.Migration {
	status := api.Migration{MigrationSpec: *e.spec, State: api.MigrationConnecting, UpdatedAt: e.now, Progress: e.status}
	switch {
	case !e.cutover.heldAt.IsZero():
		status.State = api.MigrationPaused
	case e.isAwaitingRelease && e.cutover.obstacle == awaitedRelease && e.phase == phaseStreaming && !e.control.latest.isStreamLagging:
		status.State = api.MigrationPrepared
	case e.acknowledged.IsSnapshotComplete:
		status.State = api.MigrationReplicating
	case e.isSnapshotRunning || e.acknowledged.SnapshotBytes > 0:
		status.State = api.MigrationSnapshotting
	}
	status.Progress.LimitedBy, status.IsReleased = e.describeLimit(), e.spec.IsPrepared() && !e.isAwaitingRelease
	if e.status.ThrottlePerSecond > 0 {
		status.Message = "throttled: " + e.control.divergence
	}
	if e.lastFailure != "" && e.now.Sub(e.progressAt) >= e.limits.AckTimeout {
		status.Message = "no progress; last failure: " + e.lastFailure
	}
	return status
}

func (e *Exporter) describeLimit() string {
	isCaughtUp := e.phase == phaseStreaming && !e.control.latest.isStreamLagging
	switch {
	case e.phase > phaseStreaming:
		return ""
	case isCaughtUp:
		return e.cutover.obstacle
	case e.importLimit != api.ImportLimit{}:
		return "the import limit"
	case e.phase == phaseStreaming:
		return cmp.Or(e.host.GetTransferLimit(), "the commits of the destination")
	case e.isSnapshotRunning:
		return e.host.GetTransferLimit()
	}
	return ""
}

// sendMessages sends whatever the phase calls for and has not sent yet.
func (e *Exporter) sendMessages() {
	maySend := len(e.inFlight) == 0 && !e.now.Before(e.sendAt)
	switch {
	case e.phase == phaseSynchronizing && maySend:
		// BeginImport is idempotent, so it is also the probe that keeps the connection warm.
		e.sendAt = e.now.Add(tickInterval)
		e.sendEntry(&Entry{Kind: KindBeginImport, Spec: e.spec}, false)
	case e.phase == phaseStreaming:
		e.streamChanges()
	case e.phase == phaseDraining:
		e.drainChanges()
	case e.phase == phaseConcluding && maySend && !e.isDestinationDone:
		export := e.host.GetExport()
		export.Outcome = e.completeOutcome(export.Outcome)
		e.sendEntry(export.NewOutcomeEntry(), false)
	}
}

func (e *Exporter) sendEntry(entry *Entry, isTruncated bool) {
	entry.Epoch = e.spec.ID
	e.inFlight = append(e.inFlight, request{kind: entry.Kind, sentAt: e.now, digest: entry.Digest, isTruncated: isTruncated, isPipelined: len(e.inFlight) > 0})
	e.host.Send(entry)
}

func (e *Exporter) handleProbeAck(ack Ack) {
	e.recordProgress(ack)
	switch {
	case e.phase != phaseSynchronizing:
	case ack.Progress.IsSnapshotComplete:
		e.stopSnapshot()
		e.phase, e.sent, e.sendAt = phaseStreaming, ack.Progress, e.now
		e.control.meter.reset()
		e.probeCommit()
	case !e.isSnapshotRunning:
		e.isSnapshotRunning, e.snapshotStartedAt = true, e.now
		e.host.StartSnapshot()
	case min(e.now.Sub(e.snapshotStartedAt), e.now.Sub(e.progressAt)) >= e.snapshotTimeout:
		e.lastFailure = fmt.Sprintf("the snapshot transfer made no progress for %v", e.snapshotTimeout)
		e.snapshotTimeout *= 2
		e.stopSnapshot()
	}
}

func (e *Exporter) recordProgress(ack Ack) {
	if ack.Progress.Digest != e.acknowledged.Digest {
		e.progressAt, e.status.StagedBytes, e.uncommittedDelayCount = e.now, 0, 0
		// Changes commit even if their acknowledgement has timed out, so their progress does not show that the timeout suffices.
		if !e.acknowledged.IsSnapshotComplete {
			e.ackTimeout = e.limits.AckTimeout
		}
	} else if ack.StagedBytes > e.stagedBytes && e.status.StagedBytes < maxUncommittedBytes {
		// At a low rate, one table takes longer than the timeouts.
		e.progressAt, e.status.StagedBytes = e.now, e.status.StagedBytes+int64(ack.StagedBytes-e.stagedBytes)
	}
	e.stagedBytes = ack.StagedBytes
	e.acknowledged, e.importLimit = ack.Progress, ack.Limit
	if e.acknowledged.describe(&e.status); ack.Progress.IsSnapshotComplete {
		e.status.MovedBytes = e.status.EstimatedBytes
	}
}

func (e *Exporter) checkAckTimeout() {
	if len(e.inFlight) == 0 {
		return
	}
	// A new connection repeats the delay, so a delayed change gets a longer timeout.
	silence, importDelay := e.measureSilence(), e.computeImportDelay(&e.inFlight[0])
	if silence >= e.ackTimeout+min(importDelay, e.limits.StallTimeout/4) {
		cause := fmt.Sprintf("no acknowledgement within %v", e.ackTimeout)
		e.ackTimeout = min(2*e.ackTimeout, e.limits.StallTimeout/4)
		e.resetConnection(cause)
	} else if importDelay > 0 && e.now.Sub(e.inFlight[0].sentAt) >= e.limits.AckTimeout/2 {
		e.host.ProbeImportLimit()
	}
}

// resetConnection forgets what is in flight. The next probe tells how much of it has committed.
func (e *Exporter) resetConnection(cause string) {
	e.host.Disconnect()
	e.stopSnapshot()
	e.inFlight, e.lastFailure, e.sendAt = nil, cause, e.now.Add(reconnectDelay)
	if e.isHoldTimed() {
		e.abandonHold(cause)
	}
	if e.phase == phaseStreaming {
		e.phase = phaseSynchronizing
	}
	e.control.meter.reset()
}

func (e *Exporter) stopSnapshot() {
	if e.isSnapshotRunning {
		e.isSnapshotRunning = false
		e.host.StopSnapshot()
	}
}

func (e *Exporter) abortExport(format string, arguments ...any) {
	if e.phase >= phaseDeciding {
		return
	}
	e.stopSnapshot()
	e.releaseHold()
	e.phase = phaseDeciding
	outcome := Outcome{State: api.MigrationFailed, Message: fmt.Sprintf(format, arguments...), DecidedAt: e.now, Progress: e.status}
	e.host.Propose(&Entry{Kind: KindAbort, Epoch: e.spec.ID, Spec: e.spec, Outcome: outcome})
}

func (e *Exporter) beginConclusion(export Export) {
	e.phase, e.sendAt, e.isHandoffSent = phaseConcluding, e.now, export.IsHandedOff()
	if len(e.inFlight) > 0 {
		e.host.Disconnect()
		e.inFlight = nil
	}
	// Activate leaves first, so that it precedes the redirected clients at the destination.
	e.sendMessages()
	e.releaseHold()
	e.stopSnapshot()
	e.setThrottle(WriteRate{})
	// A rollback does not wait for the destination, which may be its cause.
	if !export.IsHandedOff() {
		e.host.Report(describeEnd(e.spec, e.completeOutcome(export.Outcome)))
	}
}

// completeOutcome adds the part of the pause that followed the proposal of outcome.
func (e *Exporter) completeOutcome(outcome Outcome) Outcome {
	outcome.Progress.PauseMicros = max(outcome.Progress.PauseMicros, e.measurePause())
	return outcome
}

func (e *Exporter) purgeIfConcluded() {
	if e.phase == phaseConcluding && e.isDestinationDone && e.isReported {
		e.phase = phasePurging
		e.host.Propose(&Entry{Kind: KindPurge, Epoch: e.spec.ID, Outcome: e.completeOutcome(Outcome{})})
	}
}
