package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// scriptRunsPerProcessor runs of one script keep a processor busy, and each takes that many times its own work.
const scriptRunsPerProcessor = 8

// scriptLimiter bounds the runs of each script in the cpuScheduler, where every further one would delay all others
// while they hold their locks. The excess waits before it starts and without locks, so it can still be refused.
// A script that never needs the cpuScheduler never waits.
type scriptLimiter struct {
	mutex sync.Mutex
	// bySHA holds the scripts that have a counted run, and scriptCount is its length.
	bySHA       map[string]*scriptRuns
	scriptCount atomic.Int32
}

type scriptRuns struct {
	sha      string
	runCount int
	// waiters is in the order of arrival. It is empty unless runCount is at the limit.
	waiters []*scriptWaiter
}

type scriptWaiter struct {
	slot slot.ID
	// rank is the number of waiters that its slot had at its arrival. The lowest goes first, so refusals hit the busiest slots.
	rank    int
	granted chan struct{}
}

func (r *scriptRuns) isFull() bool {
	return r.runCount >= scriptRunsPerProcessor*countSharedProcessors()
}

// inspectScript reports whether the script sha has any counted run, and whether it has the limit.
func (l *scriptLimiter) inspectScript(sha string) (hasRuns, isFull bool) {
	if l.scriptCount.Load() == 0 {
		return false, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runs := l.bySHA[sha]
	return runs != nil, runs != nil && runs.isFull()
}

// addRun counts a run of the script sha, even beyond the limit.
func (l *scriptLimiter) addRun(sha string) *scriptRuns {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runs := l.bySHA[sha]
	if runs == nil {
		if runs = (&scriptRuns{sha: sha}); l.bySHA == nil {
			l.bySHA = map[string]*scriptRuns{}
		}
		l.bySHA[sha] = runs
		l.scriptCount.Add(1)
	}
	runs.runCount++
	return runs
}

// removeRun ends a counted run, and grants one to the next waiter.
func (l *scriptLimiter) removeRun(runs *scriptRuns) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for runs.runCount--; len(runs.waiters) > 0 && !runs.isFull(); runs.runCount++ {
		next := slices.MinFunc(runs.waiters, func(a, b *scriptWaiter) int { return a.rank - b.rank })
		runs.removeWaiter(next)
		close(next.granted)
	}
	if runs.runCount == 0 {
		delete(l.bySHA, runs.sha)
		l.scriptCount.Add(-1)
	}
}

func (r *scriptRuns) removeWaiter(waiter *scriptWaiter) (wasWaiting bool) {
	index := slices.Index(r.waiters, waiter)
	if index >= 0 {
		r.waiters = slices.Delete(r.waiters, index, index+1)
	}
	return index >= 0
}

// waitForRun waits while the script sha is at its limit. It returns nil unless it was granted a counted run before deadline.
func (l *scriptLimiter) waitForRun(sha string, id slot.ID, deadline time.Time) *scriptRuns {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runs := l.bySHA[sha]
	if runs == nil || !runs.isFull() {
		return nil
	}
	waiter := &scriptWaiter{slot: id, granted: make(chan struct{})}
	for _, other := range runs.waiters {
		if other.slot == id {
			waiter.rank++
		}
	}
	runs.waiters = append(runs.waiters, waiter)
	l.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-time.After(time.Until(deadline)):
	}
	l.mutex.Lock()
	if runs.removeWaiter(waiter) {
		return nil
	}
	return runs
}
