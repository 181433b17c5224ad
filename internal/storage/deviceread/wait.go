package deviceread

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A yield that takes minBusyYield has let other goroutines work.
	minBusyYield = 20 * time.Microsecond
	// maxYieldCount bounds the time for which a read is hidden from the ReadTracker.
	maxYieldCount = 8
	// maxSharedWait bounds the delay of other reads by one that is stalled.
	maxSharedWait = 10 * time.Millisecond
)

// sharedWait lets one goroutine at a time wait for the device in a system call, which keeps a Go processor until the runtime's
// monitor notices. The reads of the others have started too, so they park, and look for their data when that wait ends.
type sharedWait struct {
	mutex sync.Mutex
	// ended is nil unless a goroutine waits for the device.
	ended chan struct{}
}

// joinWait returns nil if the caller must wait for the device, and then call endWait.
func (w *sharedWait) joinWait() (ended <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ended != nil {
		return w.ended
	}
	w.ended = make(chan struct{})
	return nil
}

func (w *sharedWait) endWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.ended)
	w.ended = nil
}

// readLoading reads a range whose load has started. On a busy node the data has usually arrived by the goroutine's next turn.
func (f *file) readLoading(data []byte, offset int64) (int, error) {
	runtime.Gosched()
	var timeout <-chan time.Time
	for !f.pageCache.tryRead(data, offset) {
		ended := f.device.wait.joinWait()
		if ended == nil {
			defer f.device.wait.endWait()
			return f.readWhenIdle(data, offset)
		}
		if timeout == nil {
			timeout = time.After(maxSharedWait)
		}
		select {
		case <-ended:
		case <-timeout:
			return f.File.ReadAt(data, offset)
		}
	}
	return len(data), nil
}

// readWhenIdle blocks only once no other goroutine needs the processor.
func (f *file) readWhenIdle(data []byte, offset int64) (int, error) {
	for range maxYieldCount {
		start := time.Now()
		if runtime.Gosched(); time.Since(start) < minBusyYield {
			break
		}
		if f.pageCache.tryRead(data, offset) {
			return len(data), nil
		}
	}
	return f.File.ReadAt(data, offset)
}
