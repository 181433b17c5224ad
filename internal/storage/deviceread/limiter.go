package deviceread

import (
	"sync"
	"time"
)

const (
	// targetLatency is the mean time of a read above which the device is taken to be queueing. A
	// write of the log waits in the same queue, and so about as long.
	targetLatency = 2 * time.Millisecond
	// minDepth lets a device that is slower than targetLatency overlap some reads.
	minDepth     = 4
	initialDepth = 16
	// maxDepth also bounds the threads that wait for the device.
	maxDepth = 64
	// samplesPerAdjustment reads are averaged for one change of the depth.
	samplesPerAdjustment = 32
)

// depthController finds the greatest depth that keeps targetLatency. It has no I/O and no clock.
type depthController struct {
	depth        int
	sampleCount  int
	totalLatency time.Duration
	// wasLimiting reports that a read has waited since the last adjustment.
	wasLimiting bool
}

func (c *depthController) addSample(latency time.Duration) {
	c.totalLatency += latency
	if c.sampleCount++; c.sampleCount < samplesPerAdjustment {
		return
	}
	if c.totalLatency > samplesPerAdjustment*targetLatency {
		c.depth = max(c.depth*3/4, minDepth)
	} else if c.wasLimiting {
		c.depth = min(c.depth+1, maxDepth)
	}
	*c = depthController{depth: c.depth}
}

// Limiter bounds the reads that its files have in flight at the device, and admits the others in order.
type Limiter struct {
	mutex         sync.Mutex
	controller    depthController
	inFlightCount int
	waiters       []chan struct{}
	stats         Stats
}

// Stats counts the reads that the page cache could not serve.
type Stats struct {
	ReadCount, ReadBytes uint64
	// Depth is the current limit on the reads in flight.
	Depth int
}

// NewLimiter returns the Limiter of one device.
func NewLimiter() *Limiter { return &Limiter{controller: depthController{depth: initialDepth}} }

func (l *Limiter) acquire() {
	l.mutex.Lock()
	if l.inFlightCount < l.controller.depth {
		l.inFlightCount++
		l.mutex.Unlock()
		return
	}
	admitted := make(chan struct{})
	l.waiters, l.controller.wasLimiting = append(l.waiters, admitted), true
	l.mutex.Unlock()
	<-admitted
}

// release ends a read. The latency of a large one measures bandwidth and not queueing, so it is ignored.
func (l *Limiter) release(byteCount int64, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stats.ReadCount++
	l.stats.ReadBytes += uint64(byteCount)
	if byteCount <= readAheadBytes {
		l.controller.addSample(latency)
	}
	for l.inFlightCount--; l.inFlightCount < l.controller.depth && len(l.waiters) > 0; l.inFlightCount++ {
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
	}
}

// GetStats returns the current counters.
func (l *Limiter) GetStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stats.Depth = l.controller.depth
	return l.stats
}
