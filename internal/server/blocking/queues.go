// Package blocking orders the clients that are blocked on keys, and the requests that must not pass them. It runs no command:
// its caller does when a Waiter is woken.
package blocking

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxYield bounds the wait of a command for the ready waiters of other keys, which may wait for a lock or for memory.
const maxYield = shard.MaxHold / 2

// yieldPerReadyWaiter extends the maxYield of a waiter, because the ready waiters of a tag run one at a time.
const yieldPerReadyWaiter = 250 * time.Microsecond

// queueKey includes the type, so that BZPOPMIN does not keep a list from a later BLPOP.
type queueKey struct {
	key       string
	valueType keyspace.Type
	// Each consumer group of a stream has its own queue, and so has each XREAD, whose waiter is owner.
	group string
	owner *Waiter
}

// Queues orders the clients that are blocked on each key. Only the head of
// a queue watches the shard, so a push wakes one client, the longest waiting.
//
// A head is ready from a change of its keys until it has run again. Meanwhile
// the other commands of its slot yield, so it is served directly after the push.
// See journal/blocked-client-order.md.
type Queues struct {
	clock *hlc.Clock
	mutex sync.Mutex
	byKey map[queueKey][]*Waiter
	// queueCounts holds the number of queues in byKey for each queueKey.key.
	queueCounts map[string]int
	// linkCounts holds, for the checksum of each key, the number of waiters whose commands name it together with another key.
	linkCounts map[uint32]int
	// readyBySlot holds, for each ready waiter, a channel that is closed when it has run or the order has changed.
	readyBySlot map[slot.ID]map[*Waiter]chan struct{}
	// deferredTimeouts holds the waiters that have timed out behind the ready head of each queue.
	deferredTimeouts map[queueKey]map[*Waiter]struct{}
	// rankIndex is nil until a ready waiter has had a wakeup.
	rankIndex *btree.BTreeG[rankedWaiter]
	// lastRank is that of the newest wakeup.
	lastRank uint64
	// lastBlockedMicros is the highest of all waiters so far.
	lastBlockedMicros uint64
	// The counts of ready waiters let other commands skip the mutex.
	readyCount      atomic.Int32
	slotReadyCounts [slot.Count]atomic.Int32
	// slotStalledCounts count the waiters that have isStalled set.
	slotStalledCounts [slot.Count]atomic.Int32
}

// NewQueues returns empty queues. clock, unless it is nil, replaces the wall clock in the order of the waiters.
func NewQueues(clock *hlc.Clock) *Queues {
	return &Queues{
		clock: clock,
		byKey: map[queueKey][]*Waiter{}, queueCounts: map[string]int{}, readyBySlot: map[slot.ID]map[*Waiter]chan struct{}{},
		deferredTimeouts: map[queueKey]map[*Waiter]struct{}{}, linkCounts: map[uint32]int{},
	}
}

// HasReadyWaiter reports whether a request on slot id may have a predecessor. It takes no lock.
func (q *Queues) HasReadyWaiter(id slot.ID) bool {
	return q.readyCount.Load() != 0 && q.slotReadyCounts[id].Load() != 0
}

// HasWaiterWokenBefore reports whether a waiter of slot id is ready because of an event before limit.
func (q *Queues) HasWaiterWokenBefore(id slot.ID, limit time.Time) bool {
	if !q.HasReadyWaiter(id) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for waiter := range q.readyBySlot[id] {
		if !waiter.wokenAt.After(limit) {
			return true
		}
	}
	return false
}

