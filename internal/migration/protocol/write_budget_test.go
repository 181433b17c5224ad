package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// diskBytesPerSecond is a destination that is as slow as importKeysLimit without having a limit.
const diskBytesPerSecond = importKeysLimit * operationBytes

// startSlowDiskMigration moves slot 0 with a snapshot that takes snapshotSeconds.
func startSlowDiskMigration(t *testing.T, policy api.DivergencePolicy, snapshotSeconds int) (*world, *api.Migration) {
	w := newWorld(t, 1)
	w.limits.MaxBatchBytes, w.limits.MaxSnapshotLagBytes = diskBytesPerSecond/20, 2*diskBytesPerSecond
	w.shards[1].diskBytesPerSecond = diskBytesPerSecond
	for key := range snapshotSeconds * importKeysLimit {
		w.writeKey(0, key)
	}
	w.runFor(10 * time.Millisecond)
	return w, w.admitMigration(slot.NewSet(0), 1, policy)
}

// connectionLoad is pipelining clients that together offer hotWritesPerSecond to slot 0.
type connectionLoad struct {
	connectionCount, pipelineDepth int
	// chooseKey returns the key of a write, which also sets its size.
	chooseKey func(w *world) int
}

func chooseNewKey(w *world) int { return w.lastValue }

// start executes each pipeline at once.
func (load connectionLoad) start(w *world, migration *api.Migration) {
	meanInterval := time.Duration(load.connectionCount*load.pipelineDepth) * time.Second / hotWritesPerSecond
	var sendPipeline func()
	sendPipeline = func() {
		resumeAt := w.now.Add(w.drawDuration(2 * meanInterval))
		for range load.pipelineDepth {
			w.lastValue++
			w.submitWrite(operation{0, load.chooseKey(w), w.lastValue})
		}
		if !migration.State.IsTerminal() {
			w.scheduleAt(resumeAt, sendPipeline)
		}
	}
	for range load.connectionCount {
		w.scheduleAfter(w.drawDuration(meanInterval), sendPipeline)
	}
}

func TestThrottleConvergesForAnyConnections(t *testing.T) {
	for name, load := range map[string]connectionLoad{
		"one connection":        {1, 1, chooseNewKey},
		"many connections":      {2000, 1, chooseNewKey},
		"many pipelines":        {200, 16, chooseNewKey},
		"a few deep pipelines":  {4, 200, chooseNewKey},
		"values of mixed sizes": {100, 4, func(w *world) int { return w.lastValue + w.random.IntN(20)/19*20*sizeClass }},
		"values grow under the throttle": {20, 1, func(w *world) int {
			if w.shards[0].leader.throttle.rate == (WriteRate{}) {
				return w.lastValue
			}
			return w.lastValue + 20*sizeClass
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, migration := startSlowDiskMigration(t, api.PolicyThrottle, 1)
			load.start(w, migration)
			var maxLagBytes int64
			require.True(t, w.runUntil(2*time.Minute, func() bool {
				maxLagBytes = max(maxLagBytes, migration.Progress.LagBytes)
				return migration.State.IsTerminal()
			}))
			require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
			// The lag is what arrives before the throttle starts, and one pipeline of each connection.
			require.Less(t, maxLagBytes, int64(10*diskBytesPerSecond+load.connectionCount*load.pipelineDepth*operationBytes))
			w.checkTermination()
		})
	}
}

func TestDivergenceIsDetectedDuringTheSnapshotWithoutAnImportLimit(t *testing.T) {
	const snapshotSeconds = 10
	for _, policy := range []api.DivergencePolicy{api.PolicyRefuse, api.PolicyThrottle} {
		t.Run(string(policy), func(t *testing.T) {
			t.Parallel()
			w, migration := startSlowDiskMigration(t, policy, snapshotSeconds)
			connectionLoad{10, 1, chooseNewKey}.start(w, migration)
			require.True(t, w.runUntil(3*time.Second, func() bool { return migration.State.IsTerminal() || migration.Progress.ThrottlePerSecond > 0 }))
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
			if policy == api.PolicyRefuse {
				require.Contains(t, migration.Message, "does not converge")
				// The encoded writes have longer keys than the snapshot.
				require.InEpsilon(t, importKeysLimit, migration.Progress.AppliesPerSecond, 0.2)
			} else {
				require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
			}
			w.checkTermination()
		})
	}
}

func TestSnapshotWithoutAnImportLimitToleratesWritesThatWillDrain(t *testing.T) {
	for name, start := range map[string]func(*world, *api.Migration){
		"coalesced": connectionLoad{10, 1, func(*world) int { return 0 }}.start,
		"slower": func(w *world, migration *api.Migration) {
			w.repeatUntil(2*time.Second/importKeysLimit, func() bool {
				w.writeKey(0, w.lastValue)
				return migration.State.IsTerminal()
			})
		},
		"faster than a paced snapshot, with a small lag": func(w *world, migration *api.Migration) {
			w.limits.MaxSnapshotLagBytes = NewDefaultLimits().MaxSnapshotLagBytes
			connectionLoad{10, 1, chooseNewKey}.start(w, migration)
			w.scheduleAfter(8*time.Second, func() { w.shards[1].diskBytesPerSecond *= 10 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, migration := startSlowDiskMigration(t, api.PolicyRefuse, 10)
			start(w, migration)
			require.True(t, w.runUntil(time.Minute, func() bool { return migration.State.IsTerminal() }))
			require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
		})
	}
}
