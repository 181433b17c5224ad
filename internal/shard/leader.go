package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage"
)

// Leader is the volatile state of one leader term: uncommitted effects, slot locks, holds and watches.
// All of it is discarded when the leader term ends.
type Leader struct {
	// slots is first, so that each element is one cache line.
	slots      [storage.SlotLimit]slotState
	shard      *Shard
	leaderTerm *replica.LeaderTerm
	ended      <-chan struct{}
	overlay    *storage.Overlay
	committer  *committer
	scripts    scriptCache
	// heldSlotCount counts the slots whose gate holds writes.
	heldSlotCount atomic.Int32
	// isStopped is closed when no command of this or an earlier leader term uses the store any more.
	isStopped chan struct{}
}

// slotState is the leader's state of one slot.
type slotState struct {
	// mutex serializes commands. It is held while one runs, and never while it awaits its commit.
	mutex sync.Mutex
	// lastWrite is the batch of the slot's newest effects, and stripe holds them. mutex guards both.
	lastWrite *batch
	stripe    stripeIndex

	gate            atomic.Int32
	multiEntryWrite atomic.Pointer[multiEntryWrite]
	throttle        atomic.Pointer[Throttle]
	watches         atomic.Pointer[watchTable]
	// isKnownComplete is false until a command has found that no restore of the slot is in progress.
	isKnownComplete atomic.Bool
	// sweepAtMillis is when the slot next needs expiry or cleanup; 0 means that it must be read.
	sweepAtMillis atomic.Int64
}

func (l *Leader) resetSlot(state *slotState) {
	l.setGate(state, gateOpen)
	state.isKnownComplete.Store(false)
	state.throttle.Store(nil)
	state.sweepAtMillis.Store(0)
	state.watches.Load().notifyAll()
}

func newLeader(s *Shard, leaderTerm *replica.LeaderTerm) *Leader {
	l := &Leader{shard: s, leaderTerm: leaderTerm, ended: leaderTerm.Context().Done(), overlay: s.store.NewOverlay(), isStopped: make(chan struct{})}
	l.committer = newCommitter(leaderTerm, commitHooks{
		isApplicable: func(entry []byte) bool { return s.checkOwnership(DecodeEffects(entry)) == nil },
		onApplied:    l.overlay.Release,
		onConfirmed: func(latency time.Duration) {
			if s.config.OnCommit != nil {
				s.config.OnCommit(latency)
			}
		},
		onBacklogDrained: s.stateChanged.broadcast,
	})
	return l
}

// run does the leader term's background work and then releases everything that depends on the leader term.
func (l *Leader) run(previous *Leader) {
	defer close(l.isStopped)
	var previousStopped <-chan struct{}
	if previous != nil {
		previousStopped = previous.isStopped
	}
	context.AfterFunc(l.Context(), l.committer.end)
	l.runSweeper()
	if last := l.shard.election.Load(); !last.hasRemoteLeader {
		l.shard.election.CompareAndSwap(last, &election{since: time.Now()})
	}
	l.shard.stateChanged.broadcast()
	for id := range l.slots {
		l.slots[id].watches.Load().notifyAll()
	}
	for id := range l.slots {
		l.slots[id].mutex.Lock()
		l.slots[id].waitForMultiEntryWrite()
		l.slots[id].lastWrite = nil
		l.slots[id].mutex.Unlock()
	}
	if previousStopped != nil {
		<-previousStopped
	}
	l.shard.leader.CompareAndSwap(l, nil)
}

func (l *Leader) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// Context ends with the leader term.
func (l *Leader) Context() context.Context { return l.leaderTerm.Context() }

// GetTerm returns the Raft term of the leader term.
func (l *Leader) GetTerm() uint64 { return l.leaderTerm.GetTerm() }

// Propose appends an entry built on AppendOwnershipHeader; see replica.LeaderTerm.Propose.
func (l *Leader) Propose(entry []byte, done func(replica.Outcome, any)) {
	l.leaderTerm.Propose(entry, done)
}

// ProposeAndWait appends an entry built on AppendOwnershipHeader and returns the result of applying it.
func (l *Leader) ProposeAndWait(ctx context.Context, entry []byte) (any, error) {
	return l.leaderTerm.ProposeAndWait(ctx, entry)
}

// ConfirmAndWait returns once a quorum has confirmed the leader term.
func (l *Leader) ConfirmAndWait(ctx context.Context) error { return l.leaderTerm.ConfirmAndWait(ctx) }

// ProposeMarker makes every replica call Config.OnMarker at the same log index, and returns it.
func (l *Leader) ProposeMarker(ctx context.Context, payload []byte) (uint64, error) {
	index, err := l.leaderTerm.ProposeAndWait(ctx, append(appendEntryHeader(nil, kindMarker), payload...))
	if err != nil {
		return 0, err
	}
	return index.(uint64), nil
}

// CommitStats returns the leader term's cumulative batch counters.
func (l *Leader) CommitStats() CommitStats { return l.committer.getStats() }
