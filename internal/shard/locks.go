package shard

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// tagLock isolates the transactions on one hash tag. It exists while one holds or awaits it.
type tagLock struct {
	mutex sync.RWMutex
	// turn admits one long reader of the tag at a time to the cpuScheduler.
	turn sync.Mutex
	tag  keyspace.Tag
	// slotState.mutex guards next and the changes of referenceCount.
	referenceCount atomic.Int32
	next           *tagLock
}

// heldLocks is the locks of one transaction. Its zero value holds none.
type heldLocks struct {
	state                    *slotState
	tags                     []*tagLock
	isExclusive, isWholeSlot bool
	// spare saves the next lock an allocation.
	spare *tagLock
}

// lock waits for the locks of set in slot state. Unless isExclusive, readers share its tags.
func (h *heldLocks) lock(state *slotState, set *keyspace.LockSet, isExclusive bool) {
	h.state, h.isExclusive, h.isWholeSlot = state, isExclusive || set.IsWholeSlot, set.IsWholeSlot
	if h.isWholeSlot {
		state.slotLock.Lock()
		return
	}
	state.slotLock.RLock()
	for _, tag := range set.Tags {
		lock := h.referenceTag(tag)
		h.tags = append(h.tags, lock)
		if isExclusive {
			lock.mutex.Lock()
		} else {
			lock.mutex.RLock()
		}
	}
}

func (h *heldLocks) referenceTag(tag keyspace.Tag) *tagLock {
	h.state.mutex.Lock()
	defer h.state.mutex.Unlock()
	lock := h.state.tagLocks
	for lock != nil && lock.tag != tag {
		lock = lock.next
	}
	if lock == nil {
		if lock, h.spare = h.spare, nil; lock == nil {
			lock = new(tagLock)
		}
		lock.tag, lock.next, h.state.tagLocks = tag, h.state.tagLocks, lock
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
	link := &h.state.tagLocks
	for *link != lock {
		link = &(*link).next
	}
	*link, lock.next, h.spare = lock.next, nil, lock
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
