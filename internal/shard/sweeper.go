package shard

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	sweepInterval = 500 * time.Millisecond
	// maxKeysPerSweep bounds the work on one slot before the next gets its turn.
	maxKeysPerSweep = 256
	// The sweeper commits after each sweepSlice of work, and pauses for sweepPause unless it is behind.
	sweepSlice = time.Millisecond
	sweepPause = 3 * time.Millisecond
	// maxExpiryBacklog is the number of keys with an expiry by which writers may outrun a sweeper that is
	// behind. Each further write waits for it, for at most maxExpiryDelay.
	maxExpiryBacklog = 20_000
	maxExpiryDelay   = 100 * time.Millisecond
	// A slot whose locks delay one sweep by maxSweepLockWait gets a sweeper of its own, until that has
	// had neither such a delay nor a backlog for busySlotTimeout.
	maxSweepLockWait = 50 * time.Millisecond
	busySlotTimeout  = 10 * time.Second
)

// expiryBacklog keeps expired keys from accumulating, whatever the write rate and the cost of a deletion.
type expiryBacklog struct {
	// isBehind is set while the sweeper's last pass has left due keys.
	isBehind atomic.Bool
	keyCount atomic.Int64
	reduced  signal
}

// addKeys follows a write that has indexed keyCount keys for expiry. The caller holds no lock.
func (b *expiryBacklog) addKeys(r *Request, keyCount int) {
	if b.isBehind.Load() && b.keyCount.Add(int64(keyCount)) > maxExpiryBacklog {
		r.announceWait()
		b.reduced.waitUntil(time.Now().Add(maxExpiryDelay), func() bool { return b.keyCount.Load() <= maxExpiryBacklog })
	}
}

// removeKeys credits half of the deleted keys, so that a backlog shrinks under full load.
func (b *expiryBacklog) removeKeys(keyCount int) {
	if excess := b.keyCount.Load(); excess > 0 {
		b.keyCount.Add(-min(excess, int64(keyCount+1)/2))
		b.reduced.broadcast()
	}
}

func (b *expiryBacklog) setBehind(isBehind bool) {
	if b.isBehind.Swap(isBehind) && !isBehind {
		b.keyCount.Store(0)
		b.reduced.broadcast()
	}
}

// runSweeper deletes expired keys and the data of deleted collections until the leader term ends.
func (l *Leader) runSweeper() {
	defer l.busySlotSweepers.Wait()
	s := newSweeper(l, &l.expiryBacklog)
	for delay := sweepInterval; l.sleep(delay); {
		if delay = s.sweepDueSlots(l.shard.GetOwnedSlots()); delay == sweepInterval {
			delay = clock.AlignPeriod(delay)
		}
	}
}

// startBusySlotSweeper keeps the locks of slot id from delaying the expiry, and so the writers, of other slots.
func (l *Leader) startBusySlotSweeper(id slot.ID) {
	s := newSweeper(l, &expiryBacklog{})
	l.busySlotBacklogs.Store(id, s.backlog)
	l.busySlotSweepers.Go(func() {
		defer l.busySlotBacklogs.Delete(id)
		for delay, busyAt := sweepPause, time.Now(); time.Since(busyAt) < busySlotTimeout && l.sleep(delay); {
			s.request.Waits = Waits{}
			if delay = s.sweepDueSlots(slot.NewSet(id)); delay == 0 || s.request.Waits.Lock >= maxSweepLockWait {
				busyAt = time.Now()
			}
		}
	})
}

// findExpiryBacklog returns the backlog of the sweeper of slot id.
func (l *Leader) findExpiryBacklog(id slot.ID) *expiryBacklog {
	if backlog, isBusy := l.busySlotBacklogs.Load(id); isBusy {
		return backlog.(*expiryBacklog)
	}
	return &l.expiryBacklog
}

// sleep reports whether the leader term lasted for duration.
func (l *Leader) sleep(duration time.Duration) bool {
	select {
	case <-l.ended:
		return false
	case <-time.After(duration):
		return !l.hasEnded()
	}
}

