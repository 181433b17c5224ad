package server

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// If one request fills several keys, Valkey serves their blocked pops key by key, in the order of the pushes.
// The destination of a woken BLMOVE follows those keys.

// maxOrderedWakeups bounds the searches for that order, in the ready waiters of a slot and in the keys of a waiter.
const maxOrderedWakeups = 128

// wakeup is a change of a key that the head of its queue has yet to handle. Lower ranks go first.
type wakeup struct {
	key  queueKey
	rank uint64
}

// getRank returns 0 for a waiter without a wakeup.
func (w *keyWaiter) getRank() uint64 {
	if len(w.wakeups) == 0 {
		return 0
	}
	return w.wakeups[0].rank
}

func (q *waiterQueues) addWakeupLocked(w *keyWaiter, added wakeup) {
	if len(w.wakeups) < maxOrderedWakeups && !slices.ContainsFunc(w.wakeups, func(other wakeup) bool { return other.key == added.key }) {
		w.wakeups = append(w.wakeups, added)
		slices.SortFunc(w.wakeups, func(first, second wakeup) int { return cmp.Compare(first.rank, second.rank) })
		if w.getRank() == added.rank {
			q.restartYieldsLocked(w)
		}
	}
}

// restartYieldsLocked follows a change of the rank of waiter. Yields that began under different orders could form a cycle.
func (q *waiterQueues) restartYieldsLocked(waiter *keyWaiter) {
	if ready := q.readyBySlot[waiter.operation.route.slot]; ready[waiter] != nil && len(ready) <= maxOrderedWakeups {
		for other, hasRun := range ready {
			close(hasRun)
			ready[other] = make(chan struct{})
		}
	}
}

// recordWakeup follows a change of key. It does not wake the head of the queue.
func (q *waiterQueues) recordWakeup(key []byte, valueType keyspace.Type) {
	if valueType == keyspace.TypeStream {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	changed := queueKey{key: string(key), valueType: valueType}
	if queue := q.byKey[changed]; queue != nil {
		q.lastRank++
		q.addWakeupLocked(queue[0], wakeup{changed, q.lastRank})
	}
}

// passWakeupsLocked gives the wakeups of a waiter that has left to the new heads.
func (q *waiterQueues) passWakeupsLocked(waiter *keyWaiter) {
	for _, passed := range waiter.wakeups {
		if queue := q.byKey[passed.key]; queue != nil {
			q.addWakeupLocked(queue[0], passed)
		}
	}
}

// dropStaleWakeup removes the first wakeup of waiter if its key has no element. The caller holds the lock of the waiter's first tag.
func (q *waiterQueues) dropStaleWakeup(waiter *keyWaiter, transaction *keyspace.Transaction) (isDropped bool) {
	var first wakeup
	q.mutex.Lock()
	if len(waiter.wakeups) > 0 {
		first = waiter.wakeups[0]
	}
	q.mutex.Unlock()
	if first.rank == 0 || transaction.LookupWithoutPayload([]byte(first.key.key)).Type == first.key.valueType {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiter.wakeups = slices.DeleteFunc(waiter.wakeups, func(other wakeup) bool { return other == first })
	q.restartYieldsLocked(waiter)
	return true
}

// findEarlierWakeup returns the ready waiter on the tag of key with the highest rank below rank, or nil.
func findEarlierWakeup(ready map[*keyWaiter]chan struct{}, key []byte, rank uint64) (earlier *keyWaiter) {
	var earlierRank uint64
	for waiter := range ready {
		if other := waiter.getRank(); other > earlierRank && other < rank && waiter.hasTagOf(key) {
			earlier, earlierRank = waiter, other
		}
	}
	return earlier
}
