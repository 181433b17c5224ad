// Package shard runs one replica of a shard. Its leader executes each command under the locks of
// its hash tags, and replicates the resulting effects; every replica applies them without reading.
//
// Lock order: a slot's slotLock, its tags in ascending order, the
// mutexes of slots in ascending order or that of storage.ScriptSlot, that of the attemptTable, then the committer or a watch table.
package shard

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// MaxHold is the longest time from a request's arrival to its execution or redirect.
	MaxHold = 450 * time.Millisecond
	// unavailableAfter is the time without a leader after which requests are no longer held.
	unavailableAfter = 3 * time.Second
)

// Config configures a Shard.
type Config struct {
	ID       api.ShardID
	Store    *storage.Store
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
	// OnLeaderChange receives the leader's peer address, or "" while it is unknown, before any
	// held request is released. It must not block.
	OnLeaderChange func(peerAddress string, term uint64)
	// OnIsolation, if set, receives replica.Replica.GetFallbackAddresses after each OnLeaderChange. It must not block.
	OnIsolation func(fallbackAddresses []string)
	// HasRemotePrimary, which OnIsolation requires, reports whether a redirect names another replica that may be running.
	HasRemotePrimary func() bool
	// LocateOwner, if set, returns the peer address of the leader of a slot's shard, or "".
	LocateOwner func(slot.ID) string
	// OnMarker runs on the apply goroutine for each entry of Leader.ProposeMarker, while the store
	// is exactly at index. It also runs when a restart replays the entry.
	OnMarker func(index uint64, payload []byte)
	// OnCommit receives the time from the proposal of a batch to its resolution. It must not block.
	OnCommit func(latency time.Duration)
	// IsDiskFull makes the leader refuse writes that do not free space.
	IsDiskFull func() bool
	// HasWokenClient, if set, reports whether a blocked command on a slot has been woken before limit and has not run yet.
	HasWokenClient func(id slot.ID, limit time.Time) bool
	// GetQueueDelay, if set, is returned by the method of that name.
	GetQueueDelay func() time.Duration
	// ClientMemory, if set, bounds the memory of all running scripts and sorts.
	ClientMemory *membudget.Budget
	// ScriptTimeLimit replaces the default unless it is 0.
	ScriptTimeLimit time.Duration
	// PhysicalClock, if set, replaces the wall clock in the commit timestamps, and once it is confirmed in expiry.
	PhysicalClock *hlc.PhysicalClock
	// ConfirmClock, if set, precedes each leader term. It may block briefly while PhysicalClock is unconfirmed or being checked.
	ConfirmClock func()
	// Regulator, if set, paces the catch-up and the rebuild of another replica.
	Regulator *transfer.Regulator
}

// Shard is one replica of a shard.
type Shard struct {
	config    Config
	store     *storage.Store
	ownership OwnershipMachine
	replica   *replica.Replica
	// isOpen is closed once replica is set, which may be after the first entries have applied.
	isOpen chan struct{}

	slots  atomic.Pointer[slotRoles]
	leader atomic.Pointer[Leader]
	// refusedSlots is nil for none.
	refusedSlots atomic.Pointer[slot.Set]
	// catalog is never nil.
	catalog atomic.Pointer[appliedCatalog]
	// election is the last leadership that this replica observed.
	election atomic.Pointer[election]
	// stateChanged wakes held requests after any change of leader, ownership or hold.
	stateChanged signal
	load         loadTracker
	history      slotHistory

	// followerReadLock is shared by the reads that run on a follower, and by readFlushRecord. Close takes it for good.
	followerReadLock sync.RWMutex
	scriptUses       scriptUseTracker

	clock  hlc.Clock
	closed closedPosition

	leaderTermCount     atomic.Uint64
	unwatchedWriteCount atomic.Int64

	requestLatencies RequestLatencies
	stopFlushReports transport.Registration
}

type election struct {
	// hasRemoteLeader is true if another replica is known to lead.
	hasRemoteLeader bool
	// isIsolated is true if this replica has lost its quorum as the leader, and others may have elected one.
	isIsolated bool
	// since is when the other fields last changed, or the last leader term ended.
	since time.Time
}

// New returns a shard that does nothing until Open.
func New(config Config) *Shard {
	s := &Shard{config: config, store: config.Store, isOpen: make(chan struct{})}
	s.slots.Store(&slotRoles{})
	s.SetCatalog(nil)
	s.attachClock(config.PhysicalClock)
	s.history.lostAt = map[slot.ID]time.Time{}
	s.load.keyCounts = map[string]uint64{}
	s.election.Store(&election{since: time.Now()})
	return s
}