// sweeper runs the steps of a keyspace.Sweeper as transactions.
type sweeper struct {
	*keyspace.Sweeper
	leader         *Leader
	backlog        *expiryBacklog
	context        command.Context
	request        Request
	step           func()
	lastWrite      CommitFuture
	submittedWrite CommitFuture
	hasWritten     bool
	// hasFailedOnKey is set if a key of the current slot stays due because its step has failed.
	hasFailedOnKey    bool
	reportedOutboxIDs map[slot.ID]uint64
}

func newSweeper(l *Leader, backlog *expiryBacklog) *sweeper {
	s := &sweeper{leader: l, backlog: backlog, reportedOutboxIDs: map[slot.ID]uint64{}, context: command.Context{Reply: &resp.Writer{}}}
	s.Sweeper = keyspace.NewSweeper(&s.context.Transaction, s.runStep)
	s.request = Request{IsWrite: true, FreesSpace: true, runsDuringRestore: true, isSweep: true, Run: func(c *command.Context) error {
		return c.RunSweepStep(s.step)
	}}
	return s
}

// isDelayedByBusySlot reports whether the sweeper of all slots has waited too long for the current one.
func (s *sweeper) isDelayedByBusySlot() bool {
	return s.backlog == &s.leader.expiryBacklog && s.request.Waits.Lock >= maxSweepLockWait
}

func (s *sweeper) runStep(key []byte, step func()) (isCommitted bool) {
	if s.isDelayedByBusySlot() {
		return false
	}
	x := beginExecution(&s.context, s.leader, nil)
	defer x.end(&s.context)
	s.request.Key, s.step = key, step
	result := x.runOnSlot(&s.context, &s.request)
	if result.CommitFuture.hasEffects {
		s.lastWrite = result.CommitFuture
		s.hasWritten = true
	}
	s.hasFailedOnKey = s.hasFailedOnKey || key != nil && result.Err != nil
	return result.Status == Executed && result.Err == nil
}

// sweepDueSlots sweeps each due slot once, and returns the delay of the next pass: 0 if due keys are
// left, or the pass has taken longer than sweepInterval.
func (s *sweeper) sweepDueSlots(slots slot.Set) time.Duration {
	l, sliceStart, delay := s.leader, time.Now(), sweepInterval
	nowMillis := l.shard.toExpiryMillis(sliceStart)
	for id := range slots.All() {
		counters := &l.slots[id].counters
		// An unused slot stays due, and its state in the leader and the store stays out of memory.
		if !counters.IsSweepDue(nowMillis) || l.shard.store.IsSlotUnused(id) || l.findExpiryBacklog(id) != s.backlog {
			continue
		}
		s.request.Slot, s.request.Waits, s.hasWritten, s.hasFailedOnKey = id, Waits{}, false, false
		s.Sweep(counters, maxKeysPerSweep)
		s.reportOutbox(id)
		s.backlog.removeKeys(s.ExpiredCount)
		if s.isDelayedByBusySlot() {
			l.startBusySlotSweeper(id)
		} else if s.ExpiredCount > 0 && (counters.IsSweepDue(nowMillis) || s.context.NowMillis-nowMillis > sweepInterval.Milliseconds()) {
			delay = 0
		} else if s.hasWritten && !s.hasFailedOnKey && counters.IsSweepDue(s.context.NowMillis) {
			delay = min(delay, sweepPause)
		}
		if time.Since(sliceStart) > sweepSlice {
			if s.commitSlice(); l.hasEnded() || delay > 0 && !s.backlog.isBehind.Load() && !l.sleep(sweepPause) {
				break
			}
			sliceStart = time.Now()
		}
	}
	s.commitSlice()
	s.backlog.setBehind(delay == 0)
	return delay
}

// commitSlice starts the commit of the deletions so far, and waits for that of the slice before.
func (s *sweeper) commitSlice() {
	if s.lastWrite != s.submittedWrite {
		s.lastWrite.Submit()
	}
	s.submittedWrite.Wait()
	s.submittedWrite = s.lastWrite
}

// isSweepHeld reports whether the sweeper needs the whole slot during a multi-entry write, whose
// cleanup record it must not run.
func (x *execution) isSweepHeld(state *slotState) bool {
	return x.request.isSweep && x.lockSet.IsWholeSlot && state.multiEntryWrites.Load() != nil
}
