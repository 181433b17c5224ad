package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A round sends everything that has applied and waits for its acknowledgement, so its duration
	// predicts the drain. The hold starts after a round of at most initialRoundLimit. The limit
	// grows by 1/roundLimitDivisor of the time spent waiting for one, which bounds that wait.
	initialRoundLimit = 1500 * time.Microsecond
	roundLimitDivisor = 25
	// No fixed timeout suffices on slow disks. So a repeated hold may take up to maxDrainFactor times a commit and a round,
	// but no more than maxHoldFactor times Limits.HoldTimeout.
	maxDrainFactor = 3
	maxHoldFactor  = 40
	// Client writes at the destination queue behind a batch, so batches start at initialBatchBytes
	// and double with each tick in which the stream has not caught up.
	initialBatchBytes = 32 << 10
	// A hold that meets a multi-entry write delays new ones for about maxMultiEntryWriteDelay, which leaves room for
	// the cutover within a request's limit of 450 ms. They may then start for multiEntryWriteInterval.
	maxMultiEntryWriteDelay = 200 * time.Millisecond
	multiEntryWriteInterval = 400 * time.Millisecond
	// The first hold waits for up to maxTransactionWait for the long transactions that arrived before the stream caught up.
	maxTransactionWait      = time.Minute
	transactionPollInterval = 10 * time.Millisecond
	// It waits for up to maxBacklogWait for a short backlog of writes, because Handoff commits behind that and has no timeout.
	maxBacklogWait = 10 * time.Second
	// A hold that fails after a slow round of minLargeRoundBytes limits the writes to cutoverThrottleRatio, for at most maxCutoverThrottleDuration.
	// A round is slow from slowRoundFactor hold timeouts on. The later holds drain a shorter one within the bound of the pause.
	slowRoundFactor            = 2
	minLargeRoundBytes         = 256 << 10
	cutoverThrottleRatio       = 0.25
	maxCutoverThrottleDuration = maxBacklogWait + 5*time.Second
)

// cutover is the state of the attempts to hold writes and hand off.
type cutover struct {
	// firstCaughtUpAt is when only long transactions could first have postponed the hold.
	firstCaughtUpAt time.Time
	// caughtUpAt is when the round limit began to grow.
	caughtUpAt time.Time
	// holdRound is the duration of the round before the last hold, and holdRoundBytes its payload.
	holdRound      time.Duration
	holdRoundBytes uint64
	// hadLargeRound is set once a hold has followed a round of minLargeRoundBytes.
	hadLargeRound bool
	// throttledAt is when throttleForCutover last set a rate, or zero.
	throttledAt time.Time
	// meanRound and meanCommit are moving averages of the rounds without their import delay, from which a drain
	// is exempt, and of the source's commits of AdvanceLog.
	meanRound, meanCommit time.Duration
	// recentRounds and recentCommits hold the samples of both means.
	recentRounds, recentCommits recentLatencies
	// slowCutoverAt is when the current attempt called ExportHost.PauseBulkWork, or zero.
	slowCutoverAt time.Time
	// obstacle is the last result of findHoldObstacle.
	obstacle string
	// attemptCount counts the abandoned holds, and abandonedDuration is their sum.
	attemptCount      int
	abandonedDuration time.Duration
	// heldAt is zero unless writes are held.
	heldAt   time.Time
	deadline time.Time
	// multiEntryWritesDelayedAt is zero unless the last hold met a multi-entry write and left new ones delayed.
	multiEntryWritesDelayedAt time.Time
	// blockedAt is when a hold first met a multi-entry write, or zero.
	blockedAt time.Time
	// nextHoldAt is the earliest start of the next hold.
	nextHoldAt time.Time
}

// streamChanges pipelines batches while the stream lags, and sends one round at a time otherwise.
func (e *Exporter) streamChanges() {
	for e.phase == phaseStreaming && !e.now.Before(e.sendAt) && e.hasRoomForBatch() {
		if changes, isRead := e.readChanges(ChooseEntryBytes(e.importLimit, e.batchBytes)); isRead {
			e.sendChanges(changes)
		}
	}
}

