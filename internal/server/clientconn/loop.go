package clientconn

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/eventloop"
)

const (
	// maxQueueDelay is worth several wakeups. After it, a waiting socket starts a further worker, and deferred output is sent.
	maxQueueDelay = 200 * time.Microsecond
	// pollInterval separates the polls of workers whose queues are not empty.
	pollInterval = 500 * time.Microsecond
	// yieldInterval lets timers and tasks run on a process whose processors the workers occupy.
	yieldInterval = 2 * time.Millisecond
	// minPacedCount clients in one round show that no single one waits for each reply.
	minPacedCount = 3
	// urgentTurnCount urgent sockets may precede one with new input.
	urgentTurnCount = 3
	// maxArrivalError is the uncertainty of an input's arrival time from which the kernel is asked.
	maxArrivalError = 20 * time.Millisecond
)

// Loop serves the clients of a process and its own connections to servers. One worker waits for events, and does all the work that follows
// from them, so no goroutine wakes another. Further workers start while sockets wait. See journal/run-to-completion-and-admission.md.
type Loop struct {
	*Poller
	waiter         *eventloop.Waiter
	interval       eventloop.RoundInterval
	start          time.Time
	maxWorkerCount int

	// mutex guards the rest. All times count from start.
	mutex sync.Mutex
	// The loop owns the sockets in its queues. urgent ones finish requests that have begun, and input ones bring new requests.
	urgent, input, output socketQueue
	urgentCount           int
	// workerCount omits the worker that waits for events. hasWaiter is set while there is one.
	workerCount                 int
	hasWaiter, isWorkerStarting bool
	polledAt                    time.Duration
	// busyDuration sums the time of all workers up to countedAt.
	busyDuration, countedAt time.Duration
}

type queuedSocket struct {
	conn     *Conn
	queuedAt time.Duration
}

// socketQueue is first in, first out.
type socketQueue struct {
	sockets []queuedSocket
	head    int
}

func (q *socketQueue) getLength() int { return len(q.sockets) - q.head }

// measureWait returns 0 for an empty queue.
func (q *socketQueue) measureWait(now time.Duration) time.Duration {
	if q.getLength() == 0 {
		return 0
	}
	return now - q.sockets[q.head].queuedAt
}

func (q *socketQueue) pushSocket(c *Conn, now time.Duration) {
	if q.head > 0 && q.head >= q.getLength() {
		length := copy(q.sockets, q.sockets[q.head:])
		clear(q.sockets[length:])
		q.sockets, q.head = q.sockets[:length], 0
	}
	q.sockets = append(q.sockets, queuedSocket{c, now})
}

func (q *socketQueue) popSocket() (c *Conn) {
	c, q.sockets[q.head].conn = q.sockets[q.head].conn, nil
	q.head++
	return c
}

// StartLoop returns a loop that serves until Close.
func StartLoop() (*Loop, error) {
	poller, err := NewPoller()
	if err != nil {
		return nil, err
	}
	waiter, err := eventloop.NewWaiter(poller.GetDescriptor())
	if err != nil {
		poller.Close()
		return nil, err
	}
	l := &Loop{Poller: poller, waiter: waiter, start: time.Now(), maxWorkerCount: min(runtime.GOMAXPROCS(0), runtime.NumCPU()), workerCount: 1}
	go l.runWorker()
	return l, nil
}

// Close follows the closing of all sockets.
func (l *Loop) Close() {
	if !l.isClosed.Load() {
		l.waiter.Close()
		l.Poller.Close()
	}
}

// WakeSoon is Conn.Wake on a worker, which shares one turn of c among the results that it has at hand. It does not block.
func (l *Loop) WakeSoon(c *Conn) {
	if c.Signal(EventWoken) {
		l.queueSocket(&l.urgent, c)
	}
}

// WakeAfterInput is WakeSoon for a socket whose output grows with the input of others, and so takes one write.
func (l *Loop) WakeAfterInput(c *Conn) {
	if c.Signal(EventWoken) {
		l.queueSocket(&l.output, c)
	}
}

// Requeue passes the caller's ownership of c to the loop, which calls its Handler after those of the waiting sockets.
func (l *Loop) Requeue(c *Conn) { l.queueSocket(l.selectQueue(c), c) }

func (l *Loop) selectQueue(c *Conn) *socketQueue {
	if c.isOutgoing {
		return &l.urgent
	}
	return &l.input
}

