package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// startByteLimitedMigration is startSlowDiskMigration with an import limit that states the disk's rate.
func startByteLimitedMigration(t *testing.T, policy api.DivergencePolicy, snapshotSeconds int) (*world, *api.Migration) {
	w, migration := startSlowDiskMigration(t, policy, snapshotSeconds)
	w.deliverEntry(1, &Entry{Kind: KindSetImportLimit, Limit: api.ImportLimit{BytesPerSecond: diskBytesPerSecond}}, func(Ack) {})
	return w, migration
}

// repeatWrite writes a new key of sizeFactor times operationBytes in each interval.
func (w *world) repeatWrite(migration *api.Migration, interval time.Duration, sizeFactor int) {
	if w.writeKey(0, w.lastValue+(sizeFactor-1)*sizeClass); !migration.State.IsTerminal() {
		w.scheduleAfter(interval, func() { w.repeatWrite(migration, interval, sizeFactor) })
	}
}

func (w *world) requireOutcome(migration *api.Migration, expected api.MigrationState) {
	require.True(w.t, w.runUntil(10*time.Minute, func() bool { return migration.State.IsTerminal() }))
	require.Equal(w.t, expected, migration.State, migration.Message)
}

func TestOccasionalLargeWriteDoesNotDiverge(t *testing.T) {
	w, migration := startByteLimitedMigration(t, api.PolicyRefuse, 20)
	w.repeatWrite(migration, 30*time.Millisecond, 1)
	w.repeatWrite(migration, 2010*time.Millisecond, importKeysLimit/2)
	w.requireOutcome(migration, api.MigrationSucceeded)
}

func TestImportLimitMayDelayOneChangeBeyondTheStallTimeout(t *testing.T) {
	for _, policy := range []api.DivergencePolicy{api.PolicyRefuse, api.PolicyThrottle} {
		t.Run(string(policy), func(t *testing.T) {
			w, migration := startByteLimitedMigration(t, policy, 8)
			// The limit admits the write in 42 s.
			w.scheduleAfter(3*time.Second, func() { w.repeatWrite(migration, time.Hour, 42*importKeysLimit) })
			w.requireOutcome(migration, api.MigrationSucceeded)
		})
	}
}

// startDelayedChange returns while one change waits for the import limit, which admits it in delaySeconds.
func startDelayedChange(t *testing.T, delaySeconds int) (*world, *api.Migration) {
	w, migration := startByteLimitedMigration(t, api.PolicyRefuse, 8)
	w.scheduleAfter(3*time.Second, func() { w.repeatWrite(migration, time.Hour, delaySeconds*importKeysLimit) })
	w.runFor(15 * time.Second)
	require.Equal(t, api.MigrationReplicating, migration.State)
	return w, migration
}

func TestDelayedChangeDoesNotHideASilentLeader(t *testing.T) {
	w, migration := startDelayedChange(t, 400)
	w.shards[0].leader.exports[migration.ID].stream.isBroken = true
	destination := w.shards[1]
	destination.replaceLeader(false)
	destination.diskBytesPerSecond = 0
	w.deliverEntry(1, &Entry{Kind: KindSetImportLimit}, func(Ack) {})
	w.runFor(w.limits.StallTimeout)
	require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
}

func TestLoweredImportLimitProlongsTheDelayOfAChange(t *testing.T) {
	w, migration := startDelayedChange(t, 30)
	export, destination := w.shards[0].leader.exports[migration.ID], w.shards[1].leader
	destination.proposeEntry(&Entry{Kind: KindSetImportLimit, Limit: api.ImportLimit{BytesPerSecond: diskBytesPerSecond / 10}}, func(Ack) {})
	// The simulated limiter keeps its schedule, so the acknowledgement is delayed instead.
	export.stream.replyTail = w.now.Add(3 * time.Minute)
	stream := export.stream
	w.runFor(2 * time.Minute)
	require.Same(t, stream, export.stream, "the source has sent the change again")
	w.requireOutcome(migration, api.MigrationSucceeded)
}

func TestDelayedChangeThatNeverCommitsRollsBack(t *testing.T) {
	w, migration := startDelayedChange(t, 40)
	w.shards[1].leader.isDeposed = true
	w.requireOutcome(migration, api.MigrationFailed)
}