func (e *Exporter) hasRoomForBatch() bool {
	count := len(e.inFlight)
	return count == 0 || count < e.limits.MaxBatchesInFlight && e.inFlight[count-1].isTruncated
}

// readChanges returns the changes that have not been sent, or aborts the export.
func (e *Exporter) readChanges(maxBytes int) (_ Changes, isRead bool) {
	changes, err := e.host.ReadChanges(e.sent.Stream, maxBytes)
	if err != nil {
		e.abortExport("the source cannot read its log after index %d: %v", e.sent.Stream.Index, err)
	}
	return changes, err == nil
}

func (e *Exporter) sendChanges(changes Changes) {
	entry := e.sent.addChanges(changes)
	entry.IsLast, entry.IsBehind = e.phase == phaseDraining, e.phase == phaseStreaming && changes.IsTruncated
	entry.IsAwaitingRelease = e.isAwaitingRelease
	e.sendEntry(entry, changes.IsTruncated)
	e.inFlight[len(e.inFlight)-1].cost = Payload{OperationCount: changes.OperationCount, ByteCount: changes.ByteCount}
}

func (e *Exporter) handleChangesAck(answered request, ack Ack) {
	if ack.Progress.Digest != answered.digest {
		e.resetConnection("the destination's digest differs from the source's")
		return
	}
	e.recordProgress(ack)
	e.progressAt = e.now
	if e.phase != phaseStreaming || answered.isTruncated {
		return
	}
	e.control.hasCaughtUp = true
	if !answered.isPipelined {
		round := max(0, e.now.Sub(answered.sentAt)-e.computeImportDelay(&answered))
		updateMean(&e.cutover.meanRound, round)
		e.cutover.recentRounds.addSample(e.now, round)
	}
	if e.cutover.obstacle = e.findHoldObstacle(answered, ack); e.cutover.obstacle == "" {
		e.cutover.holdRound, e.cutover.holdRoundBytes = e.now.Sub(answered.sentAt), answered.cost.ByteCount
		e.beginHold()
	}
}

// findHoldObstacle follows a round that has caught up. It returns what the hold waits for, or "" if that may start.
func (e *Exporter) findHoldObstacle(answered request, ack Ack) string {
	c := &e.cutover
	if e.isAwaitingRelease {
		e.delayPreparedRound(answered)
	}
	if ack.IsWarming {
		return "the warming of the destination's cache"
	} else if e.isAwaitingRelease {
		return awaitedRelease
	}
	if c.firstCaughtUpAt.IsZero() {
		c.firstCaughtUpAt = e.now
	}
	if e.isAwaitingTransaction() {
		c.caughtUpAt, e.sendAt = time.Time{}, e.now.Add(transactionPollInterval)
		return "a long transaction"
	}
	if c.caughtUpAt.IsZero() {
		c.caughtUpAt = e.now
	}
	isAwaitingShortCommits := e.isAwaitingShortCommits()
	switch {
	case e.now.Sub(chooseLaterTime(c.firstCaughtUpAt, c.throttledAt)) < maxBacklogWait && e.host.HasLongBacklog():
		e.sendAt = e.now.Add(transactionPollInterval)
		return "the backlog of the source"
	case e.now.Before(c.nextHoldAt):
		return "the delay after a failed hold"
	case isAwaitingShortCommits || e.now.Sub(answered.sentAt) > initialRoundLimit+e.now.Sub(c.caughtUpAt)/roundLimitDivisor:
		return "slow commits, which would prolong the hold"
	}
	return ""
}

// isAwaitingTransaction reports whether the hold is postponed for a transaction that it would abort. Successive migrations
// could otherwise abort each of its retries. Later arrivals do not count, so they cannot starve the migration.
func (e *Exporter) isAwaitingTransaction() bool {
	return e.now.Sub(e.cutover.firstCaughtUpAt) < maxTransactionWait && e.host.HasLongTransaction(e.cutover.firstCaughtUpAt)
}

