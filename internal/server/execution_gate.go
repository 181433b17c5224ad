package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

const (
	// executingConnectionBytes estimates what an executing connection holds without a charge: its input
	// buffer, its stack, and a request below the step of its Meter.
	executingConnectionBytes = 128 << 10
	minExecutingCount        = 128
	// maxGateWait keeps connections that wait for a locked key from stopping all others.
	maxGateWait      = 2 * time.Second
	gatePollInterval = time.Millisecond
)

// priority orders the connections at the executionGate.
type priority int

const (
	// highPriority is that of a connection with new input.
	highPriority priority = iota
	// lowPriority is that of the rest of an input that has filled a batch, or needs a reservation.
	lowPriority
)

// executionGate delays connections before they read, while too many are executing or while replies
// exceed the budget. Their requests then wait in the sockets. A reserve that only highPriority may use
// lets small requests pass those that caused the shortage; see journal/memory-budget.md.
type executionGate struct {
	budget         *membudget.Budget
	executingCount atomic.Int64
	// releasedShareCount shows that the large requests behind the gate make progress.
	releasedShareCount atomic.Int64
	// mutexes let one connection of each priority poll.
	mutexes [lowPriority + 1]sync.Mutex
}

func (g *executionGate) isFull(p priority) bool {
	count, maxCount := g.executingCount.Load(), max(g.budget.LimitBytes/executingConnectionBytes, minExecutingCount)
	if p == highPriority {
		return count >= maxCount+minExecutingCount || g.budget.IsExceededBy(2*maxStalledExcessPercent)
	}
	// Many small charges, such as those of waiting scripts, queue here before they cause refusals.
	return g.budget.IsExceeded() || count >= maxCount || g.isShortOfMemory()
}

func (g *executionGate) isShortOfMemory() bool {
	return g.executingCount.Load() >= minExecutingCount && g.budget.IsNearLimit(0)
}

// isBusy reports whether further large replies would only compete for the CPU and the storage's locks.
func (g *executionGate) isBusy() bool {
	return g.executingCount.Load() >= minExecutingCount || g.budget.IsExceeded()
}

// waitAndEnter is enter once the gate has room for p, or after maxGateWait. While it is busy, it admits
// one connection of lowPriority for each gatePollInterval. It reports whether others have had to wait.
func (g *executionGate) waitAndEnter(p priority) (hasPassedOthers bool, wait time.Duration) {
	isBusy := g.isBusy()
	if isBusy && (p == lowPriority || g.isFull(p)) {
		start := time.Now()
		deadline := start.Add(maxGateWait)
		g.mutexes[p].Lock()
		defer g.mutexes[p].Unlock()
		for isDelayed := p == lowPriority && g.isBusy() || g.isFull(p) && time.Now().Before(deadline); isDelayed; isDelayed = g.isFull(p) && time.Now().Before(deadline) {
			time.Sleep(gatePollInterval)
		}
		wait = time.Since(start)
	}
	g.enter()
	return isBusy && p == highPriority, wait
}

// enter counts a connection as executing.
func (g *executionGate) enter() { g.executingCount.Add(1) }

func (g *executionGate) leave() { g.executingCount.Add(-1) }
