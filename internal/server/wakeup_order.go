package server

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// If one request fills several keys, Valkey serves their blocked pops key by key, in the order of the pushes.
// The destination of a woken BLMOVE follows those keys.

// maxStaleWakeupRestarts bounds how often a waiter restarts for keys that are empty again. Each restart visits all its keys.
const maxStaleWakeupRestarts = 128

// wakeup is a change of a key that the head of its queue has yet to handle. Lower ranks go first.
type wakeup struct {
	key  queueKey
	rank uint64
}

// rankedWaiter lists a ready waiter that has a wakeup under one of its tags.
type rankedWaiter struct {
	slot   slot.ID
	tag    keyspace.Tag
	rank   uint64
	waiter *keyWaiter
}

func isRankedBefore(first, second rankedWaiter) bool {
	return cmp.Or(cmp.Compare(first.slot, second.slot), cmp.Compare(first.tag, second.tag), cmp.Compare(first.rank, second.rank)) < 0
}

// getRank returns 0 for a waiter without a wakeup.
func (w *keyWaiter) getRank() uint64 {
	if len(w.wakeups) == 0 {
		return 0
	}
	return w.wakeups[0].rank
}

func (q *waiterQueues) addWakeupLocked(w *keyWaiter, added wakeup) {
	if w.wakeupKeys[added.key.key] {
		return
	} else if w.wakeupKeys == nil {
		w.wakeupKeys = map[string]bool{}
	}
	index, _ := slices.BinarySearchFunc(w.wakeups, added.rank, func(other wakeup, rank uint64) int { return cmp.Compare(other.rank, rank) })
	w.wakeups, w.wakeupKeys[added.key.key] = slices.Insert(w.wakeups, index, added), true
	if index == 0 {
		q.restartYieldsLocked(w)
	}
}

// restartYieldsLocked follows a change of the rank of waiter. It ends the yields of waiter and to waiter,
// because yields that began under different orders could form a cycle.
func (q *waiterQueues) restartYieldsLocked(waiter *keyWaiter) {
	q.updateRankIndexLocked(waiter)
	ready := q.readyBySlot[waiter.operation.route.slot]
	for _, awaited := range [...]*keyWaiter{waiter, waiter.predecessor} {
		if hasRun := ready[awaited]; hasRun != nil {
			close(hasRun)
			ready[awaited] = make(chan struct{})
		}
	}
}

// updateRankIndexLocked follows a change of the rank or the readiness of waiter.
func (q *waiterQueues) updateRankIndexLocked(waiter *keyWaiter) {
	var rank uint64
	if waiter.isReady.Load() {
		rank = waiter.getRank()
	}
	if rank == waiter.indexedRank {
		return
	} else if q.rankIndex == nil {
		q.rankIndex = btree.NewBTreeGOptions(isRankedBefore, btree.Options{NoLocks: true})
	}
	id := waiter.operation.route.slot
	for _, tag := range waiter.tags {
		if q.rankIndex.Delete(rankedWaiter{id, tag, waiter.indexedRank, waiter}); rank != 0 {
			q.rankIndex.Set(rankedWaiter{id, tag, rank, waiter})
		}
	}
	waiter.indexedRank = rank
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

// dropStaleWakeup removes the first wakeup of waiter if its key has no element, and also the next ones while over
// maxStaleWakeupRestarts are left. The caller holds the lock of the waiter's first tag.
func (q *waiterQueues) dropStaleWakeup(waiter *keyWaiter, transaction *keyspace.Transaction) (isDropped bool) {
	for {
		first, wakeupCount := q.getFirstWakeup(waiter)
		if wakeupCount == 0 || isDropped && wakeupCount <= maxStaleWakeupRestarts ||
			transaction.LookupWithoutPayload([]byte(first.key.key)).Type == first.key.valueType {
			return isDropped
		}
		q.removeFirstWakeup(waiter, first)
		isDropped = true
	}
}

func (q *waiterQueues) getFirstWakeup(waiter *keyWaiter) (first wakeup, wakeupCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(waiter.wakeups) > 0 {
		first = waiter.wakeups[0]
	}
	return first, len(waiter.wakeups)
}

// removeFirstWakeup does nothing if an earlier wakeup has been passed to waiter since getFirstWakeup.
func (q *waiterQueues) removeFirstWakeup(waiter *keyWaiter, first wakeup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiter.wakeups[0] == first {
		waiter.wakeups = waiter.wakeups[1:]
		delete(waiter.wakeupKeys, first.key.key)
		q.restartYieldsLocked(waiter)
	}
}

// findEarlierWakeupLocked returns the ready waiter on the tag of op with the highest rank below rank, or nil.
func (q *waiterQueues) findEarlierWakeupLocked(op *operation, rank uint64) (earlier *keyWaiter) {
	if q.rankIndex == nil {
		return nil
	}
	limit := rankedWaiter{slot: op.route.slot, tag: keyspace.ComputeTag(op.key), rank: rank - 1}
	q.rankIndex.Descend(limit, func(found rankedWaiter) bool {
		if found.slot == limit.slot && found.tag == limit.tag {
			earlier = found.waiter
		}
		return false
	})
	return earlier
}

// markWaiterStalled limits the yields among the waiters of the slot of the connection's blocked command, if it has one.
// It precedes a wait that need not delay the other keys of the tag, such as that for memory or for a multi-entry write.
func (c *client) markWaiterStalled() {
	if w := c.getWaiter(); w != nil && !w.isStalled {
		w.isStalled = true
		c.server.waiters.slotStalledCounts[w.operation.route.slot].Add(1)
	}
}

func (w *keyWaiter) clearStall() {
	if w.isStalled {
		w.isStalled = false
		w.client.server.waiters.slotStalledCounts[w.operation.route.slot].Add(-1)
	}
}