// updateMean follows a rise faster than a fall, because the attempts may end after a few samples.
func updateMean(mean *time.Duration, sample time.Duration) {
	*mean = max(3**mean+sample, *mean+3*sample) / 4
}

func (e *Exporter) beginHold() {
	attemptCount, expectedDrain := time.Duration(e.cutover.attemptCount), e.cutover.meanCommit+e.cutover.meanRound
	slowDiskTimeout := min(min(attemptCount, maxDrainFactor)*expectedDrain, maxHoldFactor*e.limits.HoldTimeout)
	// Without a throttle, the writes that made a round large remain. The export then uses up its short attempts, and rolls back.
	e.cutover.hadLargeRound = e.cutover.hadLargeRound || e.cutover.holdRoundBytes >= minLargeRoundBytes
	if e.needsShorterRounds() || e.spec.OnDivergence == api.PolicyRefuse && e.cutover.hadLargeRound {
		slowDiskTimeout = 0
	}
	// The drain is about half of the predicted hold.
	predicted, _ := e.predictHold()
	timeout := max(e.limits.HoldTimeout+e.limits.HoldTimeout*attemptCount/4, min(predicted, e.limits.HoldTimeout*3/2), slowDiskTimeout)
	e.phase = phaseHolding
	e.cutover.heldAt, e.cutover.deadline = e.now, e.now.Add(timeout)
	e.host.HoldWrites()
}

// HandleDrained reports that every effect from before the hold has applied.
func (e *Exporter) HandleDrained(now time.Time) {
	e.now = now
	if e.phase == phaseHolding {
		e.phase = phaseDraining
	}
	e.sendMessages()
}

// HandleMultiEntryWriteInProgress reports that no hold began, because a command is building a large key in
// several entries. New builds stay delayed until ReleaseHold.
func (e *Exporter) HandleMultiEntryWriteInProgress(now time.Time) {
	e.now = now
	if e.phase != phaseHolding {
		return
	}
	e.phase, e.sendAt, e.cutover.heldAt = phaseStreaming, now.Add(maxMultiEntryWriteDelay/4), time.Time{}
	if e.cutover.multiEntryWritesDelayedAt.IsZero() {
		e.cutover.multiEntryWritesDelayedAt = now
	}
	if e.cutover.blockedAt.IsZero() {
		e.cutover.blockedAt = now
	}
	if now.Sub(e.cutover.blockedAt) >= e.limits.MultiEntryWriteTimeout {
		e.abortExport("a command has been building a large key in the moving slots for %v", e.limits.MultiEntryWriteTimeout)
	}
}

// checkMultiEntryWriteDelay lets the delayed multi-entry writes start if the running ones outlast the delay.
func (e *Exporter) checkMultiEntryWriteDelay() {
	if delayedAt := e.cutover.multiEntryWritesDelayedAt; e.phase <= phaseStreaming && !delayedAt.IsZero() && e.now.Sub(delayedAt) >= maxMultiEntryWriteDelay {
		e.releaseHold()
		e.cutover.caughtUpAt, e.cutover.nextHoldAt = time.Time{}, e.now.Add(multiEntryWriteInterval)
	}
}

// drainChanges sends the rest of the stream, and proposes Handoff once all of it is acknowledged or
// fits into that entry.
func (e *Exporter) drainChanges() {
	applied := e.host.GetExport().Changes
	for e.sent.Stream.Index < applied.Index && e.hasRoomForBatch() {
		changes, isRead := e.readChanges(e.limits.MaxBatchBytes)
		if !isRead {
			return
		}
		if len(e.inFlight) == 0 && changes.End.Index >= applied.Index && len(changes.Data) <= e.limits.MaxFinalChangeBytes {
			e.proposeHandoff(changes, applied)
			return
		}
		e.sendChanges(changes)
	}
	if len(e.inFlight) == 0 {
		e.proposeHandoff(Changes{End: e.acknowledged.Stream}, applied)
	}
}

