package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/shard/messageindex"
	"github.com/slotkv/slotkv/internal/shard/watchtoken"
	"github.com/slotkv/slotkv/internal/storage"
)

// Leader is the volatile state of one leader term: uncommitted effects, slot locks, holds and watches.
// All of it is discarded when the leader term ends.
type Leader struct {
	// slots is first, so that its elements are aligned to cache lines.
	slots [storage.SlotLimit]slotState
	shard *Shard
	// LeaderTerm gets its proposals only from the sequencer, whose methods hide its own.
	*replica.LeaderTerm
	sequencer     sequencer
	ended         <-chan struct{}
	overlay       *storage.Overlay
	committer     *committer
	largeEntries  largeEntryLimiter
	expiryBacklog expiryBacklog
	// busySlotBacklogs maps each slot.ID that has a sweeper of its own to its *expiryBacklog.
	busySlotBacklogs sync.Map
	busySlotSweepers sync.WaitGroup
	writeQueue       writeQueue
	scripts          scriptCache
	tokenCommits     tokenCommits
	attempts         attemptTable
	messageIndex     messageindex.Index
	watchTokens      *watchtoken.Table

	unconfirmedExpiries unconfirmedExpiries
	// outboxReports maps a slot.ID to its OutboxReport.
	outboxReports sync.Map
	// longTransactions maps an *execution, or during the commit a *longTransaction, to its longTransaction.
	longTransactions sync.Map
	// heldSlotCount counts the slots whose gate holds writes.
	heldSlotCount atomic.Int32
	// watchNotifications are those of lost slots that may still run. Only SetSlots uses them.
	watchNotifications []watchNotification
	ending             sync.Once
	// isStopped is closed when no command of this or an earlier leader term uses the store any more.
	isStopped chan struct{}
}

func newLeader(s *Shard, leaderTerm *replica.LeaderTerm) *Leader {
	l := &Leader{shard: s, LeaderTerm: leaderTerm, ended: leaderTerm.Context().Done(), overlay: s.store.NewOverlay(), isStopped: make(chan struct{})}
	termNumber := s.leaderTermCount.Add(1)
	l.sequencer.lastTimestamp, l.sequencer.inexactIntervals = s.GetClosedPosition().Timestamp, decodeInexactIntervals(s.closed.encodedIntervals)
	l.committer = newCommitter(l, commitHooks{
		isSuperseded:     func() bool { return s.leaderTermCount.Load() != termNumber },
		isApplicable:     func(entry []byte) bool { return s.checkOwnership(DecodeEffects(entry)) == nil },
		onApplied:        func(sequence uint64) { l.overlay.Release(sequence); l.confirmExpiries(sequence) },
		onConfirmed:      s.config.OnCommit,
		readExpiryMillis: s.readExpiryMillis,
	})
	// A random ID also tells apart the leaders that a forced recovery gives the same term.
	l.watchTokens = watchtoken.NewTable(rand.Uint64(), watchtoken.DefaultCapacity)
	l.largeEntries = largeEntryLimiter{l.committer, semaphore.NewWeighted(maxLargeEntryBytes)}
	return l
}

// run does the leader term's background work, and then waits until none of its commands runs.
func (l *Leader) run(previousStopped <-chan struct{}) {
	defer close(l.isStopped)
	// The sweeper may be waiting for a lock, so the end of the leader term must not wait for it.
	context.AfterFunc(l.Context(), l.end)
	var resultExpiry sync.WaitGroup
	if l.loadAttemptTable(nil) != nil {
		resultExpiry.Go(l.runResultExpiry)
	}
	l.runSweeper()
	l.end()
	resultExpiry.Wait()
	for id := range l.slots {
		l.slots[id].waitForTransactions()
	}
	if previousStopped != nil {
		<-previousStopped
	}
	l.shard.leader.CompareAndSwap(l, nil)
}

// end fails the open batch, aborts the commands and notifies the watches of a leader term that has ended.
// It returns only once that is done, and precedes each command and each applied entry of a later one.
func (l *Leader) end() {
	l.ending.Do(func() {
		l.committer.end()
		for id := range slot.ID(slot.Count) {
			l.overlay.Invalidate(id)
			l.slots[id].watches.Load().notifyAll()
			l.messageIndex.CloseSlot(id)
		}
		if last := l.shard.election.Load(); !last.hasRemoteLeader {
			l.shard.election.CompareAndSwap(last, &election{isIsolated: last.isIsolated, since: time.Now()})
		}
		l.shard.stateChanged.broadcast()
	})
}

func (l *Leader) hasEnded() bool {
	select {
	case <-l.ended:
		return true
	default:
		return false
	}
}

// ProposeMarker makes every replica call Config.OnMarker at the same log index, and returns it.
func (l *Leader) ProposeMarker(ctx context.Context, payload []byte) (uint64, error) {
	index, err := l.ProposeAndWait(ctx, append(appendEntryHeader(nil, kindMarker), payload...))
	if err != nil {
		return 0, err
	}
	return index.(uint64), nil
}

// IsBacklogged reports whether further writes would only wait behind uncommitted ones, or exceed what a needed follower applies.
func (l *Leader) IsBacklogged() bool { return l.committer.isBacklogged() || l.IsThrottled() }

// CommitStats returns the leader term's cumulative batch counters.
func (l *Leader) CommitStats() CommitStats { return l.committer.getStats() }
