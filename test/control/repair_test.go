package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestSparesRepairAShardAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 2})
	require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	cluster.RunCLI("verify")
	nodes := cluster.ListShardNodes(0)
	cluster.Kill(nodes[1:]...)
	clustertest.WaitUntil(t, "the survivor is forced", func() error {
		result := clustertest.RunCommand(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
	cluster.RunCLI("settings", "--repair-delay", "1s")
	waitForStatus(t, cluster, "the spares have replaced both dead replicas", func(status api.ClusterStatus) bool {
		addresses := listClientAddresses(status.Shards[0])
		return !slices.Contains(addresses, nodes[1].ClientAddress) && !slices.Contains(addresses, nodes[2].ClientAddress)
	})
	cluster.Kill(nodes[0])
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindOwner(0)).Get(t.Context(), "key").Val())
}
