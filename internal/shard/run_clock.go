package shard

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsampledInterval spares short scripts the system calls of a sample.
	maxUnsampledInterval = time.Millisecond
	// maxUnknownInterval is Go's time slice. A goroutine whose thread changed has run no longer.
	maxUnknownInterval = 10 * time.Millisecond
)

// runClock measures the CPU time of one goroutine, so that a script on a busy machine gets as much as
// on an idle one. Go has no such clock. This one adds up intervals of wall-clock time, each capped by
// the CPU time of the thread. The zero value starts at its first read.
type runClock struct {
	total         time.Duration
	intervalStart time.Time
	// threadID is 0 if the interval began without a sample.
	threadID   int
	threadTime time.Duration
}

func (c *runClock) read() time.Duration {
	if c.intervalStart.IsZero() {
		c.intervalStart = time.Now()
	} else if elapsed := time.Since(c.intervalStart); elapsed < maxUnsampledInterval {
		return c.total + elapsed
	} else {
		c.endInterval()
	}
	return c.total
}

// pause precedes a short wait in which the thread runs other requests. It makes no system call after a short interval.
func (c *runClock) pause() (wasRunning bool) {
	if wasRunning = !c.intervalStart.IsZero(); wasRunning {
		c.total = c.read()
	}
	return wasRunning
}

// resume takes the result of pause.
func (c *runClock) resume(wasRunning bool) {
	if wasRunning {
		c.intervalStart, c.threadID = time.Now(), 0
	}
}

// endInterval adds the running interval to the total, and starts the next.
func (c *runClock) endInterval() {
	if c.intervalStart.IsZero() {
		return
	}
	previous := *c
	c.startInterval()
	limit := maxUnknownInterval
	if c.threadID == previous.threadID {
		limit = c.threadTime - previous.threadTime
	}
	c.total += min(c.intervalStart.Sub(previous.intervalStart), max(limit, 0))
}

// startInterval drops the running interval of a clock that has been read.
func (c *runClock) startInterval() {
	if c.intervalStart.IsZero() {
		return
	}
	var threadTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &threadTime) // Only an unknown clock fails.
	c.intervalStart, c.threadID, c.threadTime = time.Now(), unix.Gettid(), time.Duration(threadTime.Nano())
}
