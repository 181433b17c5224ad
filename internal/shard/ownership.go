package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// OwnershipMachine is the replicated state that decides which slots the shard serves. It keeps its
// records in storage.MetadataSlot. The first four methods run on the apply goroutine.
type OwnershipMachine interface {
	// LoadOwnership reads the state from the store, at Open and after a snapshot has replaced the
	// store, and calls Shard.SetSlots.
	LoadOwnership() error
	// ApplyOwnershipEntry applies the payload of a Leader.Propose entry. It may call the store's
	// Apply and ClearSlots, and Shard.SetSlots. The result goes to the proposer.
	ApplyOwnershipEntry(index uint64, timestamp hlc.Timestamp, payload []byte) any
	// ObserveEffects sees the effects of each entry of commands, after the store has applied them
	// and before the entry ends, so that what it writes to the store belongs to the same entry.
	ObserveEffects(index uint64, effects effects.Effects)
	// StartLeading announces a leader term, which lasts until its context ends. It must not block.
	StartLeading(leader *Leader)

	// GetRetainedIndex returns the highest log index that exports allow to be discarded, or
	// math.MaxUint64.
	GetRetainedIndex() uint64
	// AwaitImport holds a request that reached the leader for a slot that it imports. It returns
	// once the import has ended, the source has said that it still owns the slot, or at deadline.
	AwaitImport(id slot.ID, deadline time.Time)
	// ResolveOwnership implements the method of command.Host. It returns within MaxHold. Only a leader resolves an import.
	ResolveOwnership(slots slot.Set) (unresolved slot.Set)
	// FindExportedSlots returns at least the slots of the stored handoffs that were decided after since.
	FindExportedSlots(since time.Time) slot.Set
}

type slotRoles struct {
	owned, importing slot.Set
}

// ConfirmForeignSlot reports whether the shard certainly did not own r.Slot at some moment since the arrival of r.
func (s *Shard) ConfirmForeignSlot(r *Request) bool {
	r.announceWait()
	if s.GetLeader() == nil && s.waitForReadRound(r).Outcome == replica.ReadAllowed {
		// Only the leader can ask whether the source of an import has handed off.
		return !s.slots.Load().importing.Contains(r.Slot) && s.ownership.ResolveOwnership(slot.NewSet(r.Slot)).IsEmpty() && !s.OwnsSlot(r.Slot)
	}
	leader := s.GetLeader()
	return leader != nil && s.ownership.ResolveOwnership(slot.NewSet(r.Slot)).IsEmpty() && !s.OwnsSlot(r.Slot) &&
		leader.committer.addRead().Wait() == Confirmed
}

// SetSlots publishes the slots that the shard owns and imports. The routing view must already name
// the new owner of a lost slot, because requests held for it are redirected at once. A lost slot's
// hold and throttle end here.
func (s *Shard) SetSlots(owned, importing slot.Set) {
	if leader := s.leader.Load(); leader != nil {
		leader.waitForWatchNotifications(owned)
		leader.tokenCommits.recordTakeover(owned.Subtract(s.GetOwnedSlots()), s.readExpiryMillis())
	}
	s.history.recordLoss(s.GetOwnedSlots().Subtract(owned))
	previous := s.slots.Swap(&slotRoles{owned, importing})
	if leader, lost := s.leader.Load(), previous.owned.Subtract(owned); leader != nil && !lost.IsEmpty() {
		for id := range lost.All() {
			leader.resetSlot(id)
		}
		leader.startWatchNotification(lost)
	}
	s.stateChanged.broadcast()
}
