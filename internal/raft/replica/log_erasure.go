package replica

import (
	"context"
	"time"
)

// logErasure is a call of EraseLog. Only the maintainer changes it.
type logErasure struct {
	forcedAt  time.Time
	isStarted bool
	done      chan struct{}
}

// EraseLog returns once no file of the log holds an entry from before the call. Only after gracePeriod does it discard entries that
// would otherwise be kept for lagging followers, which then need a snapshot. Calls must not be concurrent.
func (r *Replica) EraseLog(ctx context.Context, gracePeriod time.Duration) error {
	erasure := &logErasure{forcedAt: time.Now().Add(gracePeriod), done: make(chan struct{})}
	r.erasure.Store(erasure)
	select {
	case <-erasure.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// advanceErasure takes the next step of EraseLog.
func (m *maintainer) advanceErasure(appliedIndex, truncationIndex, retainedIndex uint64) error {
	erasure := m.erasure.Load()
	if erasure == nil {
		return nil
	}
	if !erasure.isStarted {
		if err := m.log.StartErasure(); err != nil {
			return err
		}
		erasure.isStarted = true
	}
	if m.log.FinishErasure() {
		m.erasure.CompareAndSwap(erasure, nil)
		close(erasure.done)
		return nil
	}
	boundary, isFound, err := m.log.AdvanceErasure()
	if err != nil {
		m.stopFatally(err)
	}
	if !isFound || boundary > appliedIndex || time.Now().Before(erasure.forcedAt) {
		return nil
	}
	m.StopRetainingForInactiveFollowers(max(boundary, m.unretainedIndex.Load()))
	return m.discardThrough(boundary, appliedIndex, truncationIndex, retainedIndex)
}
