package shard

import (
	"cmp"
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	sweepInterval = 500 * time.Millisecond
	// maxKeysPerSweep bounds the time for which a sweep holds a slot's lock.
	maxKeysPerSweep = 64
	// The sweeper commits and pauses for sweepPause after each sweepSlice of work.
	sweepSlice = time.Millisecond
	sweepPause = 3 * time.Millisecond
)

// runSweeper deletes expired keys and the data of deleted collections until the leader term ends.
func (l *Leader) runSweeper() {
	c := &command.Context{Reply: &resp.Writer{}}
	for delay := sweepInterval; l.sleep(delay); {
		delay = sweepInterval
		if l.sweepDueSlots(c) {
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

// sweepDueSlots sweeps each due slot once, and reports whether one of them has more work due.
func (l *Leader) sweepDueSlots(c *command.Context) (hasMoreWork bool) {
	var lastWrite CommitFuture
	sliceStart := time.Now()
	nowMillis := clock.ToUnixMillis(sliceStart)
	for id := range l.shard.slots.Load().owned.All() {
		state := &l.slots[id]
		if state.sweepAtMillis.Load() > nowMillis || state.multiEntryWrite.Load() != nil {
			continue
		}
		if future := l.sweepSlot(c, id); future.hasEffects {
			lastWrite = future
			hasMoreWork = hasMoreWork || state.sweepAtMillis.Load() <= nowMillis
		}
		if time.Since(sliceStart) > sweepSlice {
			if lastWrite.Wait(); !l.sleep(sweepPause) {
				return false
			}
			sliceStart = time.Now()
		}
	}
	lastWrite.Wait()
	return hasMoreWork
}

func (l *Leader) sweepSlot(c *command.Context, id slot.ID) CommitFuture {
	x := beginExecution(c, l, &Request{FreesSpace: true, AccessesWholeSlot: true})
	defer x.end()
	return x.runOnSlot(c, id, true, func(c *command.Context) error {
		x.state.sweepAtMillis.Store(cmp.Or(command.SweepSlot(c, maxKeysPerSweep), math.MaxInt64))
		return nil
	}).CommitFuture
}
