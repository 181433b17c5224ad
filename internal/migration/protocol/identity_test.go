package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// runBesideOtherMigration moves slot 0 from shard 0 to shard 2. At a random time, a controller that has
// lost the record of that migration starts the one that makeOther returns.
func runBesideOtherMigration(t *testing.T, makeOther func(first api.MigrationSpec) api.MigrationSpec) {
	for seed := range uint64(300) {
		w := newWorld(t, seed)
		w.limits.MaxBatchBytes, w.clusterVersion = 2*operationBytes, clusterversion.Latest
		for key := range 8 {
			w.writeKey(0, key)
			w.writeKey(1, key)
		}
		w.runFor(10 * time.Millisecond)
		first := w.admitMigration(slot.NewSet(0), 2, api.PolicyThrottle)
		if seed%2 == 0 {
			require.True(t, w.runUntil(time.Minute, func() bool { return len(w.shards[0].leader.state.exports) > 0 }))
			w.runFor(w.drawDuration(20 * time.Millisecond))
		} else {
			require.True(t, w.runUntil(time.Minute, func() bool { return !w.shards[0].owned.Contains(0) }))
			w.shards[2].replaceLeader(false) // The first Activate is lost.
		}
		w.startMigration(makeOther(first.MigrationSpec))
		w.checkTermination()
	}
}

func TestMigrationsWithOneIDKeepTheirData(t *testing.T) {
	runBesideOtherMigration(t, func(spec api.MigrationSpec) api.MigrationSpec {
		spec.Source, spec.Slots = 1, slot.NewSet(1)
		return spec
	})
}

func TestRepeatedMigrationDoesNotDiscardAHandoff(t *testing.T) {
	runBesideOtherMigration(t, func(spec api.MigrationSpec) api.MigrationSpec {
		spec.ID++
		return spec
	})
}

func TestExportFromTheDestinationDoesNotDiscardAHandoff(t *testing.T) {
	runBesideOtherMigration(t, func(spec api.MigrationSpec) api.MigrationSpec {
		spec.ID, spec.Source, spec.Destination, spec.Slots = spec.ID+1, 2, 1, slot.NewSet(0, 1)
		return spec
	})
}

// Entries of earlier releases replay as they applied there, but the source must keep its copy.
func TestActivateOfADiscardedImportIsRejected(t *testing.T) {
	state, slots := NewState(newMemoryStore()), slot.NewSet(1)
	apply := func(entry Entry) Ack {
		entry.ClusterVersion = clusterversion.Release030
		return state.Apply(0, &entry)
	}
	require.True(t, apply(Entry{Kind: KindBeginImport, Epoch: 2, Spec: &api.MigrationSpec{ID: 2, Slots: slots}}).IsImporting)
	require.Contains(t, apply(Entry{Kind: KindBeginImport, Epoch: 2, Spec: &api.MigrationSpec{ID: 2, Slots: slot.NewSet(2)}}).Rejection, "the ID belongs to")
	apply(Entry{Kind: KindDiscard, Epoch: 3, Spec: &api.MigrationSpec{ID: 3, Slots: slots}})
	require.Empty(t, state.ListImports())
	require.Contains(t, apply(Entry{Kind: KindActivate, Epoch: 2, Slots: &slots}).Rejection, errNoImport.Error())
}

func TestOwnerIsReportedBelowItsLiveExportAfterALaterOneFailed(t *testing.T) {
	state, slots := NewState(newMemoryStore()), slot.NewSet(1)
	state.Apply(1, &Entry{Kind: KindInitialize, Slots: &slots})
	for _, epoch := range []api.Epoch{5, 9} {
		state.Apply(uint64(epoch), &Entry{Kind: KindBeginExport, Epoch: epoch, Spec: &api.MigrationSpec{ID: epoch, Slots: slots}})
	}
	require.EqualValues(t, 4, state.BuildOwnershipReport(0).Slots[0].Epoch)
}

func TestDiscardDoesNotMakeAnOwnedCopyNewer(t *testing.T) {
	state, slots := NewState(newMemoryStore()), slot.NewSet(1)
	state.Apply(1, &Entry{Kind: KindInitialize, Slots: &slots})
	state.Apply(2, &Entry{Kind: KindDiscard, Epoch: 3, ClusterVersion: clusterversion.Latest, Spec: &api.MigrationSpec{ID: 3, Slots: slots}})
	require.Equal(t, api.InitialEpoch, state.BuildOwnershipReport(0).Slots[0].Epoch)
}
