package server

import (
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxYield bounds the wait of a command for the ready waiters of other keys, which may wait for a lock or for memory.
const maxYield = shard.MaxHold / 2

// yieldPerReadyWaiter extends the maxYield of a waiter, because the ready waiters of a tag run one at a time.
const yieldPerReadyWaiter = 250 * time.Microsecond

// errWaiterReady stops an operation that would overtake a ready waiter.
var errWaiterReady = errors.New("a blocked client of the slot must be served first")

// queueKey includes the type, so that BZPOPMIN does not keep a list from a later BLPOP.
type queueKey struct {
	key       string
	valueType keyspace.Type
	// Each consumer group of a stream has its own queue, and so has each XREAD, whose waiter is owner.
	group string
	owner *keyWaiter
}

// waiterQueues orders the clients that are blocked on each key. Only the head of
// a queue watches the shard, so a push wakes one client, the longest waiting.
//
// A head is ready from a change of its keys until it has run again. Meanwhile
// the other commands of its slot yield, so it is served directly after the push.
// See journal/blocked-client-order.md.
type waiterQueues struct {
	mutex sync.Mutex
	byKey map[queueKey][]*keyWaiter
	// queueCounts holds the number of queues in byKey for each queueKey.key.
	queueCounts map[string]int
	// readyBySlot holds, for each ready waiter, a channel that is closed when it has run or the order has changed.
	readyBySlot map[slot.ID]map[*keyWaiter]chan struct{}
	// deferredTimeouts holds the waiters that have timed out behind the ready head of each queue.
	deferredTimeouts map[queueKey]map[*keyWaiter]struct{}
	// rankIndex is nil until a ready waiter has had a wakeup.
	rankIndex *btree.BTreeG[rankedWaiter]
	// lastRank is that of the newest wakeup.
	lastRank uint64
	// The counts of ready waiters let other commands skip the mutex.
	readyCount      atomic.Int32
	slotReadyCounts [slot.Count]atomic.Int32
	// slotStalledCounts count the waiters that have isStalled set.
	slotStalledCounts [slot.Count]atomic.Int32
}

func (q *waiterQueues) join(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range waiter.keys {
		if q.byKey[key] = append(q.byKey[key], waiter); len(q.byKey[key]) == 1 {
			if q.queueCounts == nil {
				q.queueCounts = map[string]int{}
			}
			q.queueCounts[key.key]++
			q.markReadyLocked(waiter)
		}
	}
}

// hasWaiter reports whether a client is blocked on one of keys.
func (q *waiterQueues) hasWaiter(keys [][]byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(keys, func(key []byte) bool { return q.queueCounts[string(key)] > 0 })
}

// mayRetry reports whether waiter heads a queue, or follows a waiter that was redirected.
func (q *waiterQueues) mayRetry(waiter *keyWaiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return waiter.followsRefusal || slices.ContainsFunc(waiter.keys, func(key queueKey) bool { return q.byKey[key][0] == waiter })
}

// leave wakes the new heads. After a refusal it wakes all who wait on the same
// keys, whose holds would otherwise run one after another.
func (q *waiterQueues) leave(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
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
		q.markReadyLocked(queue[0])
		queue[0].client.socket.Wake()
		if waiter.isRefused && !waiter.followsRefusal {
			for _, other := range queue {
				other.followsRefusal = true
				other.client.socket.Wake()
			}
		}
	}
	// The successors are ready by now, so no command runs between them and waiter.
	q.clearReadyLocked(waiter)
	// waiter has left rankIndex, where its rank must be unique.
	q.passWakeupsLocked(waiter)
}

func (q *waiterQueues) markReady(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.markReadyLocked(waiter)
}

func (q *waiterQueues) markReadyLocked(waiter *keyWaiter) {
	waiter.isReadyOnlyToTimeOut = false
	id := waiter.operation.route.slot
	if q.readyBySlot[id] == nil {
		q.readyBySlot[id] = map[*keyWaiter]chan struct{}{}
	}
	if q.readyBySlot[id][waiter] == nil {
		q.readyBySlot[id][waiter] = make(chan struct{})
		waiter.isReady.Store(true)
		q.updateRankIndexLocked(waiter)
		q.readyCount.Add(1)
		q.slotReadyCounts[id].Add(1)
	}
}

