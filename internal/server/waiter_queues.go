package server

import (
	"slices"
	"sync"
)

// waiterQueues orders the clients that are blocked on each key. Only the head of
// a queue watches the shard, so a push wakes one client, the longest waiting.
type waiterQueues struct {
	mutex sync.Mutex
	byKey map[string][]*keyWaiter
}

func (q *waiterQueues) join(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byKey == nil {
		q.byKey = map[string][]*keyWaiter{}
	}
	for _, key := range waiter.keys {
		q.byKey[key] = append(q.byKey[key], waiter)
	}
}

// mayRetry reports whether waiter heads a queue, or follows a waiter that was redirected.
func (q *waiterQueues) mayRetry(waiter *keyWaiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return waiter.followsRefusal || slices.ContainsFunc(waiter.keys, func(key string) bool { return q.byKey[key][0] == waiter })
}

// leave wakes the new heads. After a refusal it wakes all who wait on the same
// keys, whose holds would otherwise run one after another.
func (q *waiterQueues) leave(waiter *keyWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range waiter.keys {
		queue := q.byKey[key]
		index := slices.Index(queue, waiter)
		queue = slices.Delete(queue, index, index+1)
		if len(queue) == 0 {
			delete(q.byKey, key)
			continue
		}
		q.byKey[key] = queue
		if index > 0 {
			continue
		}
		queue[0].connection.wake()
		if waiter.isRefused && !waiter.followsRefusal {
			for _, other := range queue {
				other.followsRefusal = true
				other.connection.wake()
			}
		}
	}
}
