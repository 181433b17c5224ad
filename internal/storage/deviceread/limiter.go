package deviceread

import "sync/atomic"

// maxDepth bounds the reads in flight, and thus the threads that wait for the device and the queue
// in front of the log's fdatasync.
const maxDepth = 32

// Limiter bounds the reads that its files have in flight at the device, and admits the others in order.
type Limiter struct {
	inFlight             chan struct{}
	readCount, readBytes atomic.Uint64
}

// Stats counts the reads that the page cache could not serve.
type Stats struct{ ReadCount, ReadBytes uint64 }

// NewLimiter returns the Limiter of one device.
func NewLimiter() *Limiter { return &Limiter{inFlight: make(chan struct{}, maxDepth)} }

func (l *Limiter) isFull() bool { return len(l.inFlight) == maxDepth }

func (l *Limiter) acquire() { l.inFlight <- struct{}{} }

func (l *Limiter) release(byteCount int64) {
	<-l.inFlight
	l.readCount.Add(1)
	l.readBytes.Add(uint64(byteCount))
}

// GetStats returns the current counters.
func (l *Limiter) GetStats() Stats { return Stats{l.readCount.Load(), l.readBytes.Load()} }
