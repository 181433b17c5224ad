package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// unconfirmedExpiry is a key that a transaction with a relative TTL has written.
type unconfirmedExpiry struct {
	slot     slot.ID
	key      []byte
	expiries command.ExpiryRange
	sequence uint64
	// nowMillis is the time that the clock gave to readAt, a result of time.Now.
	readAt    time.Time
	nowMillis int64
}

// unconfirmedExpiries lists the relative TTLs whose clock reading no quorum round has confirmed yet. A leader cannot observe
// a stop of its own clock, so it postpones these expiries when a correction advances the clock. See docs/design/clocks.md.
type unconfirmedExpiries struct {
	// correctionCount counts the running calls of correctExpiries, which hold all other requests.
	correctionCount atomic.Int32

	mutex   sync.Mutex
	entries []unconfirmedExpiry
	// keyArena backs the keys of the latest entries.
	keyArena []byte
	// appliedSequence is that of the last applied batch.
	appliedSequence uint64
}

const keyArenaBytes = 4 << 10

// measureClockAdvance returns the milliseconds by which the clock has been corrected since it gave nowMillis to readAt, or 0 if they are tolerated.
func (s *Shard) measureClockAdvance(readAt time.Time, nowMillis int64) int64 {
	if advanceMillis := s.toExpiryMillis(readAt) - nowMillis; advanceMillis >= hlc.MaxDisagreement.Milliseconds() {
		return advanceMillis
	}
	return 0
}

// recordRelativeExpiries requires the locks of the transaction of c, which has joined the batch of future.
func (x *execution) recordRelativeExpiries(c *command.Context, future CommitFuture) {
	if c.RelativeExpiries.IsEmpty() || !future.hasEffects || x.leader.shard.clock.Source == nil {
		return
	}
	u := &x.leader.unconfirmedExpiries
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, key := range c.ModifiedKeys {
		if len(u.keyArena)+len(key) > cap(u.keyArena) {
			u.keyArena = make([]byte, 0, max(keyArenaBytes, len(key)))
		}
		u.keyArena = append(u.keyArena, key...)
		u.entries = append(u.entries, unconfirmedExpiry{
			x.request.Slot, u.keyArena[len(u.keyArena)-len(key):], c.RelativeExpiries, future.batch.sequence, x.clockReadAt, c.NowMillis,
		})
	}
	if x.leader.shard.measureClockAdvance(x.clockReadAt, c.NowMillis) > 0 {
		x.leader.beginExpiryCorrection() // The clock has advanced during the transaction.
	} else if future.batch.sequence <= u.appliedSequence {
		x.leader.dropConfirmedExpiries()
	}
}

// confirmExpiries follows each change of the verdict, with an appliedSequence of 0, and the apply of each batch.
func (l *Leader) confirmExpiries(appliedSequence uint64) {
	u := &l.unconfirmedExpiries
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.appliedSequence = max(u.appliedSequence, appliedSequence)
	if len(u.entries) > 0 {
		l.dropConfirmedExpiries()
	}
}

// dropConfirmedExpiries requires the mutex. The response that has committed a batch has been compared with the clock before.
func (l *Leader) dropConfirmedExpiries() {
	u := &l.unconfirmedExpiries
	// A correction is counted before its verdict is published.
	if _, verdict := l.shard.clock.CheckTime(time.Now()); verdict == hlc.Trusted && u.correctionCount.Load() == 0 {
		u.entries = slices.DeleteFunc(u.entries, func(entry unconfirmedExpiry) bool { return entry.sequence <= u.appliedSequence })
	}
}

// beginExpiryCorrection does not block.
func (l *Leader) beginExpiryCorrection() {
	l.unconfirmedExpiries.correctionCount.Add(1)
	go func() {
		l.shard.clock.Source.WaitForChange()
		lastWrite := l.correctExpiries()
		l.unconfirmedExpiries.correctionCount.Add(-1)
		l.shard.stateChanged.broadcast()
		lastWrite.Wait()
	}()
}

// correctExpiries postpones each unconfirmed expiry by the advance of the clock since its reading. It skips a slot that is held or lost.
func (l *Leader) correctExpiries() (lastWrite CommitFuture) {
	u := &l.unconfirmedExpiries
	u.mutex.Lock()
	entries := u.entries
	u.entries = nil
	u.mutex.Unlock()
	c := &command.Context{Reply: &resp.Writer{}}
	for _, entry := range entries {
		advanceMillis := l.shard.measureClockAdvance(entry.readAt, entry.nowMillis)
		if advanceMillis == 0 {
			continue
		}
		x := beginExecution(c, l, nil)
		result := x.runOnSlot(c, &Request{Slot: entry.slot, Key: entry.key, IsWrite: true, FreesSpace: true, correctsExpiry: true, Run: func(c *command.Context) error {
			c.NowMillis = entry.nowMillis // By the corrected clock, the key may have expired.
			c.PostponeExpiry(entry.key, entry.expiries, advanceMillis)
			return nil
		}})
		if x.end(c); result.CommitFuture.hasEffects {
			lastWrite = result.CommitFuture
		}
	}
	return lastWrite
}
