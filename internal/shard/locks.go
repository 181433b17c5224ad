package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// tagLock isolates the transactions on one hash tag. It exists while one holds or awaits it.
type tagLock struct {
	mutex sync.RWMutex
	tag   keyspace.Tag
	// slotState.mutex guards children and the changes of referenceCount.
	referenceCount atomic.Int32
	children       [2]*tagLock
}

// tagLockTree is a digital search tree: the bit of a tag at each depth selects the child. Tags are
// hashes, so it stays shallow when thousands of connections write to one slot.
type tagLockTree struct{ root *tagLock }

// findLink returns the link that points to the lock of tag, or would if there were one.
func (t *tagLockTree) findLink(tag keyspace.Tag) **tagLock {
	link := &t.root
	for bits := tag; *link != nil && (*link).tag != tag; bits >>= 1 {
		link = &(*link).children[bits&1]
	}
	return link
}

// removeLock replaces lock by any leaf below it, whose tag has the same path up to there.
func (t *tagLockTree) removeLock(lock *tagLock) {
	link := t.findLink(lock.tag)
	leafLink := link
	for {
		if children := &(*leafLink).children; children[0] != nil {
			leafLink = &children[0]
		} else if children[1] != nil {
			leafLink = &children[1]
		} else {
			break
		}
	}
	leaf := *leafLink
	if *leafLink = nil; leaf != lock {
		*link, leaf.children, lock.children = leaf, lock.children, [2]*tagLock{}
	}
}

// heldLocks is the locks of one transaction. Its zero value holds none.
type heldLocks struct {
	state                    *slotState
	tags                     []*tagLock
	isExclusive, isWholeSlot bool
	// spare saves the next lock an allocation.
	spare *tagLock
}

// lock waits for the locks of set in slot state on behalf of r. Unless isExclusive, readers share its tags.
func (h *heldLocks) lock(state *slotState, set *keyspace.LockSet, isExclusive bool, r *Request) {
	h.state, h.isExclusive, h.isWholeSlot = state, isExclusive || set.IsWholeSlot, set.IsWholeSlot
	if r.acquireMutex(&state.slotLock, h.isWholeSlot, nil); h.isWholeSlot {
		return
	}
	for _, tag := range set.Tags {
		lock := h.referenceTag(tag)
		h.tags = append(h.tags, lock)
		r.acquireMutex(&lock.mutex, isExclusive, &lock.tag)
	}
}

// acquireMutex reads the clock only if it has to wait. tag is nil for the lock of a slot.
func (r *Request) acquireMutex(mutex *sync.RWMutex, isExclusive bool, tag *keyspace.Tag) {
	if isExclusive && mutex.TryLock() || !isExclusive && mutex.TryRLock() {
		return
	}
	if tag == nil {
		r.announceWait()
	} else {
		r.getTurn().SuspendForLock(uint64(*tag))
	}
	start := time.Now()
	if isExclusive {
		mutex.Lock()
	} else {
		mutex.RLock()
	}
	r.Waits.Lock += time.Since(start)
}

func (h *heldLocks) referenceTag(tag keyspace.Tag) *tagLock {
	h.state.mutex.Lock()
	defer h.state.mutex.Unlock()
	link := h.state.tagLocks.findLink(tag)
	lock := *link
	if lock == nil {
		if lock, h.spare = h.spare, nil; lock == nil {
			lock = new(tagLock)
		}
		lock.tag, *link = tag, lock
	}
	lock.referenceCount.Add(1)
	return lock
}

// isContended reports whether another transaction holds or awaits one of the tags.
func (h *heldLocks) isContended() bool {
	for _, lock := range h.tags {
		if lock.referenceCount.Load() > 1 {
			return true
		}
	}
	return false
}

// unlockTags leaves only the slot's lock held.
func (h *heldLocks) unlockTags() {
	for i, lock := range h.tags {
		if h.isExclusive {
			lock.mutex.Unlock()
		} else {
			lock.mutex.RUnlock()
		}
		h.releaseTag(lock)
		h.tags[i] = nil
	}
	h.tags = h.tags[:0]
}

func (h *heldLocks) releaseTag(lock *tagLock) {
	h.state.mutex.Lock()
	defer h.state.mutex.Unlock()
	if lock.referenceCount.Add(-1) > 0 {
		return
	}
	h.state.tagLocks.removeLock(lock)
	h.spare = lock
}

func (h *heldLocks) unlock() {
	h.unlockTags()
	if h.isWholeSlot {
		h.state.slotLock.Unlock()
	} else {
		h.state.slotLock.RUnlock()
	}
	h.state = nil
}
