package scheduler

import (
	"sync/atomic"
	"time"
)

const (
	// targetDelay is the queue that credit maintains under overload.
	targetDelay = 50 * time.Millisecond
	// A queue is standing if its oldest request has waited half of targetDelay throughout an overloadWindow. Two such windows are an
	// overload if the queue has not become shorter in the second. Otherwise it holds a burst, such as the backlog of a failover.
	overloadWindow = 500 * time.Millisecond
	// rateWindow is the time over which the rate of service is measured.
	rateWindow = 100 * time.Millisecond
	// maxCreditPercent doubles the open requests in each round trip while the queue is short.
	maxCreditPercent = 200
	// delayWeight is the inverse weight of a new sample in loadMonitor.delay.
	delayWeight = 16
)

// loadMonitor measures the queue, tells an overload from a burst, and derives the credit of routers. It has no clock.
// Other goroutines may read its atomic fields.
type loadMonitor struct {
	delay, delayUpdatedAt atomic.Int64
	creditPercent         atomic.Int32

	windowStart time.Duration
	// hasBeenShort and hasBeenLong say whether the oldest wait was below, and above, half of targetDelay in the current window.
	hasBeenShort, hasBeenLong bool
	// previousLength is the length of the queue after the previous window, or 0 unless it was standing.
	previousLength int

	rateWindowStart time.Duration
	// servedCount counts the requests that have started in the current rateWindow, outside hot tags. servedPerSecond is that of the last one.
	servedCount, servedPerSecond int
}

// update precedes each choice of a request, and follows the last one of a round.
func (m *loadMonitor) update(now time.Duration, q *queue, long *longCommands) {
	if max(q.getOldestWait(now), long.getOldestWait(now)) < targetDelay/2 {
		m.hasBeenShort = true
	} else {
		m.hasBeenLong = true
	}
	length := q.slotQueuedCount + len(long.waiting)
	if now-m.windowStart >= overloadWindow {
		if q.isOverloaded {
			// An idle node has had no update.
			q.isOverloaded = m.hasBeenLong && (length > 0 || now-m.windowStart < 2*overloadWindow)
		} else {
			// A closed loop keeps the length about constant.
			q.isOverloaded = !m.hasBeenShort && m.previousLength > 0 && length >= m.previousLength*9/10
		}
		if m.previousLength = length; m.hasBeenShort {
			m.previousLength = 0
		}
		m.windowStart, m.hasBeenShort, m.hasBeenLong = now, false, false
	}
	if elapsed := now - m.rateWindowStart; elapsed >= rateWindow {
		m.rateWindowStart, m.servedCount, m.servedPerSecond = now, 0, int(float64(m.servedCount)/elapsed.Seconds())
	}
	percent := 0
	if q.isOverloaded {
		percent = computeCreditPercent(length-q.hotQueuedCount, m.servedPerSecond, time.Second)
	}
	if int32(percent) != m.creditPercent.Load() {
		m.creditPercent.Store(int32(percent))
	}
	if oldest := q.getOldestWait(now); oldest > rateWindow && now-time.Duration(m.delayUpdatedAt.Load()) > rateWindow && q.hotQueuedCount == 0 {
		// Nothing starts.
		m.delay.Store(int64(oldest))
	}
}

// computeCreditPercent returns the ratio of targetDelay to the time that queuedCount requests take, at servedCount in duration.
func computeCreditPercent(queuedCount, servedCount int, duration time.Duration) int {
	if queuedCount <= 0 || duration <= 0 {
		return maxCreditPercent
	}
	return min(max(int(100*float64(servedCount)*float64(targetDelay)/float64(duration)/float64(queuedCount)), 1), maxCreditPercent)
}

// recordStart follows the choice of t. It returns the credit of a hot tag, or 0.
func (m *loadMonitor) recordStart(t *Ticket, now time.Duration, isRefused bool) (tagCreditPercent int) {
	if !t.class.hasSlot() {
		return 0
	}
	wait := now - t.queuedAt
	if tag := t.tag; tag != nil && tag.isHot {
		if !isRefused {
			tag.servedCount++
		}
		return computeCreditPercent(tag.queuedCount, int(tag.servedCount-t.tagServedCount), wait)
	} else if !isRefused {
		if m.servedCount++; tag != nil {
			tag.servedCount++
		}
	}
	delay := time.Duration(m.delay.Load())
	if now-time.Duration(m.delayUpdatedAt.Load()) > rateWindow {
		delay = wait
	}
	m.delay.Store(int64(delay + (wait-delay)/delayWeight))
	m.delayUpdatedAt.Store(int64(now))
	return 0
}
