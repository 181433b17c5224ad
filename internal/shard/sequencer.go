package shard

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/raft/replica"
)

const (
	// MaxCutHold is the time after which a leader ends the hold of a cut by itself, unless the coordinator asks for longer.
	MaxCutHold = 150 * time.Millisecond
	// maxExtendedCutHold bounds the holds of a cluster with long round trips.
	maxExtendedCutHold = time.Second
)

// LimitCutHold returns the time for which a leader holds its log if the coordinator requests timeout.
func LimitCutHold(timeout time.Duration) time.Duration {
	return min(max(timeout, MaxCutHold), maxExtendedCutHold)
}

var (
	errOtherCut     = errors.New("the shard holds its log for another cut, or has just done so")
	errCutHoldEnded = errors.New("the hold of the cut has ended")
)

// sequencer gives the entries of a leader term their commit timestamps in log order. Every proposal must pass it.
type sequencer struct {
	// mutex is held from the allocation of a timestamp until its entry is in the log.
	mutex sync.Mutex
	// hold is nil unless a cut delays the proposals.
	hold *cutHold
	// nextHoldAt leaves the delayed entries as much time to commit as they were held.
	nextHoldAt time.Time
	// lastTimestamp and inexactIntervals are those of the log, including its uncommitted entries.
	lastTimestamp    hlc.Timestamp
	inexactIntervals hlc.InexactIntervals
}

type cutHold struct {
	cutID     uint64
	startedAt time.Time
	timer     *time.Timer
	delayed   []proposal
}

type proposal struct {
	entry    []byte
	onCommit func([]byte)
	done     func(replica.Outcome, any)
}

// Propose is that of replica.LeaderTerm. It writes the commit timestamp into the header of entry.
func (l *Leader) Propose(entry []byte, done func(replica.Outcome, any)) {
	l.ProposeWithCommitNotice(entry, nil, done)
}

// ProposeWithCommitNotice is that of replica.LeaderTerm. It writes the commit timestamp into the header of entry.
func (l *Leader) ProposeWithCommitNotice(entry []byte, onCommit func([]byte), done func(replica.Outcome, any)) {
	l.sequencer.mutex.Lock()
	if hold := l.sequencer.hold; hold != nil {
		hold.delayed = append(hold.delayed, proposal{bytes.Clone(entry), onCommit, done})
		l.sequencer.mutex.Unlock()
		return
	}
	l.appendAndUnlock(proposal{entry, onCommit, done})
}

// ProposeAndWait is that of replica.LeaderTerm. It writes the commit timestamp into the header of entry.
func (l *Leader) ProposeAndWait(ctx context.Context, entry []byte) (any, error) {
	return replica.WaitForProposal(ctx, func(done func(replica.Outcome, any)) { l.Propose(entry, done) })
}

// appendAndUnlock releases the sequencer's mutex.
func (l *Leader) appendAndUnlock(proposals ...proposal) {
	defer l.sequencer.mutex.Unlock()
	for _, p := range proposals {
		setEntryTimestamp(p.entry, l.allocateEntryTimestamp())
		l.LeaderTerm.ProposeWithCommitNotice(p.entry, p.onCommit, p.done)
	}
}

// allocateEntryTimestamp first proposes any change of the inexact intervals, so no entry commits without it. It requires the sequencer's mutex.
func (l *Leader) allocateEntryTimestamp() hlc.Timestamp {
	q, clock := &l.sequencer, &l.shard.clock
	reading := clock.ReadPhysicalState()
	if intervals, isChanged := q.inexactIntervals.ObserveReading(reading, q.lastTimestamp, clock.GetLatest()); isChanged {
		q.inexactIntervals = intervals
		entry := encodeInexactIntervals(intervals)
		setEntryTimestamp(entry, clock.AllocateTimestampAt(reading.Time))
		l.LeaderTerm.Propose(entry, func(replica.Outcome, any) {})
	}
	q.lastTimestamp = clock.AllocateTimestampAt(reading.Time)
	return q.lastTimestamp
}

// HoldForCut delays all proposals, and so all acknowledgements of new writes, until FinishCut or CancelCut, or for
// LimitCutHold(timeout). It returns a timestamp above those of all entries in the log.
func (l *Leader) HoldForCut(cutID uint64, timeout time.Duration) (hlc.Timestamp, error) {
	l.sequencer.mutex.Lock()
	defer l.sequencer.mutex.Unlock()
	if l.sequencer.hold != nil || time.Now().Before(l.sequencer.nextHoldAt) {
		return 0, errOtherCut
	}
	l.sequencer.hold = &cutHold{cutID: cutID, startedAt: time.Now(), timer: time.AfterFunc(LimitCutHold(timeout), func() { l.CancelCut(cutID) })}
	return l.shard.clock.AllocateTimestamp(), nil
}

// CancelCut ends the hold of cutID if that still lasts.
func (l *Leader) CancelCut(cutID uint64) { l.endCutHold(cutID) }

// FinishCut ends the hold of cutID with a marker, as ProposeMarker does. The overlap of the holds makes the cut, whatever the clocks.
// If they agree, the entries before the marker are exactly those up to timestamp.
func (l *Leader) FinishCut(ctx context.Context, cutID uint64, timestamp hlc.Timestamp, payload []byte) (index uint64, _ error) {
	if limit := l.shard.clock.GetRemoteLimit(); timestamp <= limit {
		l.shard.clock.ObserveTimestamp(timestamp)
	} else {
		l.shard.config.Logger.Warn("the time of a cut is too far ahead for this shard to follow it; check the clocks", "time", timestamp.String(), "limit", limit.String())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	result, err := replica.WaitForProposal(ctx, func(done func(replica.Outcome, any)) {
		if !l.endCutHold(cutID, proposal{entry: append(appendEntryHeader(nil, kindMarker), payload...), done: done}) {
			cancel(errCutHoldEnded)
		}
	})
	if err != nil {
		return 0, err
	}
	return result.(uint64), nil
}

// endCutHold proposes first and then the delayed entries, unless the hold of cutID has ended.
func (l *Leader) endCutHold(cutID uint64, first ...proposal) (wasHeld bool) {
	l.sequencer.mutex.Lock()
	hold := l.sequencer.hold
	if hold == nil || hold.cutID != cutID {
		l.sequencer.mutex.Unlock()
		return false
	}
	hold.timer.Stop()
	l.sequencer.hold, l.sequencer.nextHoldAt = nil, time.Now().Add(min(time.Since(hold.startedAt), maxExtendedCutHold))
	l.appendAndUnlock(append(first, hold.delayed...)...)
	return true
}
