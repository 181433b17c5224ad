package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const mebibyte = 1 << 20

func TestRestoreStopsAtTheDiskReserveAndCanBeRepeated(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	forEachTransferPath(t, runFullDiskScenario)
}

func runFullDiskScenario(t *testing.T, path transferPath) {
	const valueCount = 150
	source := clustertest.Start(t, clustertest.Options{})
	client, value := source.NewNodeClient(source.FindLeader(0)), makeRandomText(valueCount*mebibyte)
	smallDirectory := t.TempDir()
	require.NoError(t, client.Set(t.Context(), "small", "saved", 0).Err())
	source.RunCLI("backup", "--dir", smallDirectory)
	for index := range valueCount {
		require.NoError(t, client.Set(t.Context(), fmt.Sprint(index), value[index*mebibyte:][:mebibyte], 0).Err())
	}
	_, err := backup.Create(t.Context(), source.Admin, path.options)
	require.NoError(t, err)
	source.Kill(source.ListNodes()...)

	target := clustertest.Create(t, clustertest.Options{MemoryBytes: 256 * mebibyte})
	for _, node := range target.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + target.GetDataDirectory(node)}
	}
	target.StartAll()
	// The volumes shrink after the restore's check of their size.
	path.options.StallTimeout = 5 * time.Second
	_, err = backup.Restore(t.Context(), target.Admin, path.interruptPhase("restoring", func() {
		for _, node := range target.ListNodes() {
			require.NoError(t, faulthook.SetVolumeCapacity(target.GetDataDirectory(node), 128*mebibyte))
		}
	}))
	require.ErrorContains(t, err, "the disk of shard 0 is full")

	target.Restart(target.ListNodes()...)
	target.WaitUntilReady()
	target.RunCLI("restore", "--dir", smallDirectory, "--replace")
	path.options.ReplacesKeys, path.options.StallTimeout = true, 3*time.Second
	_, err = backup.Restore(t.Context(), target.Admin, path.options)
	require.ErrorContains(t, err, "the backup needs about")
	require.Equal(t, "saved", target.NewClient().Get(t.Context(), "small").Val())
	target.RunCLI("verify")
}

// The shard's own data and log put it inside its reserve, so only the space that they give back decides.
func TestRestoreIsRefusedOnlyIfItCannotFit(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const valueCount = 60
	cluster := clustertest.Create(t, clustertest.Options{MemoryBytes: 256 * mebibyte})
	for _, node := range cluster.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(node)}
	}
	cluster.StartAll()
	// The reserve of these volumes is a third of their size.
	setCapacity := func(capacityBytes int64) {
		for _, node := range cluster.ListNodes() {
			require.NoError(t, faulthook.SetVolumeCapacity(cluster.GetDataDirectory(node), capacityBytes))
		}
	}
	setCapacity(320 * mebibyte)
	client, value, directory := cluster.NewClient(), makeRandomText(valueCount*mebibyte), t.TempDir()
	for index := range valueCount {
		require.NoError(t, client.Set(t.Context(), fmt.Sprint(index), value[index*mebibyte:][:mebibyte], 0).Err())
	}
	cluster.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Set(t.Context(), "later", "kept", 0).Err())

	setCapacity(100 * mebibyte)
	clustertest.RequireFailure(t, "the backup needs about", "restore", "--seed", cluster.GetSeed(), "--dir", directory, "--replace")
	require.Equal(t, "kept", client.Get(t.Context(), "later").Val())

	setCapacity(134 * mebibyte)
	cluster.RunCLI("restore", "--dir", directory, "--replace")
	require.Zero(t, client.Exists(t.Context(), "later").Val())
	for index := range valueCount {
		require.True(t, value[index*mebibyte:][:mebibyte] == client.Get(t.Context(), fmt.Sprint(index)).Val(), "value %d differs", index)
	}
	cluster.RunCLI("verify")
}

func TestRestoreSumsTheReplicasOfOneDisk(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const valueCount = 100
	source := clustertest.Start(t, clustertest.Options{})
	client, value, directory := source.NewClient(), makeRandomText(valueCount*mebibyte), t.TempDir()
	for index := range valueCount {
		require.NoError(t, client.Set(t.Context(), fmt.Sprint(index), value[index*mebibyte:][:mebibyte], 0).Err())
	}
	source.RunCLI("backup", "--dir", directory)
	source.Kill(source.ListNodes()...)

	target := clustertest.Create(t, clustertest.Options{ShardCount: 2, MemoryBytes: 256 * mebibyte})
	for _, node := range target.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + target.Directory}
	}
	target.StartAll()
	client = target.NewClient()
	require.NoError(t, client.Set(t.Context(), "earlier", "kept", 0).Err())
	// Each of the six replicas needs 50 MiB, and 260 MiB are above the reserve.
	require.NoError(t, faulthook.SetVolumeCapacity(target.Directory, 390*mebibyte))
	clustertest.RequireFailure(t, "the backup needs about", "restore", "--seed", target.GetSeed(), "--dir", directory, "--replace")
	require.Equal(t, "kept", client.Get(t.Context(), "earlier").Val())

	require.NoError(t, faulthook.SetVolumeCapacity(target.Directory, 2048*mebibyte))
	target.RunCLI("restore", "--dir", directory, "--replace")
	require.Contains(t, target.RunCLI("verify"), fmt.Sprintf("OK: %d keys", valueCount))
}
