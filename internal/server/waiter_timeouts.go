package server

import (
	"errors"
	"slices"
)

// A waiter that times out while the earlier waiters of its queue are being served may still be due an element.
// It stays blocked until it heads the queue or the key is empty. If it yielded to the head instead, each
// departure of a head would wake all such waiters.

// errTimeoutDeferred discards the run of a waiter that stays blocked beyond its timeout.
var errTimeoutDeferred = errors.New("the timeout is deferred until the earlier blocked clients have been served")

// deferTimeout reports whether waiter, which has timed out, follows a ready head. If so, it is woken again later.
func (q *waiterQueues) deferTimeout(waiter *keyWaiter) (isDeferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiter.isReady.Load() && !waiter.isReadyOnlyToTimeOut {
		return false
	}
	for range waiter.keys {
		key := waiter.keys[waiter.nextDeferralIndex]
		waiter.nextDeferralIndex = (waiter.nextDeferralIndex + 1) % len(waiter.keys)
		if head := q.byKey[key][0]; head == waiter || !head.isReady.Load() {
			continue
		}
		if q.deferredTimeouts == nil {
			q.deferredTimeouts = map[queueKey]map[*keyWaiter]struct{}{}
		}
		if q.deferredTimeouts[key] == nil {
			q.deferredTimeouts[key] = map[*keyWaiter]struct{}{}
		}
		q.deferredTimeouts[key][waiter] = struct{}{}
		q.finishRunLocked(waiter)
		return true
	}
	return false
}

// hasDeferredTimeout reports whether deferTimeout has listed a waiter under one of keys.
func (q *waiterQueues) hasDeferredTimeout(keys []queueKey) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(keys, func(key queueKey) bool { return q.deferredTimeouts[key] != nil })
}

// resumeTimeoutsLocked wakes the waiters that deferTimeout has listed under key. They become ready, because each
// push that overtook them would defer them all again.
func (q *waiterQueues) resumeTimeoutsLocked(key queueKey) {
	for waiter := range q.deferredTimeouts[key] {
		if !waiter.isReady.Load() {
			q.markReadyLocked(waiter)
			waiter.isReadyOnlyToTimeOut = true
			waiter.client.socket.Wake()
		}
	}
	delete(q.deferredTimeouts, key)
}
