package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (w *world) prepareMigration(timeout time.Duration) *api.Migration {
	w.prepareTimeout = timeout
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	require.True(w.t, w.runUntil(time.Second, func() bool { return migration.State == api.MigrationPrepared }), migration.State)
	return migration
}

func TestPreparedMigrationOutlastsFailoversAndCutsOverAtOnce(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		migration := w.prepareMigration(time.Hour)
		for round := range 4 {
			w.writeKey(0, round)
			w.shards[round%2].replaceLeader(false)
			w.runFor(w.limits.StallTimeout / 2)
			require.Equal(t, api.MigrationPrepared, migration.State, migration.Message)
		}
		require.Less(t, w.shards[0].leader.appliedIndex-w.shards[0].truncatedIndex, uint64(10), "the source keeps its log")
		w.writeKey(0, 9)
		w.releaseMigration(migration)
		require.True(t, w.runUntil(50*time.Millisecond, func() bool { return migration.State == api.MigrationSucceeded }), "seed %d", seed)
		w.checkTermination()
	}
}

func TestPreparedMigrationRollsBackAtItsTimeout(t *testing.T) {
	w := newWorld(t, 1)
	w.writeKey(0, 0)
	migration := w.prepareMigration(5 * time.Second)
	require.True(t, w.runUntil(6*time.Second, func() bool { return migration.State == api.MigrationFailed }))
	require.Contains(t, migration.Message, "was not released")
	require.False(t, w.now.Before(migration.PreparedUntil))
	w.releaseMigration(migration)
	w.checkTermination()
	require.EqualValues(t, 0, w.slotOwners[0])
}

// The simulated host fails the test if the export throttles.
func TestPreparedMigrationThatDivergesRollsBack(t *testing.T) {
	w := newWorld(t, 1)
	migration := w.prepareMigration(time.Hour)
	w.shards[1].diskBytesPerSecond, w.limits.MaxBatchBytes = 100*operationBytes, 4*operationBytes
	w.shards[0].leader.exports[migration.ID].exporter.limits, w.shards[0].leader.exports[migration.ID].exporter.batchBytes = w.limits, w.limits.MaxBatchBytes
	w.repeatUntil(2*time.Millisecond, func() bool {
		w.writeKey(0, w.lastValue%1000)
		return migration.State.IsTerminal()
	})
	require.True(t, w.runUntil(3*w.limits.StallTimeout, func() bool { return migration.State == api.MigrationFailed }))
	require.Contains(t, migration.Message, "does not converge")
}

func TestHandoffIsRejectedBeforeTheRelease(t *testing.T) {
	w := newWorld(t, 1)
	migration := w.prepareMigration(time.Hour)
	source := w.shards[0].leader
	require.Contains(t, source.applyEntry(&Entry{Kind: KindHandoff, Epoch: migration.ID, Index: source.appliedIndex}).Rejection, errNotReleased.Error())
	require.True(t, w.shards[0].owned.Contains(0))
}
