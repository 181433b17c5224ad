package shard

import (
	"errors"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// maxFollowerReadAttempts bounds the runs of a read whose keys keep changing.
	maxFollowerReadAttempts = 4
	readRoundRetryDelay     = 5 * time.Millisecond
)

var errNeedsLeader = errors.New("only the leader can answer the request")

// ReadBarrier waits until a follower has applied every commit up to some moment. It serves the reads that had arrived
// by then, so a pipeline needs one round trip to the leader. The zero value serves none.
type ReadBarrier struct {
	shard *Shard
	round *replica.ReadRound
}

// RequestReadBarrier returns a barrier for the reads that have arrived, and a channel that is closed when it needs no more waiting.
func (s *Shard) RequestReadBarrier() (ReadBarrier, <-chan struct{}) {
	round := s.GetReplica().JoinReadRound()
	return ReadBarrier{s, round}, round.Done
}

// followerRead is the command.Host of a read on a follower. It takes no lock: the store aborts it if an entry
// changes what it reads. Whatever would write, even to expire a key, is left to the leader.
type followerRead struct {
	shard   *Shard
	request *Request
	txn     storage.Txn
	// counters are never loaded: only writes and commands without keys use them.
	counters    keyspace.SlotCounters
	slices      timeSlices
	needsLeader bool
	round       *replica.ReadRound
	// usesLeaderTime makes the read see the state at round.Index, the only one whose time the leader has reported.
	usesLeaderTime bool
}

var followerReadPool = sync.Pool{New: func() any { return new(followerRead) }}

// OwnsSlot reports whether the shard owns slot id as of this replica's applied index.
func (s *Shard) OwnsSlot(id slot.ID) bool { return s.slots.Load().owned.Contains(id) }

// ExecuteOnFollower runs a request that changes nothing, and whose reply needs no commit future. It replaces a barrier
// that serves no read, and must not get one that still waits. With a status other than Executed, needsLeader means that the leader could answer at once, and
// otherwise Execute knows where the request belongs.
func (s *Shard) ExecuteOnFollower(c *command.Context, r *Request, barrier *ReadBarrier) (result Result, needsLeader bool) {
	if roles := s.slots.Load(); !roles.owned.Contains(r.Slot) && !roles.importing.Contains(r.Slot) {
		return Result{Status: NotOwner}, false
	}
	if s.store.IsReadStalled() {
		return Result{Status: NotLeader}, true
	}
	if barrier.shard != s || barrier.round.Outcome != replica.ReadAllowed {
		round := s.waitForReadRound(r)
		if round.Outcome != replica.ReadAllowed {
			return Result{Status: NotLeader}, round.Outcome == replica.ReadRefused
		}
		*barrier = ReadBarrier{s, round}
	}
	if !s.followerReadLock.TryRLock() {
		return Result{Status: NotLeader}, false
	}
	defer s.followerReadLock.RUnlock()

	f, leaderHost := followerReadPool.Get().(*followerRead), c.Host
	f.shard, f.request, f.txn.Scheduler, f.txn.Meter, f.txn.IsReadOnly = s, r, f, c.Meter, true
	c.Host, c.Txn, c.Counters, c.Locks, c.ScriptTimeLimit = f, &f.txn, &f.counters, nil, s.config.ScriptTimeLimit
	f.round, f.usesLeaderTime, c.Clock, c.IsTimeDisputed = barrier.round, false, &s.clock, false
	for attempt := 1; ; attempt++ {
		if result = f.runOnce(c); result.Status != statusRestart {
			break
		} else if attempt == maxFollowerReadAttempts {
			result.Status, f.needsLeader = NotLeader, true
			break
		}
		s.store.WaitForOpenEntry()
	}
	needsLeader = f.needsLeader
	c.Host, c.Txn, c.Counters, f.shard, f.request, f.txn.Meter = leaderHost, nil, nil, nil, nil, nil
	followerReadPool.Put(f)
	return result, needsLeader
}

// waitForReadRound holds r through an election, because a redirect could name only the failed leader. MaxHold
// and the round that has failed before r arrived here cover the replacement of a silent one.
func (s *Shard) waitForReadRound(r *Request) *replica.ReadRound {
	r.announceWait()
	start, deadline := time.Now(), r.Arrival.Add(MaxHold)
	defer func() { r.Waits.Commit += time.Since(start) }()
	for {
		round := s.GetReplica().JoinReadRound()
		if <-round.Done; round.Outcome != replica.ReadInterrupted || s.election.Load().isIsolated || s.getStatusWithoutLeaderTerm() == Unavailable ||
			!s.AwaitLeader(deadline) || s.IsLeader() || time.Now().After(deadline) {
			return round
		}
		time.Sleep(readRoundRetryDelay)
	}
}

