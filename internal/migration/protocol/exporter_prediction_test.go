package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestHoldWaitsUntilCommitsPredictAShortOne(t *testing.T) {
	const slowDuration = 400 * time.Millisecond
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		source, slowShard := w.shards[0].leader, w.shards[seed%2]
		source.hasLongTransaction = func(time.Time) bool { return true }
		migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
		w.runFor(2 * time.Second)
		slowShard.commitLatency = maxPredictedHold * 3 / 5
		w.runFor(2 * time.Second)
		source.hasLongTransaction = nil
		require.False(t, w.runUntil(slowDuration, func() bool { return !source.heldSlots.IsEmpty() }), "seed %d", seed)
		slowShard.commitLatency = 0
		w.requireOutcome(migration, api.MigrationSucceeded)
		require.Less(t, time.Duration(migration.Progress.PauseMicros)*time.Microsecond, 10*time.Millisecond, "seed %d", seed)
	}
}

func TestOverloadedSourceStartsItsHoldAfterPausingBulkWork(t *testing.T) {
	w := newWorld(t, 1)
	source := w.shards[0].leader
	w.shards[0].commitLatency = maxPredictedHold * 11 / 20
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	start := w.now
	require.True(t, w.runUntil(time.Minute, func() bool { return source.slowCutoverCount > 0 }))
	require.WithinRange(t, w.now, start.Add(maxPredictionWait), start.Add(maxPredictionWait*3/2))
	require.Contains(t, migration.Progress.LimitedBy, "slow commits")
	require.True(t, source.heldSlots.IsEmpty())
	require.True(t, w.runUntil(predictionWindow+tickInterval, func() bool { return !source.heldSlots.IsEmpty() }))
	w.requireOutcome(migration, api.MigrationSucceeded)
	require.Equal(t, 1, source.slowCutoverCount)
	require.Empty(t, migration.Progress.LimitedBy)
}

func TestFastShardsNeedNoPauseOfBulkWork(t *testing.T) {
	w := newWorld(t, 1)
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	require.True(t, w.runUntil(tickInterval/2, func() bool { return migration.State == api.MigrationSucceeded }))
	require.Zero(t, w.shards[0].leader.slowCutoverCount)
}
