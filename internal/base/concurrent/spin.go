package concurrent

import "sync"

// maxSpinCount failed attempts take about 20 µs.
const maxSpinCount = 20_000

// SpinMutex is a mutex for short critical sections. A sync.Mutex does not spin while other goroutines are runnable, so on a
// busy node each conflict parks a goroutine, and the waiters form a convoy. See journal/event-loop.md.
type SpinMutex struct{ sync.Mutex }

// Lock parks only after it has spun.
func (m *SpinMutex) Lock() {
	for range maxSpinCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