func TestDivergenceOfLargeWritesIsDetected(t *testing.T) {
	for name, start := range map[string]func(*testing.T, api.DivergencePolicy, int) (*world, *api.Migration){
		"import limit": startByteLimitedMigration, "slow disk": startSlowDiskMigration,
	} {
		t.Run(name, func(t *testing.T) {
			w, migration := start(t, api.PolicyRefuse, 1)
			w.repeatWrite(migration, time.Second/3, importKeysLimit*6/5)
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
			require.Contains(t, migration.Message, "does not converge")
		})
	}
}

func TestThrottleOfLargeWritesConverges(t *testing.T) {
	w, migration := startByteLimitedMigration(t, api.PolicyThrottle, 1)
	w.repeatWrite(migration, time.Second/3, importKeysLimit*6/5)
	w.requireOutcome(migration, api.MigrationSucceeded)
}

func TestThrottleEndsAfterABurst(t *testing.T) {
	w, migration := startByteLimitedMigration(t, api.PolicyThrottle, 30)
	w.limits.MaxThrottleDuration = 10 * time.Second
	w.repeatUntil(time.Second/hotWritesPerSecond, func() bool {
		w.writeKey(0, w.lastValue)
		return migration.Progress.ThrottlePerSecond > 0
	})
	require.True(t, w.runUntil(3*time.Second, func() bool { return migration.Progress.ThrottlePerSecond > 0 }))
	require.True(t, w.runUntil(3*time.Second, func() bool { return migration.Progress.ThrottlePerSecond == 0 }))
	w.requireOutcome(migration, api.MigrationSucceeded)
}

func TestInterruptedSnapshotIsNoSampleOfCapacity(t *testing.T) {
	var meter rateMeter
	for tick := range 30 {
		latest := sample{time: time.Unix(0, 0).Add(time.Duration(tick) * tickInterval), importedBytes: 1000 + uint64(tick/28)}
		require.False(t, meter.addSample(latest).isImportSteady)
	}
}

// A new leader inherits the lag, but not the rate that the snapshot had before the outage.
func TestOutageAfterALeaderChangeIsNoSampleOfCapacity(t *testing.T) {
	for _, policy := range []api.DivergencePolicy{api.PolicyRefuse, api.PolicyThrottle} {
		t.Run(string(policy), func(t *testing.T) {
			w, migration := startSlowDiskMigration(t, policy, 20)
			w.repeatWrite(migration, 2*time.Second/importKeysLimit, 1)
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.Progress.LagBytes > 2*w.limits.MaxSnapshotLagBytes }))
			w.shards[0].replaceLeader(false)
			w.shards[1].diskBytesPerSecond = diskBytesPerSecond / 10
			w.scheduleAfter(2*time.Second, func() { w.isStagingStuck = true })
			w.scheduleAfter(6*time.Second, func() { w.isStagingStuck, w.shards[1].diskBytesPerSecond = false, diskBytesPerSecond })
			w.runUntil(time.Minute, func() bool {
				require.Zero(t, w.shards[0].leader.throttle.rate)
				return migration.State.IsTerminal()
			})
			w.requireOutcome(migration, api.MigrationSucceeded)
		})
	}
}

func TestNewLeaderDetectsDivergenceDuringTheSnapshot(t *testing.T) {
	w, migration := startSlowDiskMigration(t, api.PolicyThrottle, 20)
	connectionLoad{10, 1, chooseNewKey}.start(w, migration)
	w.runFor(5 * time.Second)
	w.shards[0].replaceLeader(false)
	throttle := &w.shards[0].leader.throttle
	require.True(t, w.runUntil(3*time.Second, func() bool { return throttle.rate.WritesPerSecond > 0 }))
	require.Greater(t, throttle.rate.WritesPerSecond, minThrottleRatio*importKeysLimit)
}

func TestHigherRateShortensTheDebt(t *testing.T) {
	var budget WriteBudget
	now := time.Unix(1000, 0)
	budget.SetRate(now, WriteRate{1, 1000})
	budget.ChargeWrite(now, 100)
	require.True(t, budget.GetExhaustionEnd().IsZero())
	budget.ChargeWrite(now, 10_150)
	require.Equal(t, 10*time.Second, budget.GetExhaustionEnd().Sub(now))
	budget.SetRate(now, WriteRate{1, 100_000})
	require.Equal(t, 100*time.Millisecond, budget.GetExhaustionEnd().Sub(now))
}
