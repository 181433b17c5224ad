package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLongMultiEntryWriteDelaysOthersBriefly(t *testing.T) {
	for duration, expected := range map[time.Duration]api.MigrationState{10 * time.Second: api.MigrationSucceeded, time.Hour: api.MigrationFailed} {
		w := newWorld(t, 1)
		w.limits.MultiEntryWriteTimeout = 12 * time.Second
		source, undelayedAt := w.shards[0].leader, w.now
		source.multiEntryWriteEnd = w.now.Add(duration)
		migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
		var longestDelay time.Duration
		require.True(t, w.runUntil(13*time.Second, func() bool {
			if !source.areMultiEntryWritesDelayed {
				undelayedAt = w.now
			}
			longestDelay = max(longestDelay, w.now.Sub(undelayedAt))
			return migration.State.IsTerminal()
		}))
		require.Equal(t, expected, migration.State, migration.Message)
		require.Positive(t, longestDelay)
		require.Less(t, longestDelay, 350*time.Millisecond)
	}
}

func TestCutoverIsRetriedSoonOnSlowLinks(t *testing.T) {
	w := newWorld(t, 1)
	// A round is two messages and a commit. Every hold misses its deadline.
	w.extraDelay, w.limits.HoldTimeout = 50*time.Millisecond, time.Millisecond
	roundDuration := 3 * w.extraDelay
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	waitForAttempt := func(attemptCount int) time.Duration {
		start := w.now
		require.True(t, w.runUntil(time.Minute, func() bool {
			export := w.shards[0].leader.exports[migration.ID]
			return export != nil && export.exporter.cutover.attemptCount == attemptCount
		}))
		return w.now.Sub(start)
	}
	require.Greater(t, waitForAttempt(1), 24*roundDuration)
	for attemptCount := 2; attemptCount < w.limits.MaxHoldAttempts; attemptCount++ {
		interval := waitForAttempt(attemptCount)
		require.Greater(t, interval, tickInterval+roundDuration)
		require.Less(t, interval, 9*roundDuration)
	}
	w.extraDelay = 0
	w.requireOutcome(migration, api.MigrationSucceeded)
}

func TestCutoverWaitsOnlyForTheRunningTransaction(t *testing.T) {
	for duration, expectedWait := range map[time.Duration]time.Duration{10 * time.Second: 10 * time.Second, time.Hour: maxTransactionWait} {
		w := newWorld(t, 1)
		source, start := w.shards[0].leader, w.now
		// Each transaction arrives when its predecessor ends.
		source.hasLongTransaction = func(arrivalLimit time.Time) bool {
			return start.Add(w.now.Sub(start).Truncate(duration)).Before(arrivalLimit)
		}
		migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
		require.True(t, w.runUntil(2*maxTransactionWait, func() bool { return !source.heldSlots.IsEmpty() }))
		require.WithinRange(t, w.now, start.Add(expectedWait), start.Add(expectedWait+time.Second))
		w.requireOutcome(migration, api.MigrationSucceeded)
	}
}

func TestExportRollsBackInsteadOfRepeatingLongHolds(t *testing.T) {
	w := newWorld(t, 1)
	w.limits.HoldTimeout, w.limits.MaxAbandonedHoldDuration = time.Millisecond, 3*time.Millisecond
	w.extraDelay = 50 * time.Millisecond
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
	require.Contains(t, migration.Message, "2 cutover attempts failed")
}

func TestAckTimeoutGrowsAlthoughUnacknowledgedChangesCommit(t *testing.T) {
	w, migration := startByteLimitedMigration(t, api.PolicyThrottle, 2)
	w.repeatWrite(migration, 100*time.Millisecond, 1)
	getExporter := func() *Exporter { return w.shards[0].leader.exports[migration.ID].exporter }
	w.shards[0].leader.hasLongTransaction = func(time.Time) bool { return true }
	require.True(t, w.runUntil(time.Minute, func() bool { return migration.State == api.MigrationReplicating }))
	// A round trip then exceeds the initial timeout.
	w.extraDelay = w.limits.AckTimeout * 3 / 5
	w.runFor(10 * time.Second)
	require.False(t, w.runUntil(20*time.Second, func() bool { return getExporter().phase != phaseStreaming }), "the stream has reconnected")

	w.extraDelay = 0
	w.runFor(3 * time.Second)
	require.Equal(t, w.limits.AckTimeout, getExporter().ackTimeout)
}
