package shard

import (
	"runtime"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// multiEntryWrite is a command that writes a large value in several entries. It releases its slot's lock
// between them, and takes effect with the last. Until then, other commands may read its keys but
// not change them. A slot has one multi-entry write at a time.
type multiEntryWrite struct {
	// lockedKeys is nil if the multi-entry write locks all keys of the slot.
	lockedKeys map[string]struct{}
	// lastPart is the commit future of the newest entry. Only the building command uses it.
	lastPart CommitFuture
	done     chan struct{}
}

func newMultiEntryWrite(keys [][]byte) *multiEntryWrite {
	b := &multiEntryWrite{done: make(chan struct{})}
	if keys != nil {
		b.lockedKeys = make(map[string]struct{}, len(keys))
		for _, key := range keys {
			b.lockedKeys[string(key)] = struct{}{}
		}
	}
	return b
}

// conflictsWithMultiEntryWrite reports whether the effects of c must wait for the multi-entry write of another command.
func (x *execution) conflictsWithMultiEntryWrite(c *command.Context) bool {
	b := x.state.multiEntryWrite.Load()
	if b == nil || b == x.multiEntryWrite {
		return false
	}
	return b.lockedKeys == nil || c.IsSlotFlushed || slices.ContainsFunc(c.ModifiedKeys, func(key []byte) bool {
		_, isLocked := b.lockedKeys[string(key)]
		return isLocked
	})
}

// waitForMultiEntryWrite returns once the slot has no multi-entry write. The caller holds the slot's lock, which is
// released meanwhile.
func (state *slotState) waitForMultiEntryWrite() {
	for b := state.multiEntryWrite.Load(); b != nil; b = state.multiEntryWrite.Load() {
		state.mutex.Unlock()
		<-b.done
		state.mutex.Lock()
	}
}

// CommitPart implements command.Host. It waits for the previous part, so a multi-entry write has at most two parts
// in flight and other commands commit between them.
func (x *execution) CommitPart(c *command.Context, listKeys func() [][]byte) error {
	if x.multiEntryWrite == nil {
		if err := x.startMultiEntryWrite(listKeys); err != nil {
			return err
		}
	}
	state, id, previousPart := x.state, x.txn.GetSlot(), x.multiEntryWrite.lastPart
	if len(x.txn.GetEffects()) > 0 {
		x.multiEntryWrite.lastPart = x.submitEffects(c)
		// The part may hold expirations, which other commands observe from now on.
		state.watches.Load().notifyModified(c)
	}
	x.txn.End()
	state.mutex.Unlock()
	if part := x.multiEntryWrite.lastPart; part != previousPart {
		part.Submit()
	}
	outcome := previousPart.Wait()
	// A waiter that Unlock has woken must get the lock first.
	runtime.Gosched()
	state.mutex.Lock()
	x.leader.overlay.Begin(&x.txn, id)
	if outcome != Confirmed || x.leader.hasEnded() {
		return errHeld
	}
	return nil
}

func (x *execution) startMultiEntryWrite(listKeys func() [][]byte) error {
	if x.state.multiEntryWrite.Load() != nil {
		x.isMultiEntryWriteRefused = true
		return errHeld
	}
	// The store precedes the check: a hold either sees the multi-entry write or is seen by it.
	b := newMultiEntryWrite(listKeys())
	x.state.multiEntryWrite.Store(b)
	x.multiEntryWrite = b
	if x.state.gate.Load() != gateOpen {
		return errHeld
	}
	return nil
}

func (x *execution) endMultiEntryWrite() {
	// An interrupted multi-entry write leaves a cleanup record.
	x.state.sweepAtMillis.Store(0)
	x.state.multiEntryWrite.Store(nil)
	close(x.multiEntryWrite.done)
	x.multiEntryWrite = nil
}
