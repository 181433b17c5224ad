package shardclient

import (
	"runtime"
	"sync"
	"time"
)

// schedulerDelay measures for how long a runnable goroutine of this process waits for a processor.
type schedulerDelay struct {
	mutex sync.Mutex
	// probeStart is zero unless a probe is waiting.
	probeStart time.Time
	lastDelay  time.Duration
}

// startProbe begins a measurement, unless one is open.
func (d *schedulerDelay) startProbe(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.probeStart.IsZero() {
		return
	}
	d.probeStart = now
	go func() {
		runtime.Gosched() // A new goroutine runs next, whereas one that yields waits behind those that the network has woken.
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.probeStart, d.lastDelay = time.Time{}, time.Since(now)
	}()
}

func (d *schedulerDelay) getDelay(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.probeStart.IsZero() {
		return d.lastDelay
	}
	return max(d.lastDelay, now.Sub(d.probeStart))
}