func (f *followerRead) runOnce(c *command.Context) Result {
	s, r, round := f.shard, f.request, f.round
	f.slices, f.needsLeader = timeSlices{Turn: r.getTurn()}, false
	f.txn.SetReadScheduler(&f.slices)
	c.Reset()
	// The index precedes the check of ownership, which therefore covers each Handoff up to it.
	index := s.store.BeginIsolated(&f.txn, r.Slot)
	defer f.endRun()
	if index < round.Index || !s.OwnsSlot(r.Slot) {
		return Result{Status: NotOwner}
	}
	c.NowMillis, c.ClusterVersion = s.readExpiryMillis()+round.ClockOffsetMillis, s.GetReplica().GetClusterVersion()
	if f.usesLeaderTime {
		f.txn.RequireUnchangedSince(round.Index)
	}
	mark, replyStart, sample := c.Reply.GetMark(), c.Reply.Len(), s.load.observeOperation(c, r.Slot)
	defer stopObserving(c)
	err := f.txn.Run(func() error {
		// A spilled transaction is committed before its parts apply.
		if state := keyspace.ReadSlotState(c.Txn); state.HasUnappliedSpill || state.IsFenced {
			return f.requireLeader()
		}
		return r.Run(c)
	})
	if err != nil {
		c.Reply.Truncate(mark)
	}
	status := NotLeader
	switch {
	case s.GetReplica().IsStopped():
		// Stopping releases the reads that wait for a missing table, without its records.
	case f.slices.isRefused:
		status = Overloaded
	case f.needsLeader || f.txn.HasRefusedWrite():
		f.needsLeader = true
	case f.txn.IsAborted() && f.usesLeaderTime && f.txn.GetIsolatedIndex() == round.Index:
		f.needsLeader = true
	case f.txn.IsAborted():
		status = statusRestart
	default:
		s.load.recordOperation(r, requestWork{f.slices.reportCount, c.Reply.Len() - replyStart, f.txn.GetDiskWait() > 0}, sample)
		return Result{Err: err}
	}
	c.Reply.Truncate(mark)
	return Result{Status: status}
}

func (f *followerRead) endRun() {
	f.request.Waits.Disk += f.txn.GetDiskWait()
	f.txn.End()
	f.slices.Turn = nil
}

func (f *followerRead) requireLeader() error {
	f.needsLeader = true
	return errNeedsLeader
}

// RequireLeader implements command.Host.
func (f *followerRead) RequireLeader() {
	f.needsLeader = true
	f.txn.Abort()
}

// GetLeaderMillis implements command.Host.
func (f *followerRead) GetLeaderMillis(*command.Context) int64 {
	if f.usesLeaderTime = true; f.txn.GetIsolatedIndex() != f.round.Index {
		f.txn.Abort()
	}
	return f.round.LeaderMillis
}

// LookupScript implements command.Host.
func (f *followerRead) LookupScript(sha string) ([]byte, bool) {
	if body, isFound := f.shard.store.Get(storage.ScriptSlot, []byte(sha)); isFound {
		return body, true
	}
	body, isFound := f.shard.store.Get(storage.ScriptSlot, encodeEvictableKey(sha))
	// The script may be between its two keys, in an entry that is being applied.
	f.needsLeader = f.needsLeader || !isFound || f.shard.scriptUses.shouldReport(sha)
	return body, isFound
}

// StoreEvictableScript implements command.Host.
func (f *followerRead) StoreEvictableScript(sha string, _ []byte) error {
	if _, isFound := f.LookupScript(sha); !isFound {
		return errNeedsLeader
	}
	return nil
}

// StoreScript implements command.Host.
func (f *followerRead) StoreScript(string, []byte) error { return f.requireLeader() }

// FlushScripts implements command.Host.
func (f *followerRead) FlushScripts() error { return f.requireLeader() }

// CommitPart implements command.Host.
func (f *followerRead) CommitPart(*command.Context, func() [][]byte) error { return f.requireLeader() }

// GetOwnedSlots implements command.Host.
func (f *followerRead) GetOwnedSlots() slot.Set { return f.shard.GetOwnedSlots() }

// RecordFlush implements command.Host. No flush reaches it, because VisitSlots fails.
func (*followerRead) RecordFlush(slot.Set) (slot.Set, error) { return slot.Set{}, nil }

// ResolveOwnership implements command.Host. It does nothing, because VisitSlots fails.
func (*followerRead) ResolveOwnership(slot.Set) slot.Set { return slot.Set{} }

// VisitSlots implements command.Host.
func (*followerRead) VisitSlots(*command.Context, slot.ID, func(slot.ID) error, func(slot.ID) bool) error {
	return errNestedShardCommand
}

// IsAborted implements command.Host.
func (f *followerRead) IsAborted() bool {
	return f.txn.IsAborted() || f.slices.isRefused || f.shard.GetReplica().IsStopped()
}

// GetRunDuration implements command.Host.
func (f *followerRead) GetRunDuration() time.Duration {
	return f.slices.clock.read() + f.txn.GetCappedDiskWait()
}

// Yield implements command.Host.
func (f *followerRead) Yield() {
	f.request.reportProgress()
	f.slices.reportWork(f.slices.reportCount < reportsPerSlice)
}

// ReportProgress implements storage.Scheduler.
func (f *followerRead) ReportProgress() {
	if f.Yield(); f.slices.isRefused {
		f.txn.Abort()
	}
}

// ShouldDeferDiskRead implements storage.Scheduler.
func (*followerRead) ShouldDeferDiskRead() bool { return false }