func (l *Loop) queueSocket(queue *socketQueue, c *Conn) {
	now := time.Since(l.start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queue.pushSocket(c, now); l.workerCount == 0 {
		l.startWorker(now)
	}
}

func (l *Loop) startWorker(now time.Duration) {
	l.addWorkerCount(1, now)
	l.isWorkerStarting = true
	go l.runWorker()
}

func (l *Loop) addWorkerCount(delta int, now time.Duration) {
	l.busyDuration += max(now-l.countedAt, 0) * time.Duration(l.workerCount)
	l.workerCount, l.countedAt = l.workerCount+delta, max(now, l.countedAt)
}

// GetBusyDuration returns the time for which the workers have had work, divided by their greatest number. It includes their waits for a processor.
func (l *Loop) GetBusyDuration() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addWorkerCount(0, time.Since(l.start))
	return l.busyDuration / time.Duration(l.maxWorkerCount)
}

// runWorker ends once the queues are empty, unless no other worker waits for events.
func (l *Loop) runWorker() {
	l.mutex.Lock()
	l.isWorkerStarting = false
	for {
		start := time.Since(l.start)
		interval := l.interval.GetInterval(start) / 2 // A request passes the loop twice.
		now, clientCount := l.drainQueues(start, interval)
		if l.addWorkerCount(-1, now); l.hasWaiter {
			l.mutex.Unlock()
			return
		}
		l.hasWaiter = true
		l.mutex.Unlock()
		if delay := interval - (now - start); clientCount >= minPacedCount && delay > interval/4 {
			if !l.waiter.Sleep(delay) {
				return
			}
		} else if !l.waiter.WaitForEvent() {
			return
		}
		l.mutex.Lock()
		now = time.Since(l.start)
		l.hasWaiter = false
		l.addWorkerCount(1, now)
		l.pollSockets(now)
	}
}

// drainQueues releases the mutex while it serves a socket.
func (l *Loop) drainQueues(start, interval time.Duration) (now time.Duration, clientCount int) {
	now, yieldedAt := start, start
	for {
		if now-l.polledAt >= pollInterval && !l.hasWaiter {
			l.pollSockets(now)
		}
		c := l.takeSocket(now, maxQueueDelay+interval)
		if c == nil {
			return now, clientCount
		}
		l.mutex.Unlock()
		if !c.isOutgoing {
			clientCount++
		}
		c.Handler.HandleReady()
		if now = time.Since(l.start); now-yieldedAt >= yieldInterval {
			runtime.Gosched()
			now = time.Since(l.start)
			yieldedAt = now
		}
		l.mutex.Lock()
	}
}

// takeSocket returns nil if all queues are empty.
func (l *Loop) takeSocket(now, maxDelay time.Duration) (c *Conn) {
	switch hasUrgent, hasInput := l.urgent.getLength() > 0, l.input.getLength() > 0; {
	case l.output.getLength() > 0 && (!hasUrgent && !hasInput || l.output.measureWait(now) >= maxDelay):
		c = l.output.popSocket()
	case hasUrgent && (!hasInput || l.urgentCount < urgentTurnCount):
		c, l.urgentCount = l.urgent.popSocket(), l.urgentCount+1
	case hasInput:
		c, l.urgentCount = l.input.popSocket(), 0
	}
	if !l.isWorkerStarting && l.workerCount < l.maxWorkerCount && max(l.urgent.measureWait(now), l.input.measureWait(now)) >= maxDelay {
		l.startWorker(now)
	}
	return c
}

// pollSockets releases the mutex during its system calls.
func (l *Loop) pollSockets(now time.Duration) {
	previous := l.polledAt
	l.polledAt = now
	var ready [maxEventCount]*Conn
	for hasMore := true; hasMore; {
		l.mutex.Unlock()
		var count int
		count, hasMore = l.claimReadySockets(&ready)
		l.mutex.Lock()
		for _, c := range ready[:count] {
			c.readyAfter = previous
			l.selectQueue(c).pushSocket(c, now)
		}
	}
}

// EstimateArrival returns when the input that the owner of c has just read reached the kernel. It is at most maxArrivalError too late.
func (l *Loop) EstimateArrival(c *Conn, now time.Time) time.Time {
	if now.Sub(l.start)-c.readyAfter <= maxArrivalError {
		return now
	}
	// The process may have been idle or paused since its previous poll.
	if info, err := unix.GetsockoptTCPInfo(c.Descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		return now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
	}
	return now
}
