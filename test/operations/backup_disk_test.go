package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

func TestSnapshotIsReleasedBeforeItsGarbageFillsTheDisk(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const valueCount, reserveBytes = 40, 512 * mebibyte
	cluster := clustertest.Create(t, clustertest.Options{MemoryBytes: 256 * mebibyte})
	cluster.NodeArgs = append(cluster.NodeArgs, "--disk-reserve", fmt.Sprint(reserveBytes))
	for _, node := range cluster.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(node)}
	}
	cluster.StartAll()
	client, value, follower := cluster.NewClient(), makeRandomText(valueCount*mebibyte), cluster.FindFollowers(0)[0]
	writeValues := func() {
		for index := range valueCount {
			clustertest.WaitUntil(t, "SET succeeds", func() error {
				return client.Set(t.Context(), fmt.Sprint(index), value[index*mebibyte:][:mebibyte], 0).Err()
			})
		}
	}
	openSnapshot := func() (describeSnapshot func() error) {
		marker := callFirstShard(t, cluster, api.OpenSnapshot, api.OpenSnapshotRequest{IsOnAllReplicas: true})
		return func() error {
			_, err := admin.CallNode(t.Context(), cluster.Admin, follower.ClientAddress, api.DescribeSnapshot, marker.SnapshotID)
			return err
		}
	}
	writeValues()
	describeSnapshot := openSnapshot()
	for range 3 {
		require.NoError(t, describeSnapshot())
		writeValues()
	}

	directory := cluster.GetDataDirectory(follower)
	clustertest.WaitUntil(t, "the follower releases the snapshot", func() error {
		// 1 MiB stays spare however the log shrinks.
		require.NoError(t, faulthook.SetVolumeCapacity(directory, faulthook.MeasureVolumeBytes(directory)+reserveBytes+mebibyte))
		if err := describeSnapshot(); err == nil || !strings.Contains(err.Error(), "had almost filled the disk") {
			return fmt.Errorf("DescribeSnapshot returned %v", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	require.NoError(t, openSnapshot()())
}
