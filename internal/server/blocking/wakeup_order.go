package blocking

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
	waiter *Waiter
}

func isRankedBefore(first, second rankedWaiter) bool {
	return cmp.Or(cmp.Compare(first.slot, second.slot), cmp.Compare(first.tag, second.tag), cmp.Compare(first.rank, second.rank)) < 0
}

// getRank returns 0 for a waiter without a wakeup.
func (w *Waiter) getRank() uint64 {
	if len(w.wakeups) == 0 {
		return 0
	}
	return w.wakeups[0].rank
}

func (q *Queues) addWakeupLocked(w *Waiter, added wakeup) {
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
func (q *Queues) restartYieldsLocked(waiter *Waiter) {
	q.updateRankIndexLocked(waiter)
	ready := q.readyBySlot[waiter.slot]
	for _, awaited := range [...]*Waiter{waiter, waiter.predecessor} {
		if hasRun := ready[awaited]; hasRun != nil {
			close(hasRun)
			ready[awaited] = make(chan struct{})
		}
	}
}

// updateRankIndexLocked follows a change of the rank or the readiness of waiter.
func (q *Queues) updateRankIndexLocked(waiter *Waiter) {
	var rank uint64
	if waiter.isReady.Load() {
		rank = waiter.getRank()
	}
	if rank == waiter.indexedRank {
		return
	} else if q.rankIndex == nil {
		q.rankIndex = btree.NewBTreeGOptions(isRankedBefore, btree.Options{NoLocks: true})
	}
	id := waiter.slot
	for _, tag := range waiter.tags {
		if q.rankIndex.Delete(rankedWaiter{id, tag, waiter.indexedRank, waiter}); rank != 0 {
			q.rankIndex.Set(rankedWaiter{id, tag, rank, waiter})
		}
	}
	waiter.indexedRank = rank
}

// RecordWakeup follows a change of key. It does not wake the head of the queue.
func (q *Queues) RecordWakeup(key []byte, valueType keyspace.Type) {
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
func (q *Queues) passWakeupsLocked(waiter *Waiter) {
	for _, passed := range waiter.wakeups {
		if queue := q.byKey[passed.key]; queue != nil {
			q.addWakeupLocked(queue[0], passed)
		}
	}
}

// DropStaleWakeup removes the first wakeup of waiter if its key has no element, and also the next ones while over
// maxStaleWakeupRestarts are left. The caller holds the lock of the waiter's first tag.
func (q *Queues) DropStaleWakeup(waiter *Waiter, transaction *keyspace.Transaction) (isDropped bool) {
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

func (q *Queues) getFirstWakeup(waiter *Waiter) (first wakeup, wakeupCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(waiter.wakeups) > 0 {
		first = waiter.wakeups[0]
	}
	return first, len(waiter.wakeups)
}

// removeFirstWakeup does nothing if an earlier wakeup has been passed to waiter since getFirstWakeup.
func (q *Queues) removeFirstWakeup(waiter *Waiter, first wakeup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiter.wakeups[0] == first {
		waiter.wakeups = waiter.wakeups[1:]
		delete(waiter.wakeupKeys, first.key.key)
		q.restartYieldsLocked(waiter)
	}
}

// findEarlierWakeupLocked returns the ready waiter on the tag of request with the highest rank below rank, or nil.
func (q *Queues) findEarlierWakeupLocked(request *Request, rank uint64) (earlier *Waiter) {
	if q.rankIndex == nil {
		return nil
	}
	limit := rankedWaiter{slot: request.Slot, tag: keyspace.ComputeTag(request.Key), rank: rank - 1}
	q.rankIndex.Descend(limit, func(found rankedWaiter) bool {
		if found.slot == limit.slot && found.tag == limit.tag {
			earlier = found.waiter
		}
		return false
	})
	return earlier
}
