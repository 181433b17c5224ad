package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// minScheduledVisitDuration exempts commands that only read a counter of each slot.
const minScheduledVisitDuration = 20 * time.Microsecond

var errNestedShardCommand = errors.New("ERR a command that covers all slots cannot run in a transaction or script that uses keys")

// GetOwnedSlots implements command.Host. A command on a slot range has no moved slot to report, so it gets none.
func (x *execution) GetOwnedSlots() slot.Set {
	if x.getSlotRange() != nil {
		return slot.Set{}
	}
	return x.leader.shard.GetOwnedSlots()
}

// ResolveOwnership implements command.Host.
func (x *execution) ResolveOwnership(slots slot.Set) (unresolved slot.Set) {
	if x.request != nil {
		return unresolved // VisitSlots fails.
	}
	if x.getSlotRange() != nil {
		return unresolved // VisitSlots omits no slot of a range.
	}
	s := x.leader.shard
	if slots.Overlaps(s.GetImportingSlots()) {
		x.prepareNetworkWait()
	} else if s.GetOwnedSlots().ContainsAll(slots) {
		return unresolved
	}
	return s.ownership.ResolveOwnership(slots)
}

// prepareNetworkWait lets other requests run while a request without a slot waits for a peer.
func (x *execution) prepareNetworkWait() {
	x.shardRequest.announceWait()
}

// VisitSlots implements command.Host. A visit starts without the lock of any tag.
func (x *execution) VisitSlots(c *command.Context, first slot.ID, visit func(slot.ID) error, accept func(slot.ID) bool) error {
	if x.request != nil {
		return errNestedShardCommand
	}
	s := x.leader.shard
	r := &Request{Slot: first, runsDuringRestore: true, Turn: x.shardRequest.Turn}
	slots := x.getSlotRange()
	if slots != nil {
		r.Slot, r.Attempt = max(first, slots.First), x.shardRequest.Attempt
	}
	var lastDuration time.Duration
	r.Run = func(*command.Context) error {
		// Each visit counts its steps from 0, so many short ones would never end a slice.
		if lastDuration > minScheduledVisitDuration {
			x.Yield()
		}
		start := time.Now()
		err := visit(r.Slot)
		lastDuration = time.Since(start)
		return err
	}
	var result Result
	tryVisit := func() bool {
		result = x.runOnSlot(c, r)
		if result.Status == statusHeld {
			r.announceWait()
		}
		return result.Status != statusHeld || x.leader.hasEnded()
	}
	for ; ; r.Slot++ {
		var isFound bool
		if slots != nil {
			isFound = r.Slot <= slots.Last
		} else {
			r.Slot, isFound = s.slots.Load().owned.FindNext(r.Slot)
		}
		if !isFound {
			return nil
		}
		if !tryVisit() {
			s.stateChanged.waitUntil(time.Now().Add(MaxHold), tryVisit)
		}
		if slots != nil && result.Status != Executed {
			return x.endSlotRange(r.Slot, result.Status)
		}
		if result.Status == statusHeld {
			interruption := outcome.NewUnknown(outcome.Interrupted).WithDetailf("the command was interrupted at slot %d", r.Slot)
			return fmt.Errorf("%w: %w", interruption, errHeld)
		}
		x.hasVisitedWithEffects = x.hasVisitedWithEffects || result.CommitFuture.hasEffects
		if result.Err != nil || result.Status == Executed && !accept(r.Slot) {
			return result.Err
		}
	}
}
