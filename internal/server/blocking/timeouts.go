package blocking

import "slices"

// A waiter that times out while the earlier waiters of its queue are being served may still be due an element.
// It stays blocked until it heads the queue or the key is empty. If it yielded to the head instead, each
// departure of a head would wake all such waiters.

// DeferTimeout reports whether waiter, which has timed out, follows a ready head. If so, it is woken again later.
func (q *Queues) DeferTimeout(waiter *Waiter) (isDeferred bool) {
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
		if q.deferredTimeouts[key] == nil {
			q.deferredTimeouts[key] = map[*Waiter]struct{}{}
		}
		q.deferredTimeouts[key][waiter] = struct{}{}
		q.finishRunLocked(waiter)
		return true
	}
	return false
}

// HasDeferredTimeout reports whether DeferTimeout has listed a waiter under one of the keys of waiter.
func (q *Queues) HasDeferredTimeout(waiter *Waiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(waiter.keys, func(key queueKey) bool { return q.deferredTimeouts[key] != nil })
}

// resumeTimeoutsLocked wakes the waiters that DeferTimeout has listed under key. They become ready, because each
// push that overtook them would defer them all again.
func (q *Queues) resumeTimeoutsLocked(key queueKey) {
	for waiter := range q.deferredTimeouts[key] {
		if !waiter.isReady.Load() {
			q.markReadyLocked(waiter)
			waiter.isReadyOnlyToTimeOut = true
			waiter.wake()
		}
	}
	delete(q.deferredTimeouts, key)
}