// finishRun follows a run that has left waiter blocked. It returns the keys whose queues waiter heads.
func (q *waiterQueues) finishRun(waiter *keyWaiter) (headedKeys [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.finishRunLocked(waiter)
}

func (q *waiterQueues) finishRunLocked(waiter *keyWaiter) (headedKeys [][]byte) {
	q.clearReadyLocked(waiter)
	for index, key := range waiter.keys {
		if q.byKey[key][0] == waiter {
			headedKeys = append(headedKeys, waiter.condition.Keys[index])
			q.resumeTimeoutsLocked(key)
		}
	}
	return headedKeys
}

func (q *waiterQueues) markOverdue(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiter.isOverdue = waiter.isReady.Load()
}

func (q *waiterQueues) clearReadyLocked(waiter *keyWaiter) {
	id := waiter.operation.route.slot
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

// findPredecessor returns a ready waiter that must run before op of c, or nil.
func (q *waiterQueues) findPredecessor(c *client, op *operation) (predecessor *keyWaiter, hasRun <-chan struct{}) {
	if own := c.getWaiter(); own != nil && own.skipsYield {
		return nil, nil
	}
	if q.readyCount.Load() == 0 || !op.route.hasSlot || q.slotReadyCounts[op.route.slot].Load() == 0 {
		return nil, nil
	}
	// After the loss of the slot or of leadership, the waiters are only redirected, which needs no order.
	if op.shard != nil && !op.shard.IsServing(op.route.slot) {
		return nil, nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ready, own := q.readyBySlot[op.route.slot], c.getWaiter()
	if own == nil {
		for waiter, hasRun := range ready {
			if !waiter.isOverdue && !op.hasYieldTimedOut || waiter.hasTagOf(op.key) && !waiter.isIndependentOf(op) {
				return waiter, hasRun
			}
		}
		return nil, nil
	}
	own.predecessor = q.findWaiterPredecessorLocked(own, op)
	return own.predecessor, ready[own.predecessor]
}

// findWaiterPredecessorLocked is findPredecessor for the operation of the waiter own.
func (q *waiterQueues) findWaiterPredecessorLocked(own *keyWaiter, op *operation) *keyWaiter {
	rank := own.getRank()
	isRanked := rank != 0 && !op.hasYieldTimedOut
	if isRanked {
		if earlier := q.findEarlierWakeupLocked(op, rank); earlier != nil {
			return earlier
		}
	}
	// Beyond its yield limit, a waiter yields only to waiters that joined before it, so no cycle lasts.
	for _, key := range own.keys {
		if head := q.byKey[key][0]; head != own && head.isReady.Load() && (!isRanked || head.getRank() != 0 && head.getRank() < rank) {
			return head
		}
	}
	return nil
}

func (w *keyWaiter) hasTagOf(key []byte) bool {
	_, isFound := slices.BinarySearch(w.tags, keyspace.ComputeTag(key))
	return isFound && key != nil
}

// isIndependentOf reports whether op uses only one key, which the command of w does not name.
func (w *keyWaiter) isIndependentOf(op *operation) bool {
	// The patterns of SORT_RO read keys that it does not declare.
	if op.command == nil || op.command.Name == "sort_ro" {
		return false
	}
	keys := op.command.Keys
	_, isShared := slices.BinarySearch(w.keyChecksums, crc32.ChecksumIEEE(op.key))
	return !isShared && keys.First == 1 && keys.Last == 1 && keys.CountIndex == 0 && keys.AppendExtra == nil
}

// updateYieldLimit returns how long the operation of own may yield. own is nil for a client that is not blocked.
func (q *waiterQueues) updateYieldLimit(own *keyWaiter) time.Duration {
	if own == nil {
		return maxYield
	}
	own.peakReadyCount = max(own.peakReadyCount, q.slotReadyCounts[own.operation.route.slot].Load())
	return maxYield + time.Duration(own.peakReadyCount)*yieldPerReadyWaiter
}

// yieldToWaiters waits until op has no predecessor.
func (b *batch) yieldToWaiters(op *operation) {
	for c, q := b.client, &b.server.waiters; ; {
		predecessor, hasRun := q.findPredecessor(c, op)
		if predecessor == nil {
			return
		}
		if b.turn.Suspend(); c.getWaiter() != nil {
			// The predecessor needs a turn of the same class.
			b.turn.End()
		}
		if op.hasYieldTimedOut {
			<-hasRun
			continue
		}
		start := time.Now()
		select {
		case <-hasRun:
			op.yieldDuration += time.Since(start)
		case <-time.After(q.updateYieldLimit(c.getWaiter()) - op.yieldDuration):
			// Earlier waiters that lack only CPU time keep their rank.
			if c.getWaiter() != nil && q.slotStalledCounts[op.route.slot].Load() == 0 {
				op.yieldDuration = 0
				continue
			}
			// The request that has woken the client may have woken more meanwhile.
			if op.yieldDuration += time.Since(start); op.yieldDuration >= q.updateYieldLimit(c.getWaiter()) {
				q.markOverdue(predecessor)
				op.hasYieldTimedOut = true
				// Its yields by arrival can form a cycle with yields by rank, which must therefore time out too.
				c.markWaiterStalled()
			}
		}
	}
}
