package shard

import (
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// writeQueue lists, by slot and oldest first, the requests that have waited for a multi-entry write. No multi-entry
// write starts before an earlier one of those that shares a lock with it, so none of them starves.
// Each is represented by a multiEntryWrite that never starts, and is done when its request has run.
type writeQueue struct {
	// mutex is taken after that of a slot.
	mutex   sync.Mutex
	waiters map[slot.ID][]*multiEntryWrite
}

func (q *writeQueue) addWaiter(id slot.ID, waiter *multiEntryWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters == nil {
		q.waiters = map[slot.ID][]*multiEntryWrite{}
	}
	q.waiters[id] = append(q.waiters[id], waiter)
}

func (q *writeQueue) removeWaiter(id slot.ID, waiter *multiEntryWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiters[id] = slices.DeleteFunc(q.waiters[id], func(other *multiEntryWrite) bool { return other == waiter })
	close(waiter.done)
}

// findPredecessor returns the last waiter before own, which may be nil, that shares a lock with write.
func (q *writeQueue) findPredecessor(id slot.ID, own, write *multiEntryWrite) (predecessor *multiEntryWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, waiter := range q.waiters[id] {
		if waiter == own {
			break
		} else if waiter.lockSet.Overlaps(&write.lockSet) {
			predecessor = waiter
		}
	}
	return predecessor
}
