package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The hot slot of these tests takes 1.6 times the writes that its destination admits.
const (
	hotWritesPerSecond = 800
	importKeysLimit    = 500
)

// startHotMigration moves slot 0, which has initialKeyCount keys, while writes cycle over keyCount keys.
func startHotMigration(t *testing.T, policy api.DivergencePolicy, initialKeyCount, keyCount int) (*world, *api.Migration) {
	w := newWorld(t, 1)
	for key := range initialKeyCount {
		w.writeKey(0, key)
	}
	w.deliverEntry(1, &Entry{Kind: KindSetImportLimit, Limit: api.ImportLimit{KeysPerSecond: importKeysLimit}}, func(Ack) {})
	w.runFor(10 * time.Millisecond)
	migration := w.admitMigration(slot.NewSet(0), 1, policy)
	w.repeatUntil(time.Second/hotWritesPerSecond, func() bool {
		w.writeKey(0, w.lastValue%keyCount)
		return migration.State.IsTerminal()
	})
	return w, migration
}

// snapshotSizes make divergence appear during the change stream and during the snapshot.
var snapshotSizes = map[string]int{"stream": 100, "snapshot": 10 * importKeysLimit}

func TestRefusePolicyRollsBackWithinThreeSeconds(t *testing.T) {
	for name, initialKeyCount := range snapshotSizes {
		t.Run(name, func(t *testing.T) {
			w, migration := startHotMigration(t, api.PolicyRefuse, initialKeyCount, 1<<20)
			require.True(t, w.runUntil(3*time.Second, func() bool { return migration.State.IsTerminal() }))
			require.Equal(t, api.MigrationFailed, migration.State)
			require.Regexp(t, `does not converge: the source takes \d+ writes/s, the destination applies \d+ writes/s, .* slot is 0`, migration.Message)
			require.InEpsilon(t, hotWritesPerSecond, migration.Progress.WritesPerSecond, 0.1)
			require.InEpsilon(t, importKeysLimit, migration.Progress.AppliesPerSecond, 0.1)
			w.checkTermination()
		})
	}
}

func TestThrottlePolicyCompletesAboveItsFloor(t *testing.T) {
	for name, initialKeyCount := range snapshotSizes {
		t.Run(name, func(t *testing.T) {
			w, migration := startHotMigration(t, api.PolicyThrottle, initialKeyCount, 1<<20)
			source := w.shards[0].leader
			require.True(t, w.runUntil(3*time.Second, func() bool { return source.throttle.rate.WritesPerSecond > 0 }))
			require.True(t, w.runUntil(time.Minute, func() bool {
				throttle := source.throttle.rate.WritesPerSecond
				require.False(t, throttle > 0 && throttle < 0.9*minThrottleRatio*importKeysLimit, "throttle %v", throttle)
				return migration.State.IsTerminal()
			}))
			require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
			w.checkTermination()
		})
	}
}

func TestIneffectiveThrottleRollsBack(t *testing.T) {
	w, migration := startHotMigration(t, api.PolicyThrottle, 100, 1<<20)
	// These writers ignore the throttle, as the expiry of keys does.
	source := w.shards[0].leader
	w.repeatUntil(time.Second/hotWritesPerSecond, func() bool {
		w.lastValue++
		source.executeWrite(operation{0, w.lastValue, w.lastValue})
		return migration.State.IsTerminal()
	})
	require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
	require.Contains(t, migration.Message, "the throttle did not reduce the lag")
	w.checkTermination()
}

func TestCoalescedWritesDoNotDiverge(t *testing.T) {
	for name, initialKeyCount := range snapshotSizes {
		t.Run(name, func(t *testing.T) {
			w, migration := startHotMigration(t, api.PolicyRefuse, initialKeyCount, 1)
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
			require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
		})
	}
}

func TestEveryLimitEndsTheMigration(t *testing.T) {
	for expected, configure := range map[string]func(*world){
		"the retained log has":             func(w *world) { w.limits.MaxLogBytes = 500 * operationBytes },
		"the lag remains after a throttle": func(w *world) { w.limits.MaxThrottleDuration = time.Second },
		"10 cutover attempts failed":       func(w *world) { w.limits.HoldTimeout = time.Microsecond },
		"the destination made no progress": func(w *world) { w.shards[1].leader.commitTail = w.now.Add(40 * time.Second) },
	} {
		t.Run(expected, func(t *testing.T) {
			w, migration := startHotMigration(t, api.PolicyThrottle, 100, 1<<20)
			configure(w)
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
			require.Equal(t, api.MigrationFailed, migration.State)
			require.Contains(t, migration.Message, expected)
			w.checkTermination()
		})
	}
}
