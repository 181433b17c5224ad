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
	maxGateWait = 2 * time.Second
)

// executionGate delays connections before they read, while too many are executing or while replies
// exceed the budget. Their requests then wait in the sockets; see journal/memory-budget.md.
type executionGate struct {
	budget         *membudget.Budget
	executingCount atomic.Int64
	// mutex lets one connection at a time poll.
	mutex sync.Mutex
}

func (g *executionGate) isFull() bool {
	count := g.executingCount.Load()
	// Many small charges, such as those of waiting scripts, queue here before they cause refusals.
	return g.budget.IsExceeded() || count >= minExecutingCount && (count >= g.budget.LimitBytes/executingConnectionBytes || g.budget.IsNearLimit(0))
}

// enter counts a connection as executing. Unless mayWait, it does so at once.
func (g *executionGate) enter(mayWait bool) {
	if mayWait && g.isFull() {
		deadline := time.Now().Add(maxGateWait)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for g.isFull() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	g.executingCount.Add(1)
}

func (g *executionGate) leave() { g.executingCount.Add(-1) }