// Join appends waiter to the queue of each of its keys. It is ready if it heads one. A waiter that has had to leave another node or
// leader term passes the Unix time at which it blocked as blockedMicros, and precedes those that have blocked later. Others pass 0.
func (q *Queues) Join(waiter *Waiter, blockedMicros uint64) {
	now := time.Now()
	if q.clock != nil {
		now = q.clock.CorrectTime(now)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiter.blockedMicros = cmp.Or(blockedMicros, max(uint64(now.UnixMicro()), q.lastBlockedMicros))
	q.lastBlockedMicros = max(q.lastBlockedMicros, waiter.blockedMicros)
	q.countLinksLocked(waiter, 1)
	for _, key := range waiter.keys {
		queue := q.byKey[key]
		if len(queue) == 0 {
			q.queueCounts[key.key]++
		}
		index := sort.Search(len(queue), func(index int) bool { return queue[index].blockedMicros > waiter.blockedMicros })
		q.byKey[key] = slices.Insert(queue, index, waiter)
		if index == 0 {
			q.markReadyLocked(waiter)
		}
	}
}

func (q *Queues) countLinksLocked(waiter *Waiter, delta int) {
	if len(waiter.keyChecksums) < 2 {
		return
	}
	for _, checksum := range waiter.keyChecksums {
		if q.linkCounts[checksum] += delta; q.linkCounts[checksum] == 0 {
			delete(q.linkCounts, checksum)
		}
	}
}

// isLinkedLocked reports whether the order between waiter and the waiters of other keys can change a result.
func (q *Queues) isLinkedLocked(waiter *Waiter) bool {
	return slices.ContainsFunc(waiter.keyChecksums, func(checksum uint32) bool { return q.linkCounts[checksum] > 0 })
}

// MayRetry reports whether waiter heads a queue, follows a waiter that was redirected, or is ready, as a former head can be.
func (q *Queues) MayRetry(waiter *Waiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return waiter.followsRefusal || waiter.IsReady() || slices.ContainsFunc(waiter.keys, func(key queueKey) bool { return q.byKey[key][0] == waiter })
}

// Leave wakes the new heads. After a refusal it wakes all who wait on the same
// keys, whose holds would otherwise run one after another.
func (q *Queues) Leave(waiter *Waiter, isRefused bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.countLinksLocked(waiter, -1)
	for _, key := range waiter.keys {
		if delete(q.deferredTimeouts[key], waiter); len(q.deferredTimeouts[key]) == 0 {
			delete(q.deferredTimeouts, key)
		}
		queue := q.byKey[key]
		index := slices.Index(queue, waiter)
		queue = slices.Delete(queue, index, index+1)
		if len(queue) == 0 {
			delete(q.byKey, key)
			if q.queueCounts[key.key]--; q.queueCounts[key.key] == 0 {
				delete(q.queueCounts, key.key)
			}
			continue
		}
		q.byKey[key] = queue
		if index > 0 {
			continue
		}
		if q.markReadyLocked(queue[0]); waiter.IsReady() && waiter.wokenAt.Before(queue[0].wokenAt) {
			queue[0].wokenAt = waiter.wokenAt // One push may serve both.
		}
		queue[0].wake()
		if isRefused && !waiter.followsRefusal {
			for _, other := range queue {
				other.followsRefusal = true
				other.wake()
			}
		}
	}
	// The successors are ready by now, so no command runs between them and waiter.
	q.clearReadyLocked(waiter)
	// waiter has left rankIndex, where its rank must be unique.
	q.passWakeupsLocked(waiter)
}

// MarkReady makes the other requests of its slot yield to waiter. It does not wake it.
func (q *Queues) MarkReady(waiter *Waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.markReadyLocked(waiter)
}

func (q *Queues) markReadyLocked(waiter *Waiter) {
	waiter.isReadyOnlyToTimeOut = false
	id := waiter.slot
	if q.readyBySlot[id] == nil {
		q.readyBySlot[id] = map[*Waiter]chan struct{}{}
	}
	if q.readyBySlot[id][waiter] == nil {
		q.readyBySlot[id][waiter] = make(chan struct{})
		waiter.wokenAt = time.Now()
		waiter.isReady.Store(true)
		q.updateRankIndexLocked(waiter)
		q.readyCount.Add(1)
		q.slotReadyCounts[id].Add(1)
	}
}

// FinishRun follows a run that has left waiter blocked. It returns the keys whose queues waiter heads.
func (q *Queues) FinishRun(waiter *Waiter) (headedKeys [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.finishRunLocked(waiter)
}

func (q *Queues) finishRunLocked(waiter *Waiter) (headedKeys [][]byte) {
	q.clearReadyLocked(waiter)
	for index, key := range waiter.keys {
		if q.byKey[key][0] == waiter {
			headedKeys = append(headedKeys, waiter.Condition.Keys[index])
			q.resumeTimeoutsLocked(key)
		}
	}
	return headedKeys
}

// MarkOverdue lets the requests that share no key with a ready waiter pass it.
func (q *Queues) MarkOverdue(waiter *Waiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiter.isOverdue = waiter.isReady.Load()
}

func (q *Queues) clearReadyLocked(waiter *Waiter) {
	id := waiter.slot
	if hasRun := q.readyBySlot[id][waiter]; hasRun != nil {
		delete(q.readyBySlot[id], waiter)
		waiter.isReady.Store(false)
		waiter.isOverdue, waiter.predecessor, waiter.peakReadyCount = false, nil, 0
		q.updateRankIndexLocked(waiter)
		q.readyCount.Add(-1)
		if q.slotReadyCounts[id].Add(-1) == 0 {
			delete(q.readyBySlot, id)
		}
		close(hasRun)
	}
}

// FindPredecessor returns a ready waiter that must run before request, or nil.
func (q *Queues) FindPredecessor(request *Request) (predecessor *Waiter, hasRun <-chan struct{}) {
	if own := request.Waiter; own != nil && own.SkipsYield {
		return nil, nil
	}
	if !q.HasReadyWaiter(request.Slot) {
		return nil, nil
	}
	// After the loss of the slot or of leadership, the waiters are only redirected, which needs no order.
	if request.Shard != nil && !request.Shard.IsServing(request.Slot) {
		return nil, nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ready, own := q.readyBySlot[request.Slot], request.Waiter
	if own == nil {
		for waiter, hasRun := range ready {
			if !waiter.isOverdue && !request.Yield.HasTimedOut || waiter.hasTagOf(request.Key) && !waiter.isIndependentOf(request) {
				return waiter, hasRun
			}
		}
		return nil, nil
	}
	own.predecessor = q.findWaiterPredecessorLocked(own, request)
	return own.predecessor, ready[own.predecessor]
}

// findWaiterPredecessorLocked is FindPredecessor for the operation of the waiter own.
func (q *Queues) findWaiterPredecessorLocked(own *Waiter, request *Request) *Waiter {
	rank := own.getRank()
	if rank != 0 && (!request.Yield.HasTimedOut || q.isLinkedLocked(own)) {
		if earlier := q.findEarlierWakeupLocked(request, rank); earlier != nil {
			return earlier
		}
	}
	// A waiter with a rank yields only to lower ranks, and any other to those that joined before it, so no cycle forms.
	for _, key := range own.keys {
		if head := q.byKey[key][0]; head != own && head.isReady.Load() && (rank == 0 || head.getRank() != 0 && head.getRank() < rank) {
			return head
		}
	}
	return nil
}

func (w *Waiter) hasTagOf(key []byte) bool {
	_, isFound := slices.BinarySearch(w.tags, keyspace.ComputeTag(key))
	return isFound && key != nil
}

// isIndependentOf reports whether request uses only one key, which the command of w does not name.
func (w *Waiter) isIndependentOf(request *Request) bool {
	// The patterns of SORT_RO read keys that it does not declare.
	if request.Command == nil || request.Command.Name == "sort_ro" {
		return false
	}
	keys := request.Command.Keys
	_, isShared := slices.BinarySearch(w.keyChecksums, crc32.ChecksumIEEE(request.Key))
	return !isShared && keys.First == 1 && keys.Last == 1 && keys.CountIndex == 0 && keys.AppendExtra == nil
}

// updateYieldLimit returns how long the operation of own may yield. own is nil for a client that is not blocked.
func (q *Queues) updateYieldLimit(own *Waiter) time.Duration {
	if own == nil {
		return maxYield
	}
	own.peakReadyCount = max(own.peakReadyCount, q.slotReadyCounts[own.slot].Load())
	return maxYield + time.Duration(own.peakReadyCount)*yieldPerReadyWaiter
}
