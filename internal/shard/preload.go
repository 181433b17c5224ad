package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxPreloadReports of progress end a preload, so a long command repeats only its first milliseconds.
const maxPreloadReports = 8

// preload is the command.Host of a run whose reply and effects are discarded. Like a read on a follower, it takes no lock.
type preload struct{ followerRead }

// Preload runs a command of slot id against the applied state and discards its effects, so that its real run finds its
// data in memory. It returns the time that it has waited for the disk. c must be used for nothing else.
func (s *Shard) Preload(c *command.Context, id slot.ID, cmd *command.Command, args [][]byte) (diskWait time.Duration) {
	if s.store.IsReadStalled() || !s.store.IsVerified() || !s.followerReadLock.TryRLock() {
		return 0
	}
	defer s.followerReadLock.RUnlock()
	p, isAttached := c.Host.(*preload)
	if !isAttached {
		p = new(preload)
		p.txn.Scheduler, p.txn.Meter, c.Host, c.Txn, c.Counters = p, c.Meter, p, &p.txn, &p.counters
	}
	p.shard, p.slices = s, timeSlices{}
	c.Reset()
	c.IsNested, c.NowMillis, c.ClusterVersion = true, s.readExpiryMillis(), s.GetReplica().GetClusterVersion()
	s.store.BeginIsolated(&p.txn, id)
	defer p.txn.End()
	_ = p.txn.Run(func() error { // The real run meets any error again.
		if !s.OwnsSlot(id) {
			return nil
		}
		if state := keyspace.ReadSlotState(c.Txn); state.HasUnappliedSpill || state.IsFenced {
			return nil
		}
		p.counters.Load(keyspace.UnstoredCounters)
		return c.Run(cmd, args)
	})
	if diskWait = p.txn.GetDiskWait(); diskWait > 0 {
		s.load.slots[id].additionalCost.Add(diskReadCost)
	}
	return diskWait
}

// GetLeaderMillis implements command.Host.
func (*preload) GetLeaderMillis(c *command.Context) int64 { return c.NowMillis }

// LookupScript implements command.Host.
func (p *preload) LookupScript(sha string) ([]byte, bool) {
	if body, isFound := p.shard.store.Get(storage.ScriptSlot, []byte(sha)); isFound {
		return body, true
	}
	return p.shard.store.Get(storage.ScriptSlot, encodeEvictableKey(sha))
}

// StoreEvictableScript implements command.Host.
func (*preload) StoreEvictableScript(string, []byte) error { return nil }

// IsAborted implements command.Host.
func (p *preload) IsAborted() bool {
	return p.slices.reportCount >= maxPreloadReports || p.followerRead.IsAborted()
}

// Yield implements command.Host.
func (p *preload) Yield() { p.slices.reportCount++ }

// ReportProgress implements storage.Scheduler.
func (p *preload) ReportProgress() {
	if p.Yield(); p.IsAborted() {
		p.txn.Abort()
	}
}
