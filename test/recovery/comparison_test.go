package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/record"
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

func (f *shardFixture) requireLastingOutage(nodes ...*clustertest.Process) {
	for range 30 {
		time.Sleep(time.Second)
		for _, node := range nodes {
			require.Error(f.t, f.ConnectNode(node.ClientAddress).Exists(f.t.Context(), "key:0").Err(), "%s answered", node.Name)
		}
	}
}

func TestOnlyStoreServesWithoutAComparison(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes...)
	f.convertToEarlierRelease(nodes...)
	require.NoError(t, os.WriteFile(filepath.Join(f.GetDataDirectory(nodes[1]), "REBUILD"), nil, 0o600))
	f.Start(nodes[:2]...)
	f.requireOnlyRebuilt(nodes[1])
}

func TestLogOnlyLeaderHandsOverToAnUnverifiedStore(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.stopWithLaggingNode(nodes[0])
	f.convertToEarlierRelease(nodes...)
	require.NoError(t, os.RemoveAll(filepath.Join(f.GetDataDirectory(nodes[1]), "store")))
	f.Start(nodes[:2]...)
	f.requireAllKeys()
}

// The only running store lacks a key. Neither its copy nor a backup may preserve that.
func TestCopyOfAnUnverifiedStoreConfirmsNothing(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes...)
	f.loseFirstKey(nodes[0])
	f.convertToEarlierRelease(nodes[0])
	require.NoError(t, os.RemoveAll(filepath.Join(f.GetDataDirectory(nodes[1]), "store")))
	f.Start(nodes[:2]...)
	f.setKeys("value", "other")
	clustertest.WaitUntil(t, "the replica without a store has a copy", func() error {
		_, err := os.Stat(filepath.Join(f.GetDataDirectory(nodes[1]), "store", "UNVERIFIED-COPY"))
		return err
	})
	time.Sleep(15 * time.Second)
	for _, node := range nodes[:2] {
		require.NoFileExists(t, f.getVerifiedPath(node))
	}
	result := clustertest.RunCommand(t, "backup", "--dir", filepath.Join(t.TempDir(), "backup"), "--seed", nodes[0].ClientAddress)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, storage.ErrUnverified.Error())

	f.Start(nodes[2])
	clustertest.WaitUntil(t, "both stores are rebuilt", func() error {
		_, originErr := os.Stat(f.getVerifiedPath(nodes[0]))
		_, copyErr := os.Stat(f.getVerifiedPath(nodes[1]))
		return errors.Join(originErr, copyErr)
	})
	f.requireAllKeys()
	require.NoDirExists(t, filepath.Join(f.GetDataDirectory(nodes[2]), "store.damaged"))
}

func TestOnlyStoreIsAcceptedOnceAllPeersHaveAnswered(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes...)
	f.convertToEarlierRelease(nodes...)
	for _, node := range nodes[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(f.GetDataDirectory(node), "store")))
	}
	f.Start(nodes[:2]...)
	f.requireAllKeys()
	require.NoFileExists(t, f.getVerifiedPath(nodes[0]))
	f.Start(nodes[2])
	f.waitUntilHealthy()
	require.NoDirExists(t, filepath.Join(f.GetDataDirectory(nodes[0]), "store.damaged"))
}

// Neither the intact store nor a salvage of the others may serve.
func TestOnlyStoreOfRelease020NeedsAForcedRecovery(t *testing.T) {
	f, nodes, _ := startShardWithTruncatedLogs(t)
	f.Stop(nodes...)
	f.convertToEarlierRelease(nodes...)
	for _, node := range nodes[1:] {
		require.NoError(t, os.WriteFile(filepath.Join(f.GetDataDirectory(node), "REBUILD"), nil, 0o600))
	}
	for _, node := range nodes {
		path := f.findStoreFile(node, "OPTIONS-*")
		options, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(options, []byte(" block_size=4096"), []byte(" block_size=8192")), 0o600))
	}
	f.Start(nodes...)
	f.requireLastingOutage(nodes...)
	f.Stop(nodes...)
	f.Start(nodes[0])
	f.retryCommand("force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
	f.requireAllKeys()
}

func TestTwoStoresThatDifferWaitForTheThird(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	nodes := f.ListShardNodes(0)
	f.writeKeys(5, 100)
	f.stopWithLaggingNode(nodes[1])
	f.loseFirstKey(nodes[0])
	f.convertToEarlierRelease(nodes...)
	f.Start(nodes[:2]...)
	f.requireLastingOutage(nodes[:2]...)
	f.Start(nodes[2])
	f.requireOnlyRebuilt(nodes[0])
}

