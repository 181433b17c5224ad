package controller

import "time"

const (
	// A node is in a crash loop after minCrashCount consecutive runs that ended without notice within stableRunDuration.
	minCrashCount     = 3
	stableRunDuration = time.Minute
)

// runHistory describes the runs of one node that have registered with this leader.
type runHistory struct {
	// processStartedAt identifies the last run. It is from the node's clock.
	processStartedAt time.Time
	// crashCount runs have crashed between firstRegisteredAt and lastRegisteredAt.
	crashCount                          int
	firstRegisteredAt, lastRegisteredAt time.Time
}

func (h runHistory) isLastRunUnstable(latest receivedHeartbeat) bool {
	return !h.lastRegisteredAt.IsZero() && !latest.IsFinal && latest.receivedAt.Sub(h.lastRegisteredAt) < stableRunDuration
}

// recordRun must precede the first call of record for that run.
func (t *heartbeatTable) recordRun(peerAddress string, processStartedAt, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.runs[peerAddress]
	if processStartedAt.Equal(history.processStartedAt) {
		return
	}
	if history.crashCount++; !history.isLastRunUnstable(t.latest[peerAddress]) {
		history = runHistory{firstRegisteredAt: now}
	}
	history.processStartedAt, history.lastRegisteredAt = processStartedAt, now
	t.runs[peerAddress] = history
}

// measureCrashLoop returns the time from the first to the last start of the node's crash loop, or 0 if it is in none.
func (t *heartbeatTable) measureCrashLoop(peerAddress string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.runs[peerAddress]
	if history.crashCount < minCrashCount || !history.isLastRunUnstable(t.latest[peerAddress]) {
		return 0
	}
	return history.lastRegisteredAt.Sub(history.firstRegisteredAt)
}
