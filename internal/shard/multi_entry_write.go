package shard

import (
	"runtime"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// multiEntryWrite is a command that writes a large value in several entries. It releases its locks between
// them, and takes effect with the last. Until then, other commands may read its keys but not change
// them. A tag has one multi-entry write at a time.
type multiEntryWrite struct {
	lockSet keyspace.LockSet
	// lockedKeys is nil if the multi-entry write locks all keys of lockSet.
	lockedKeys map[string]struct{}
	// lastPart is the commit future of the newest entry. Only the building command uses it.
	lastPart CommitFuture
	// isSpilled is set for a spilledCommit, which never releases its locks.
	isSpilled bool
	done      chan struct{}
	// next is the next older multi-entry write of the slot.
	next *multiEntryWrite
}

func newMultiEntryWrite(lockSet keyspace.LockSet, keys [][]byte) *multiEntryWrite {
	lockSet.Tags = slices.Clone(lockSet.Tags)
	b := &multiEntryWrite{lockSet: lockSet, done: make(chan struct{})}
	if keys != nil {
		b.lockedKeys = make(map[string]struct{}, len(keys))
		for _, key := range keys {
			b.lockedKeys[string(key)] = struct{}{}
		}
	}
	return b
}

func (b *multiEntryWrite) isKeyLocked(key []byte) bool {
	if b.lockedKeys == nil {
		return b.lockSet.Covers(keyspace.ComputeTag(key))
	}
	return b.isKeyListed(key)
}

func (b *multiEntryWrite) isKeyListed(key []byte) bool {
	_, isListed := b.lockedKeys[string(key)]
	return isListed
}

// findMultiEntryWrite returns a multi-entry write of the slot that isMatch accepts, or nil. The caller holds state.mutex.
func (state *slotState) findMultiEntryWrite(isMatch func(*multiEntryWrite) bool) *multiEntryWrite {
	return state.multiEntryWrites.Load().findMatch(isMatch)
}

// findMatch returns the newest of b and the older multi-entry writes that isMatch accepts, or nil.
func (b *multiEntryWrite) findMatch(isMatch func(*multiEntryWrite) bool) *multiEntryWrite {
	for b != nil && !isMatch(b) {
		b = b.next
	}
	return b
}

// findConflictingMultiEntryWrite returns the multi-entry write of another command that the effects of c must wait for.
func (x *execution) findConflictingMultiEntryWrite(c *command.Context) *multiEntryWrite {
	return x.locks.state.findMultiEntryWrite(func(b *multiEntryWrite) bool {
		return b != x.multiEntryWrite && (c.IsSlotFlushed || x.request.AccessesWholeSlot || c.IsCleanup && b.lockSet.Overlaps(&x.lockSet) ||
			slices.ContainsFunc(c.ModifiedKeys, b.isKeyLocked) || slices.ContainsFunc(c.RewrittenKeys, b.isKeyLocked))
	})
}

// waitForBlocker is called without a lock.
func (x *execution) waitForBlocker() {
	r := x.request
	if x.waiter == nil {
		x.waiter = newMultiEntryWrite(x.lockSet, nil)
		x.leader.writeQueue.addWaiter(r.Slot, x.waiter)
	}
	if r.announceWait(); r.BeforeKeyWait != nil {
		r.BeforeKeyWait()
	}
	start := time.Now()
	<-x.blocker.done
	x.blocker, r.Waits.Lock = nil, r.Waits.Lock+time.Since(start)
}

// CommitPart implements command.Host. It waits for the previous part, so a multi-entry write has at most two parts
// in flight and other commands commit between them.
func (x *execution) CommitPart(c *command.Context, listKeys func() [][]byte) error {
	if !c.IsDiskFull && x.leader.shard.IsDiskFull() {
		x.txn.Abort() // The next run is refused, or deletes in place.
	}
	if x.multiEntryWrite == nil {
		if err := x.startMultiEntryWrite(newMultiEntryWrite(x.lockSet, listKeys())); err != nil {
			return err
		}
	}
	state, previousPart := x.locks.state, x.multiEntryWrite.lastPart
	if c.HasEffects() {
		// The part may hold expirations, which other commands observe from now on.
		future, status := x.commit(c, nil)
		if status != Executed {
			x.txn.Abort()
		}
		x.multiEntryWrite.lastPart = future
	}
	x.txn.End()
	x.locks.unlock()
	if part := x.multiEntryWrite.lastPart; part != previousPart {
		part.Submit()
	}
	outcome := x.waitForPart(previousPart)
	// A waiter that unlock has woken must get the lock first.
	runtime.Gosched()
	x.locks.lock(state, &x.lockSet, x.needsExclusiveLocks, x.request)
	x.leader.overlay.Begin(&x.txn, x.request.Slot)
	if outcome != Confirmed || x.leader.hasEnded() {
		return errHeld
	}
	c.PartDelayMillis = max(c.PartDelayMillis, x.leader.shard.readExpiryMillis()-c.NowMillis)
	return nil
}

func (x *execution) startMultiEntryWrite(b *multiEntryWrite) error {
	state := x.locks.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	x.blocker = state.findMultiEntryWrite(func(other *multiEntryWrite) bool { return other.lockSet.Overlaps(&b.lockSet) })
	if x.blocker == nil {
		x.blocker = x.leader.writeQueue.findPredecessor(x.request.Slot, x.waiter, b)
	}
	// A hold sets the gate before it takes the mutex, so it either sees the multi-entry write or is seen by it.
	if x.blocker != nil || state.gate.Load() != gateOpen || x.txn.IsAborted() {
		return errHeld
	}
	b.next, x.multiEntryWrite = state.multiEntryWrites.Load(), b
	state.multiEntryWrites.Store(b)
	return nil
}

func (x *execution) endMultiEntryWrite() {
	state, b := x.locks.state, x.multiEntryWrite
	state.mutex.Lock()
	if previous := state.findMultiEntryWrite(func(other *multiEntryWrite) bool { return other.next == b }); previous != nil {
		previous.next = b.next
	} else {
		state.multiEntryWrites.Store(b.next)
	}
	state.mutex.Unlock()
	// An interrupted multi-entry write leaves a cleanup record.
	state.counters.RequestSweep(0)
	close(b.done)
	x.multiEntryWrite = nil
}
