package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestLargeSlotIsRestoredAsTablesOverItsCachedKeys(t *testing.T) {
	const valueCount, valueBytes = 80, mebibyte / 4
	cluster, directory := clustertest.Start(t, clustertest.Options{}), filepath.Join(t.TempDir(), "backup")
	client, data := cluster.NewClient(), makeRandomText(valueCount*valueBytes)
	formatKey := func(index int) string { return slot.MakeKey(5, fmt.Sprint(index)) }
	for index := range valueCount {
		require.NoError(t, client.Set(t.Context(), formatKey(index), data[index*valueBytes:][:valueBytes], 0).Err())
	}
	cluster.RunCLI("backup", "--dir", directory)
	require.NoError(t, client.Set(t.Context(), formatKey(valueCount), "later", 0).Err())
	absent := cluster.FindFollowers(0)[0]
	cluster.Kill(absent)

	cluster.RunCLI("restore", "--dir", directory, "--slots", "5", "--replace")
	tables, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(cluster.FindLeader(0)), "staging", "*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for index := range valueCount {
		require.True(t, data[index*valueBytes:][:valueBytes] == client.Get(t.Context(), formatKey(index)).Val(), "value %d", index)
	}
	require.Zero(t, client.Exists(t.Context(), formatKey(valueCount)).Val())

	cluster.Start(absent)
	cluster.WaitUntilReady()
	require.Contains(t, cluster.RunCLI("verify"), "all replicas agree")
	clustertest.WaitUntil(t, "the staged tables are deleted", func() error {
		for _, node := range cluster.ListNodes() {
			if paths, _ := filepath.Glob(filepath.Join(cluster.GetDataDirectory(node), "staging", "*")); len(paths) > 0 {
				return fmt.Errorf("the directories %v exist", paths)
			}
		}
		return nil
	})
}
