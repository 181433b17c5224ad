package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	sweepInterval = 500 * time.Millisecond
	// maxKeysPerSweep bounds the work on one slot before the next gets its turn.
	maxKeysPerSweep = 64
	// The sweeper commits and pauses for sweepPause after each sweepSlice of work.
	sweepSlice = time.Millisecond
	sweepPause = 3 * time.Millisecond
)

// runSweeper deletes expired keys and the data of deleted collections until the leader term ends.
func (l *Leader) runSweeper() {
	s := newSweeper(l)
	for delay := sweepInterval; l.sleep(delay); {
		delay = sweepInterval
		if s.sweepDueSlots() {
			delay = sweepPause
		}
	}
}

// sleep reports whether the leader term lasted for duration.
func (l *Leader) sleep(duration time.Duration) bool {
	select {
	case <-l.ended:
		return false
	case <-time.After(duration):
		return true
	}
}

// sweeper runs the steps of a keyspace.Sweeper as transactions.
type sweeper struct {
	*keyspace.Sweeper
	leader     *Leader
	context    command.Context
	request    Request
	step       func()
	lastWrite  CommitFuture
	writeCount int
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
		s.writeCount++
	}
	return result.Status == Executed && result.Err == nil
}

// sweepDueSlots sweeps each due slot once, and reports whether one of them has more work due.
func (s *sweeper) sweepDueSlots() (hasMoreWork bool) {
	l, sliceStart := s.leader, time.Now()
	nowMillis := clock.ToUnixMillis(sliceStart)
	for id := range l.shard.slots.Load().owned.All() {
		counters := &l.slots[id].counters
		if !counters.IsSweepDue(nowMillis) {
			continue
		}
		s.request.Slot, s.writeCount = id, 0
		s.Sweep(counters, maxKeysPerSweep)
		hasMoreWork = hasMoreWork || s.writeCount > 0 && counters.IsSweepDue(s.context.NowMillis)
		if time.Since(sliceStart) > sweepSlice {
			if s.lastWrite.Wait(); !l.sleep(sweepPause) {
				return false
			}
			sliceStart = time.Now()
		}
	}
	s.lastWrite.Wait()
	return hasMoreWork
}
