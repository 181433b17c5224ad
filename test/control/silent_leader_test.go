package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestLeaderThatCannotReachTheControllersYields(t *testing.T) {
	t.Parallel()
	for name, shard := range map[string]int{"source": 0, "destination": 1} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true})
			waitForNoWarning(t, cluster)
			cluster.Admin.Close()
			cluster.Admin = admin.NewClient(cluster.ListShardNodes(1 - shard)[0].ClientAddress)
			leader := cluster.FindLeader(shard)
			cluster.Network.Partition([]string{leader.PeerAddress}, localcluster.ListPeerAddresses(cluster.ListControllers()...))
			cluster.Migrate("0", 1)
			cluster.Migrate("0", 0)
			waitForStatus(t, cluster, "another replica leads", func(status api.ClusterStatus) bool {
				return status.IsReady && status.Shards[shard].Leader != leader.ClientAddress
			})
			require.NotEqual(t, leader, cluster.FindLeader(shard))
		})
	}
}