// Open loads the ownership state and starts the replica. It sets StateMachine, the clocks and MayApplyInline of replicaConfig.
func (s *Shard) Open(ownership OwnershipMachine, replicaConfig replica.Config) (err error) {
	s.ownership = ownership
	if err := ownership.LoadOwnership(); err != nil {
		return err
	}
	s.loadClosedPosition()
	replicaConfig.StateMachine, replicaConfig.ReadClock, replicaConfig.MayApplyInline = stateMachine{s}, s.readExpiryMillis, s.mayApplyInline
	replicaConfig.Clock, replicaConfig.Regulator = s.clock.Source, s.config.Regulator
	replicaConfig.EstimateSnapshotBytes = func() int64 { return s.store.EstimateBytes(slot.NewFullSet()) }
	if s.replica, err = replica.Open(replicaConfig); err != nil {
		return err
	}
	s.store.SetYield(s.replica.YieldToLog)
	close(s.isOpen)
	s.stopFlushReports = lastFlushMethod.Handle(s.config.Endpoint, s.reportLastFlush)
	return nil
}

// Close stops the replica and waits for its leader's work to end. The caller closes the store.
func (s *Shard) Close() error {
	s.stopFlushReports()
	err := s.replica.Close()
	s.followerReadLock.Lock()
	if leader := s.leader.Load(); leader != nil {
		<-leader.isStopped
	}
	return err
}

// ID returns the shard's ID.
func (s *Shard) ID() api.ShardID { return s.config.ID }

// IsSendingTables reports whether this replica is the sender of a migration or a rebuild.
func (s *Shard) IsSendingTables() bool { return s.config.Regulator.IsSending() }

// Store returns the shard's store.
func (s *Shard) Store() *storage.Store { return s.store }

// GetReplica returns the shard's Raft member. It waits for Open to finish.
func (s *Shard) GetReplica() *replica.Replica {
	// A blocking receive locks even a closed channel, and every write calls this.
	select {
	case <-s.isOpen:
	default:
		<-s.isOpen
	}
	return s.replica
}

// GetLeader returns this replica's current leader term as leader, or nil.
func (s *Shard) GetLeader() *Leader {
	if leader := s.leader.Load(); leader != nil && !leader.hasEnded() {
		return leader
	}
	return nil
}

// IsLeader reports whether this replica currently serves requests.
func (s *Shard) IsLeader() bool { return s.GetLeader() != nil }

// IsServing reports whether this replica leads and the shard owns slot id. It is only a hint.
func (s *Shard) IsServing(id slot.ID) bool { return s.IsLeader() && s.slots.Load().owned.Contains(id) }

// IsOpen is IsServing for a slot whose requests no cutover holds.
func (s *Shard) IsOpen(id slot.ID) bool {
	leader := s.GetLeader()
	return leader != nil && s.slots.Load().owned.Contains(id) && leader.slots[id].gate.Load() < gateHoldWrites
}

// GetOwnedSlots returns the slots that the shard owns as of this replica's applied index.
func (s *Shard) GetOwnedSlots() slot.Set { return s.slots.Load().owned }

// GetImportingSlots returns the slots that the shard imports as of this replica's applied index.
func (s *Shard) GetImportingSlots() slot.Set { return s.slots.Load().importing }

// GetChangeSignal returns a channel that is closed at the next change of leader, term, ownership or hold.
func (s *Shard) GetChangeSignal() <-chan struct{} { return s.stateChanged.subscribe() }

// AwaitLeader waits until a redirect can name a leader, and reports whether it can at deadline.
func (s *Shard) AwaitLeader(deadline time.Time) bool {
	return s.stateChanged.waitUntil(deadline, func() bool { return s.IsLeader() || s.canRedirect() })
}

// canRedirect reports whether another replica leads, or can know the leader better than this one.
func (s *Shard) canRedirect() bool {
	last := s.election.Load()
	return last.hasRemoteLeader || last.isIsolated && s.config.HasRemotePrimary()
}

// IsDiskFull reports whether the shard refuses writes that free no space.
func (s *Shard) IsDiskFull() bool { return s.config.IsDiskFull != nil && s.config.IsDiskFull() }