func (f *shardFixture) findStoreFile(node *clustertest.Process, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(f.GetDataDirectory(node), "store", pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	return paths[len(paths)-1]
}

// exportTables writes the slots of a stopped node as tables, and the rest of its store as a stream.
func (f *shardFixture) exportTables(store *storage.Store) (paths []string, received storage.ReceivedTables) {
	snapshot, directory, remainder := store.TakeSnapshot(slot.NewFullSet()), f.t.TempDir(), new(bytes.Buffer)
	defer snapshot.Close()
	for part := range snapshot.IterateParts(slot.NewFullSet(), storage.Cursor{}, 1<<30) {
		var table bytes.Buffer
		_, err := part.WriteDelta(&table)
		paths = append(paths, filepath.Join(directory, fmt.Sprint(len(paths))))
		require.NoError(f.t, errors.Join(err, os.WriteFile(paths[len(paths)-1], table.Bytes(), 0o600)))
	}
	_, err := snapshot.WriteSlots(remainder, slot.Set{})
	require.NoError(f.t, err)
	return paths, storage.ReceivedTables{Slots: snapshot.ListStoredSlots(), Remainder: remainder}
}

// restoreAsRelease020 overwrites all keys, and leaves node stopped after a restore without a marker, whose first ingestion has the old values.
func (f *shardFixture) restoreAsRelease020(node *clustertest.Process) {
	stopAndOpenStore := func() *storage.Store {
		f.waitUntilHealthy()
		f.Stop(node)
		store, err := storage.Open(storage.Options{Directory: filepath.Join(f.GetDataDirectory(node), "store")})
		require.NoError(f.t, err)
		return store
	}
	store := stopAndOpenStore()
	basePaths, _ := f.exportTables(store)
	require.NoError(f.t, store.Close())
	keyCount := len(f.acknowledged)
	clear(f.acknowledged)
	f.writeKeys(keyCount, 200)

	store = stopAndOpenStore()
	deltaPaths, received := f.exportTables(store)
	received.BasePaths, received.DeltaPaths = basePaths, deltaPaths
	err := store.RestoreTables(store.GetAppliedIndex(), func(string) (storage.ReceivedTables, error) { return received, nil })
	require.NoError(f.t, errors.Join(err, store.Close(), os.Remove(f.findStoreFile(node, "marker.restore.*"))))
	f.convertToEarlierRelease(node)
}

// truncateManifest reports false if the MANIFEST has no more than lostRecordCount records.
func (f *shardFixture) truncateManifest(node *clustertest.Process, lostRecordCount int) bool {
	path := f.findStoreFile(node, "MANIFEST-*")
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	var endOffsets []int64
	records := record.NewReader(bytes.NewReader(content), 0)
	for next, err := records.Next(); !errors.Is(err, io.EOF); next, err = records.Next() {
		require.NoError(f.t, err)
		_, err = io.Copy(io.Discard, next)
		require.NoError(f.t, err)
		endOffsets = append(endOffsets, records.Offset())
	}
	if lostRecordCount >= len(endOffsets) {
		return false
	}
	require.NoError(f.t, os.Truncate(path, endOffsets[len(endOffsets)-1-lostRecordCount]))
	return true
}

func TestLostManifestSuffixNeverUndoesARestoreOfRelease020(t *testing.T) {
	// Pebble writes the last two records in either order, and only one order has a prefix that needs the comparison.
	const maxSweepCount = 12
	f := startShard(t, clustertest.Options{})
	f.writeKeys(20, 100)
	for range maxSweepCount {
		if f.requireRejoinAfterEachLostSuffix(f.ListShardNodes(0)[0]) > 0 {
			return
		}
	}
	t.Fatal("no prefix of the MANIFEST needed the comparison")
}

// requireRejoinAfterEachLostSuffix returns the number of prefixes of the MANIFEST whose damage only the comparison has found.
func (f *shardFixture) requireRejoinAfterEachLostSuffix(node *clustertest.Process) (divergedCount int) {
	t := f.t
	damagedDirectory := filepath.Join(f.GetDataDirectory(node), "store.damaged")
	for lostRecordCount := 0; ; lostRecordCount++ {
		require.NoError(t, os.RemoveAll(damagedDirectory))
		clear(f.acknowledged)
		f.writeKeys(20, 100)
		if f.restoreAsRelease020(node); !f.truncateManifest(node, lostRecordCount) {
			f.waitUntilHealthy()
			return divergedCount
		}
		f.waitUntilHealthy()
		f.requireRejoined(node)
		if _, err := os.Stat(filepath.Join(damagedDirectory, "DIVERGED")); err == nil {
			divergedCount++
		}
		if lostRecordCount == 0 {
			require.NoDirExists(t, damagedDirectory)
		}
	}
}
