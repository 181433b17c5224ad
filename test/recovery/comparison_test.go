package recovery

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (f *shardFixture) getVerifiedPath(node *clustertest.Process) string {
	return filepath.Join(f.GetDataDirectory(node), "store", "VERIFIED")
}

// convertToEarlierRelease needs stopped nodes.
func (f *shardFixture) convertToEarlierRelease(nodes ...*clustertest.Process) {
	for _, node := range nodes {
		require.NoError(f.t, os.Remove(f.getVerifiedPath(node)))
	}
}

// loseFirstKey leaves a consistent store with the right index that lacks key:0, as a lost ingestion does.
func (f *shardFixture) loseFirstKey(node *clustertest.Process) {
	store, err := storage.Open(storage.Options{Directory: filepath.Join(f.GetDataDirectory(node), "store")})
	require.NoError(f.t, err)
	index := store.GetAppliedIndex()
	var builder effects.Builder
	builder.Append(effects.Operation{Slot: slot.HashKey([]byte("key:0")), Kind: effects.OperationDeleteRange})
	store.Apply(builder.Effects)
	store.FinishEntry(index + 1)
	var stream bytes.Buffer
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	_, err = snapshot.WriteTo(&stream)
	snapshot.Close()
	require.NoError(f.t, errors.Join(err, store.Restore(index, &stream), store.Close()))
}

// requireOnlyRebuilt takes nil if no store may have been set aside.
func (f *shardFixture) requireOnlyRebuilt(rebuilt *clustertest.Process) {
	f.requireAllKeys()
	f.waitUntilHealthy()
	for _, node := range f.ListShardNodes(0) {
		_, err := os.Stat(filepath.Join(f.GetDataDirectory(node), "store.damaged"))
		require.Equal(f.t, node == rebuilt, err == nil, "whether %s was rebuilt", node.Name)
		require.FileExists(f.t, f.getVerifiedPath(node))
		f.requireRejoined(node)
	}
}

func TestDivergedStoreIsRebuiltInARollingUpgrade(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.writeKeys(5, 100)
	node := f.FindFollowers(0)[0]
	f.waitUntilHealthy()
	f.Stop(node)
	f.loseFirstKey(node)
	f.convertToEarlierRelease(node)
	f.Start(node)
	f.requireOnlyRebuilt(node)
}

// Only the diverged replica can win the election, and the replica that decides the comparison starts late.
func TestDivergedLeaderServesNothingWhenAllStoresAreUnverified(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	nodes := f.ListShardNodes(0)
	f.writeKeys(5, 100)
	f.stopWithLaggingNode(nodes[1])
	f.loseFirstKey(nodes[0])
	f.convertToEarlierRelease(nodes...)
	f.Start(nodes[:2]...)
	f.requireNoAnswer(nodes[0])
	f.Start(nodes[2])
	f.requireOnlyRebuilt(nodes[0])
}

func TestTwoUnverifiedStoresVerifyEachOther(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	nodes := f.ListShardNodes(0)
	f.writeKeys(5, 100)
	f.Stop(nodes...)
	f.convertToEarlierRelease(nodes...)
	f.Start(nodes[:2]...)
	f.requireAllKeys()
	require.FileExists(t, f.getVerifiedPath(f.FindLeader(0)))
	f.requireOnlyRebuilt(nil)
}

func TestOnlyStoreServesWithoutAComparison(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes...)
	f.convertToEarlierRelease(nodes...)
	require.NoError(t, os.WriteFile(filepath.Join(f.GetDataDirectory(nodes[1]), "REBUILD"), nil, 0o600))
	f.Start(nodes[:2]...)
	f.requireOnlyRebuilt(nodes[1])
}
