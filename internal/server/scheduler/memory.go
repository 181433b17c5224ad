package scheduler

import (
	"slices"
	"sync"
	"time"
)

// MaxLeaseFactor times the lease duration bounds a lease whose request keeps the node busy.
const MaxLeaseFactor = 10

// Claim is the memory of one large request, which grows as its input arrives.
type Claim struct {
	// Wake is called when a Request that failed has been granted. It must not block.
	Wake func()

	sharedBytes, requestedBytes int
	isWaiting, hasLostLease     bool
}

// memoryQueue admits large requests in order. They share a small pool. When that is full, the oldest
// gets a lease on all memory, so it can finish, where several that each hold a part would refuse each
// other. It has no clock and is not safe for concurrent use.
type memoryQueue struct {
	freeBytes int
	// leaseDuration bounds the total time for which a lessee is idle.
	leaseDuration time.Duration
	lessee        *Claim
	leasedAt      time.Duration
	waiters       []*Claim
	// idleSince is valid while isIdle, which means that the lessee waits for its client or for a key.
	isIdle    bool
	idleSince time.Duration
	// idleDuration is the sum of the lessee's earlier idle periods.
	idleDuration time.Duration
	// idleCount counts the consecutive lessees that have lost the lease while idle.
	idleCount int
}

// getLeaseEnd halves the idle timeout for each consecutive idle lessee, so that any number of them take leaseDuration together.
func (q *memoryQueue) getLeaseEnd() time.Duration {
	end := q.leasedAt + MaxLeaseFactor*q.leaseDuration
	if q.isIdle {
		return min(end, q.idleSince+min(q.leaseDuration-q.idleDuration, q.leaseDuration>>(q.idleCount+1)))
	}
	return end
}

func (q *memoryQueue) markIdle(c *Claim, now time.Duration) {
	if q.lessee == c && !q.isIdle {
		q.isIdle, q.idleSince = true, now
	}
}

func (q *memoryQueue) markActive(c *Claim, now time.Duration) {
	if q.lessee == c {
		if q.isIdle {
			q.idleDuration += now - q.idleSince
		}
		q.isIdle = false
	} else if c.hasLostLease {
		// The idle timeout was too short for a client that is still sending.
		c.hasLostLease, q.idleCount = false, 0
	}
}

// request reports whether c may hold byteCount bytes. Otherwise c waits for a grant.
func (q *memoryQueue) request(c *Claim, byteCount int, now time.Duration) (isGranted bool) {
	if q.markActive(c, now); q.lessee == c || byteCount <= c.sharedBytes && !c.isWaiting {
		return true
	}
	if c.requestedBytes = byteCount; !c.isWaiting && (len(q.waiters) > 0 || !q.tryGrant(c, now)) {
		c.isWaiting, q.waiters = true, append(q.waiters, c)
	}
	return !c.isWaiting
}

func (q *memoryQueue) tryGrant(c *Claim, now time.Duration) bool {
	switch missingBytes := c.requestedBytes - c.sharedBytes; {
	case missingBytes <= q.freeBytes:
		q.freeBytes, c.sharedBytes = q.freeBytes-missingBytes, c.requestedBytes
	case q.lessee == nil || now >= q.getLeaseEnd():
		if q.lessee != nil && q.isIdle {
			q.lessee.hasLostLease = true
			q.idleCount++
		} else {
			q.idleCount = 0
		}
		q.lessee, q.leasedAt, q.isIdle, q.idleDuration = c, now, false, 0
	default:
		return false
	}
	return true
}

func (q *memoryQueue) release(c *Claim) {
	if c.isWaiting {
		index := slices.Index(q.waiters, c)
		q.waiters = slices.Delete(q.waiters, index, index+1)
	}
	if q.lessee == c {
		q.lessee = nil
	}
	q.freeBytes, c.sharedBytes, c.isWaiting, c.hasLostLease = q.freeBytes+c.sharedBytes, 0, false, false
}

// grantWaiters wakes the claims that may continue at now.
func (q *memoryQueue) grantWaiters(now time.Duration) {
	for len(q.waiters) > 0 && q.tryGrant(q.waiters[0], now) {
		c := q.waiters[0]
		q.waiters[0], q.waiters, c.isWaiting = nil, q.waiters[1:], false
		c.Wake()
	}
}

// Memory admits large requests. It is safe for concurrent use.
type Memory struct {
	epoch time.Time

	mutex      sync.Mutex
	queue      memoryQueue
	leaseTimer *time.Timer
}

// NewMemory returns a Memory whose claims share sharedBytes.
func NewMemory(sharedBytes int, leaseDuration time.Duration) *Memory {
	m := &Memory{epoch: time.Now(), queue: memoryQueue{freeBytes: sharedBytes, leaseDuration: leaseDuration}}
	m.leaseTimer = time.AfterFunc(time.Hour, func() { m.update(func() {}) })
	m.leaseTimer.Stop()
	return m
}

// Request reports whether c may hold byteCount bytes. Otherwise the caller repeats it after c.Wake.
func (m *Memory) Request(c *Claim, byteCount int) (isGranted bool) {
	m.update(func() { isGranted = m.queue.request(c, byteCount, time.Since(m.epoch)) })
	return isGranted
}

// MarkIdle records that c waits for its client or for a key, until its next Request.
func (m *Memory) MarkIdle(c *Claim) { m.update(func() { m.queue.markIdle(c, time.Since(m.epoch)) }) }

// Release returns the memory of c, and ends its wait.
func (m *Memory) Release(c *Claim) { m.update(func() { m.queue.release(c) }) }

// CountWaiters returns the number of claims that wait for a grant.
func (m *Memory) CountWaiters() (count int) {
	m.update(func() { count = len(m.queue.waiters) })
	return count
}

func (m *Memory) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	now := time.Since(m.epoch)
	if m.queue.grantWaiters(now); len(m.queue.waiters) > 0 {
		m.leaseTimer.Reset(m.queue.getLeaseEnd() - now)
	}
}
