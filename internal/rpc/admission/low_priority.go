package admission

import (
	"runtime"
	"sync"
)

// LowPriority keeps a burst of goroutines out of the run queue, where every other goroutine would wait behind
// them. Go's scheduler has no priorities. The zero value is ready for use.
type LowPriority struct{ mutex sync.Mutex }

// YieldProcessor returns to one caller at a time, after the goroutines that are runnable by then.
func (p *LowPriority) YieldProcessor() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	runtime.Gosched()
}
