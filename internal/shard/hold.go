package shard

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

// A slot's gate says which commands may start. Each value also blocks what the lower ones block.
const (
	gateOpen int32 = iota
	gateDelayMultiEntryWrites
	gateHoldWrites
	gateHoldAll
)

// ErrMultiEntryWriteInProgress means that a command is building a large key in several entries. New multi-entry writes
// on the slots stay delayed until Release, so a later HoldWrites succeeds once this one ends.
var ErrMultiEntryWriteInProgress = errors.New("a command is building a large key in the slots")

// errLeaderTermEnded is returned when a hold cannot be established because leadership was lost.
var errLeaderTermEnded = errors.New("the replica is no longer the leader")

// HoldWrites holds script loads and every producer of effects on slots; reads continue. When it
// returns nil, all such effects are applied on this replica, and none follows until Release or the
// loss of the slots. After an error, the caller must call Release or try again.
func (l *Leader) HoldWrites(ctx context.Context, slots slot.Set) error {
	lastWrite, err := l.closeGates(slots)
	if errors.Is(err, ErrMultiEntryWriteInProgress) {
		l.setGates(slots, gateDelayMultiEntryWrites)
		l.shard.stateChanged.broadcast()
	}
	if err != nil || lastWrite.batch == nil {
		return err
	}
	if isApplied, err := lastWrite.waitUntilApplied(ctx); !isApplied {
		return cmp.Or(err, errLeaderTermEnded)
	}
	return nil
}

// HasWokenClient reports whether Config.HasWokenClient holds for one of slots.
func (l *Leader) HasWokenClient(slots slot.Set, limit time.Time) bool {
	if hasWokenClient := l.shard.config.HasWokenClient; hasWokenClient != nil {
		for id := range slots.All() {
			if hasWokenClient(id, limit) {
				return true
			}
		}
	}
	return false
}

// HoldReads extends HoldWrites to reads. A read that is still running takes effect at its start, or
// is aborted by the loss of its slot.
func (l *Leader) HoldReads(slots slot.Set) { l.setGates(slots, gateHoldAll) }

// Release ends any hold on slots.
func (l *Leader) Release(slots slot.Set) {
	l.setGates(slots, gateOpen)
	l.shard.stateChanged.broadcast()
}

func (l *Leader) setGates(slots slot.Set, gate int32) {
	for id := range slots.All() {
		l.setGate(&l.slots[id], gate)
	}
}

func (l *Leader) setGate(state *slotState, gate int32) {
	switch wasHeld, isHeld := state.gate.Swap(gate) >= gateHoldWrites, gate >= gateHoldWrites; {
	case isHeld && !wasHeld:
		l.heldSlotCount.Add(1)
	case wasHeld && !isHeld:
		l.heldSlotCount.Add(-1)
	}
}

// closeGates holds writes to slots, and returns the commit future of the newest effects on slots or on the
// scripts. It waits for no command: one that is running finds the gate closed when it commits.
func (l *Leader) closeGates(slots slot.Set) (lastWrite CommitFuture, err error) {
	for id := range slots.All() {
		l.setGate(&l.slots[id], max(l.slots[id].gate.Load(), gateHoldWrites))
	}
	drainSlot := func(state *slotState) error {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if state.multiEntryWrites.Load() != nil {
			return ErrMultiEntryWriteInProgress
		}
		if b := state.lastWrite; b != nil && (lastWrite.batch == nil || b.sequence > lastWrite.batch.sequence) {
			lastWrite = CommitFuture{batch: b, hasEffects: true}
		}
		return nil
	}
	for id := range slots.All() {
		if err := drainSlot(&l.slots[id]); err != nil {
			return CommitFuture{}, err
		}
	}
	err = drainSlot(&l.slots[storage.ScriptSlot])
	return lastWrite, err
}
