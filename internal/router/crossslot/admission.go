package crossslot

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// maxPreparingCount transactions of a router may hold or await the lock of one hash tag. More would only lengthen the node's queue.
// The others wait in the router, where they occupy no worker of a node, need no fence when they give up, and can form a group.
const maxPreparingCount = 1

// tagQueue exists while a transaction of the router writes its tag.
type tagQueue struct {
	permits          *semaphore.Weighted
	transactionCount int
	// waiters holds each *admission that waits for a permit and may join a group, oldest first.
	waiters list.List
}

// admissionTable holds the queues of a router. The zero value is empty.
type admissionTable struct {
	mutex  sync.Mutex
	queues map[keyspace.Tag]*tagQueue
}

// admission is the entry of one transaction in the queues of its parts.
type admission struct {
	table       *admissionTable
	transaction *transaction
	// parts are those that write, in the order of their tags, which is that of acquisition.
	parts  []*part
	queues map[*part]*tagQueue
	// acquired holds the queues of which the transaction has a permit.
	acquired []*tagQueue
	// The transaction that adds this one to its group sets group and calls endWait, while this one is in tagQueue.waiters.
	group   *group
	endWait func()
}

// enterQueues also sets entering.isContended.
func (t *admissionTable) enterQueues(entering *transaction) *admission {
	a := &admission{table: t, transaction: entering, queues: map[*part]*tagQueue{}}
	a.parts = slices.DeleteFunc(slices.Clone(entering.parts), func(listed *part) bool { return !listed.isWrite })
	slices.SortFunc(a.parts, func(x, y *part) int { return cmp.Compare(x.tag, y.tag) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues = map[keyspace.Tag]*tagQueue{}
	}
	for _, written := range a.parts {
		queue := t.queues[written.tag]
		if queue == nil {
			queue = &tagQueue{permits: semaphore.NewWeighted(maxPreparingCount)}
			t.queues[written.tag] = queue
		}
		queue.transactionCount++
		a.queues[written] = queue
		if queue.transactionCount > maxPreparingCount {
			entering.isContended[written] = true
		}
	}
	return a
}

// acquirePermits covers each part but decider, unless it sets a.group. It calls beforeWait, at most once, if it must wait.
func (a *admission) acquirePermits(ctx context.Context, decider *part, beforeWait func()) error {
	beforeWait, a.group = sync.OnceFunc(beforeWait), nil
	for _, written := range a.parts {
		queue := a.queues[written]
		if written == decider {
			continue
		} else if queue.permits.TryAcquire(1) {
			a.acquired = append(a.acquired, queue)
			continue
		}
		beforeWait()
		err := a.awaitPermit(ctx, queue)
		if err != nil || a.group != nil {
			return err
		}
	}
	return nil
}

func (a *admission) awaitPermit(ctx context.Context, queue *tagQueue) error {
	if a.transaction.groupSizeLimit > 1 {
		a.table.mutex.Lock()
		element := queue.waiters.PushBack(a)
		a.table.mutex.Unlock()
		defer func() {
			a.table.mutex.Lock()
			defer a.table.mutex.Unlock()
			queue.waiters.Remove(element)
		}()
	}
	err := queue.permits.Acquire(ctx, 1)
	if err == nil {
		a.acquired = append(a.acquired, queue)
	}
	return err
}

// collectGroup follows acquirePermits. It returns nil if no transaction that waits for one of those permits can join this one.
func (a *admission) collectGroup() *group {
	g := newGroup()
	if !a.transaction.canContinue() || !g.tryAddMember(a.transaction) {
		return nil
	}
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	for _, queue := range a.acquired {
		for element := queue.waiters.Front(); element != nil && !g.isFull(); element = element.Next() {
			waiter := element.Value.(*admission)
			if waiter.group == nil && waiter.transaction.canContinue() && g.tryAddMember(waiter.transaction) {
				waiter.group = g
				waiter.endWait()
			}
		}
	}
	if len(g.members) == 1 {
		return nil
	}
	return g
}

func (a *admission) releasePermits() {
	for _, queue := range a.acquired {
		queue.permits.Release(1)
	}
	a.acquired = nil
}

func (a *admission) leaveQueues() {
	a.releasePermits()
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	for written, queue := range a.queues {
		queue.transactionCount--
		if queue.transactionCount == 0 {
			delete(a.table.queues, written.tag)
		}
	}
}
