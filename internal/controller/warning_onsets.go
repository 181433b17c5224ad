package controller

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	warningCheckInterval = time.Second
	// warningCheckDelayPerShard lengthens that interval beyond 250 shards, which bounds the CPU time of the checks.
	warningCheckDelayPerShard = 4 * time.Millisecond
	// inheritancePeriod is how long a new leader may take to detect a condition that began before its term.
	inheritancePeriod = reportingPeriod + 2*warningCheckInterval
)

// onsetTable holds the time at which the leader first observed each current warning.
type onsetTable struct {
	mutex       sync.Mutex
	onsetsByKey map[string]api.Onset
}

// update forgets the warnings that have ended, and returns the onset of each text in warnings.
func (t *onsetTable) update(warnings warningList, leaderStartedAt, now time.Time) map[string]api.Onset {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	onsetsByKey, onsetsByText := map[string]api.Onset{}, map[string]api.Onset{}
	for _, warning := range warnings {
		onset, isKnown := t.onsetsByKey[warning.key]
		if !isKnown {
			onset = api.Onset{Time: now, MayBeEarlier: now.Sub(leaderStartedAt) < inheritancePeriod}
		}
		onsetsByKey[warning.key], onsetsByText[warning.text] = onset, onset
	}
	t.onsetsByKey = onsetsByKey
	return onsetsByText
}

// observeWarnings dates the warnings that begin while nobody requests the status.
func (l *leader) observeWarnings(ctx context.Context) error {
	l.waitForAllReplicas(ctx)
	status, err := readState(l, l.newStatusQuery())
	if err != nil {
		return err
	}
	return clock.Sleep(ctx, time.Duration(len(status.Shards))*warningCheckDelayPerShard)
}
