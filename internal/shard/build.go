package shard

import (
	"runtime"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// build is a command that writes a large value in several entries. It releases its slot's lock
// between them, and takes effect with the last. Until then, other commands may read its keys but
// not change them. A slot has one build at a time.
type build struct {
	// lockedKeys is nil if the build locks all keys of the slot.
	lockedKeys map[string]struct{}
	// lastPart is the ticket of the newest entry. Only the building command uses it.
	lastPart Ticket
	done     chan struct{}
}

func newBuild(keys [][]byte) *build {
	b := &build{done: make(chan struct{})}
	if keys != nil {
		b.lockedKeys = make(map[string]struct{}, len(keys))
		for _, key := range keys {
			b.lockedKeys[string(key)] = struct{}{}
		}
	}
	return b
}

// conflictsWithBuild reports whether the effects of c must wait for the build of another command.
func (x *execution) conflictsWithBuild(c *command.Context) bool {
	b := x.state.build.Load()
	if b == nil || b == x.build {
		return false
	}
	return b.lockedKeys == nil || c.IsSlotFlushed || slices.ContainsFunc(c.ModifiedKeys, func(key []byte) bool {
		_, isLocked := b.lockedKeys[string(key)]
		return isLocked
	})
}

// waitForBuild returns once the slot has no build. The caller holds the slot's lock, which is
// released meanwhile.
func (state *slotState) waitForBuild() {
	for b := state.build.Load(); b != nil; b = state.build.Load() {
		state.mutex.Unlock()
		<-b.done
		state.mutex.Lock()
	}
}

// Spill implements command.Host. It waits for the previous part, so a build has at most two parts
// in flight and other commands commit between them.
func (x *execution) Spill(c *command.Context, listKeys func() [][]byte) error {
	if x.build == nil {
		if err := x.startBuild(listKeys); err != nil {
			return err
		}
	}
	state, id, previousPart := x.state, x.txn.GetSlot(), x.build.lastPart
	if len(x.txn.GetEffects()) > 0 {
		x.build.lastPart = x.submitEffects(c)
		// The part may hold expirations, which other commands observe from now on.
		state.watches.Load().notifyModified(c)
	}
	x.txn.End()
	state.mutex.Unlock()
	if part := x.build.lastPart; part != previousPart {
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

func (x *execution) startBuild(listKeys func() [][]byte) error {
	if x.state.build.Load() != nil {
		x.isBuildRefused = true
		return errHeld
	}
	// The store precedes the check: a hold either sees the build or is seen by it.
	b := newBuild(listKeys())
	x.state.build.Store(b)
	x.build = b
	if x.state.gate.Load() != gateOpen {
		return errHeld
	}
	return nil
}

func (x *execution) endBuild() {
	// An interrupted build leaves a cleanup record.
	x.state.sweepAtMillis.Store(0)
	x.state.build.Store(nil)
	close(x.build.done)
	x.build = nil
}
