package shard

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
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
	s := newSweeper(l)
	for delay := sweepInterval; l.sleep(delay); {
		delay = s.sweepDueSlots()
		l.expiryBacklog.setBehind(delay == 0)
		if delay == sweepInterval {
			delay = clock.AlignPeriod(delay)
		}
	}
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
	context        command.Context
	request        Request
	step           func()
	lastWrite      CommitFuture
	submittedWrite CommitFuture
	hasWritten     bool
}

func newSweeper(l *Leader) *sweeper {
	s := &sweeper{leader: l, context: command.Context{Reply: &resp.Writer{}}}
	s.Sweeper = keyspace.NewSweeper(&s.context.Transaction, s.runStep)
	s.request = Request{IsWrite: true, FreesSpace: true, runsDuringRestore: true, isSweep: true, Run: func(*command.Context) error {
		s.step()
		return nil
	}}
	return s
}

func (s *sweeper) runStep(key []byte, step func()) (isCommitted bool) {
	x := beginExecution(&s.context, s.leader)
	defer x.end()
	s.request.Key, s.step = key, step
	result := x.runOnSlot(&s.context, &s.request)
	if result.CommitFuture.hasEffects {
		s.lastWrite = result.CommitFuture
		s.hasWritten = true
	}
	return result.Status == Executed && result.Err == nil
}

// sweepDueSlots sweeps each due slot once, and returns the delay of the next pass: 0 if due keys are
// left, or the pass has taken longer than sweepInterval.
func (s *sweeper) sweepDueSlots() time.Duration {
	l, sliceStart, delay := s.leader, time.Now(), sweepInterval
	nowMillis := clock.ToUnixMillis(sliceStart)
	for id := range l.shard.slots.Load().owned.All() {
		counters := &l.slots[id].counters
		// An unused slot stays due, and its state in the leader and the store stays out of memory.
		if !counters.IsSweepDue(nowMillis) || l.shard.store.IsSlotUnused(id) {
			continue
		}
		s.request.Slot, s.hasWritten = id, false
		s.Sweep(counters, maxKeysPerSweep)
		l.expiryBacklog.removeKeys(s.ExpiredCount)
		if s.ExpiredCount > 0 && (counters.IsSweepDue(nowMillis) || s.context.NowMillis-nowMillis > sweepInterval.Milliseconds()) {
			delay = 0
		} else if s.hasWritten && counters.IsSweepDue(s.context.NowMillis) {
			delay = min(delay, sweepPause)
		}
		if time.Since(sliceStart) > sweepSlice {
			if s.commitSlice(); l.hasEnded() || delay > 0 && !l.expiryBacklog.isBehind.Load() && !l.sleep(sweepPause) {
				break
			}
			sliceStart = time.Now()
		}
	}
	s.commitSlice()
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