// proposeHandoff includes rest, the changes after the acknowledged ones. applied is the source's count.
func (e *Exporter) proposeHandoff(rest Changes, applied Position) {
	final := rest.End
	// One count comes from apply and the other from the snapshot and the log, through the destination.
	if final.WriteCount != applied.WriteCount {
		e.abortExport("the destination received %d of %d writes up to index %d", final.WriteCount, applied.WriteCount, final.Index)
		return
	}
	e.host.HoldReads()
	e.phase, e.status.LagBytes = phaseDeciding, 0
	outcome := e.completeOutcome(Outcome{DecidedAt: e.now, Progress: e.status})
	outcome.Progress.ChangeBytes += int64(rest.ByteCount)
	handoff := &Entry{Kind: KindHandoff, Epoch: e.spec.ID, Index: final.Index, Outcome: outcome}
	if start := e.acknowledged.Stream.Index; start < final.Index {
		handoff.FinalChangesStart, handoff.Payload, handoff.Digest = start, rest.Data, Digest{}.extend(rest.Payload)
	}
	e.host.Propose(handoff)
}

// isHoldTimed reports whether writes are held and the source may still release them by itself.
func (e *Exporter) isHoldTimed() bool { return e.phase == phaseHolding || e.phase == phaseDraining }

func (e *Exporter) abandonHold(cause string) {
	if !e.cutover.heldAt.IsZero() {
		e.cutover.abandonedDuration += e.now.Sub(e.cutover.heldAt)
	}
	e.releaseHold()
	// The released requests run before the next attempt, so that no request meets two holds.
	e.phase, e.sendAt = phaseStreaming, e.now.Add(tickInterval)
	// A full restart of the round limit would cost a distant destination roundLimitDivisor rounds for each attempt.
	e.cutover.caughtUpAt, e.cutover.blockedAt = e.now.Add(-e.cutover.holdRound*roundLimitDivisor*3/4).Add(tickInterval), time.Time{}
	e.cutover.attemptCount, e.cutover.slowCutoverAt = e.cutover.attemptCount+1, time.Time{}
	e.throttleForCutover()
	if e.cutover.attemptCount >= e.limits.MaxHoldAttempts || e.cutover.abandonedDuration >= e.limits.MaxAbandonedHoldDuration {
		e.abortExport("%d cutover attempts failed; in the last, %s", e.cutover.attemptCount, cause)
	}
}

// needsShorterRounds reports whether the writes may have made the round before the hold slow, and may be throttled. After half of
// the attempts they may not, because a single value can be that large.
func (e *Exporter) needsShorterRounds() bool {
	c := &e.cutover
	return c.holdRoundBytes >= minLargeRoundBytes && c.holdRound >= slowRoundFactor*e.limits.HoldTimeout && e.spec.OnDivergence != api.PolicyRefuse &&
		c.attemptCount < e.limits.MaxHoldAttempts/2
}

// throttleForCutover shortens the rounds of a stream that keeps up only with large ones. A longer hold would otherwise have to drain one.
func (e *Exporter) throttleForCutover() {
	c := &e.cutover
	if !e.needsShorterRounds() {
		return
	}
	c.throttledAt, c.nextHoldAt = e.now, e.now.Add(measurementWindow)
	e.startThrottle()
	rate := WriteRate{WritesPerSecond: max(e.status.WritesPerSecond, 1), BytesPerSecond: float64(c.holdRoundBytes) / c.holdRound.Seconds()}
	e.setThrottle(rate.scale(cutoverThrottleRatio))
}

func (e *Exporter) releaseHold() {
	if !e.cutover.heldAt.IsZero() || !e.cutover.multiEntryWritesDelayedAt.IsZero() {
		e.host.ReleaseHold()
		e.status.PauseMicros = e.measurePause()
		e.cutover.heldAt, e.cutover.multiEntryWritesDelayedAt = time.Time{}, time.Time{}
	}
}

// measurePause returns the longest hold so far in microseconds, the current one included.
func (e *Exporter) measurePause() int64 {
	if e.cutover.heldAt.IsZero() {
		return e.status.PauseMicros
	}
	return max(e.status.PauseMicros, e.now.Sub(e.cutover.heldAt).Microseconds())
}
