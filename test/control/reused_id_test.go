package control

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// raiseMapVersion takes the map version above that of the stopped nodes, so that it shows no staleness.
func raiseMapVersion(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.ListNodes()[0]
	for index := range 100 {
		identity := api.NodeIdentity{PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, Zone: strings.Repeat("z", index%2)}
		callController(t, cluster, api.RegisterNode, api.RegisterRequest{NodeIdentity: identity}, cluster.ListControllers()...)
	}
}

func TestRestoredControllersReuseAMigrationIDWithoutHarm(t *testing.T) {
	t.Parallel()
	const firstSlot = 6000
	for name, test := range map[string]struct {
		secondSlot    slot.ID
		hasFirstEnded bool
	}{"other source": {0, false}, "same source": {firstSlot + 1, false}, "after the end": {0, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
			restoreControllers := saveControllers(t, cluster)
			require.NoError(t, cluster.NewClient().Set(t.Context(), slot.MakeKey(test.secondSlot, "key"), "value", 0).Err())
			first := startSlowMigration(t, cluster, firstSlot, 2)
			if test.hasFirstEnded {
				cluster.RunCLI("import-limit", "--shard", "2", "--keys-per-second", "0")
				require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(first).State)
				cluster.RunCLI("verify")
			}
			cluster.Kill(cluster.ListNodes()...)
			restoreControllers()
			raiseMapVersion(t, cluster)
			request := api.AdmitRequest{RequestID: "second", Moves: []api.Move{{Slots: slot.NewSet(test.secondSlot), Destination: 2}}}
			callController(t, cluster, api.AdmitMigrations, request, cluster.ListControllers()...)
			cluster.StartAll()

			cluster.RunCLI("import-limit", "--shard", "2", "--keys-per-second", "0")
			waitForStatus(t, cluster, "the map shows the first migration", func(status api.ClusterStatus) bool {
				return status.IsReady && status.Shards[2].Slots.Contains(firstSlot)
			})
			clustertest.WaitUntil(t, "the map agrees with the shards", func() error {
				result := clustertest.RunCommand(t, "verify", "--seed", cluster.GetSeed())
				return expectf(result.ExitCode == 0, "%s%s", result.Stdout, result.Stderr)
			})
			require.EqualValues(t, 301, cluster.NewClient().DBSize(t.Context()).Val())
		})
	}
}

func TestShardIsNotAddedWhileItsIDMayBeInUse(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 6})
	restoreControllers := saveControllers(t, cluster)
	nodes := cluster.ListNodes()
	cluster.RunCLI("shard", "add", "--nodes", strings.Join(localcluster.ListPeerAddresses(nodes[3:6]...), ","))
	cluster.Migrate("0", 1)
	cluster.Kill(nodes...)
	restoreControllers()
	raiseMapVersion(t, cluster)
	cluster.Start(nodes[6:]...)
	arguments := []string{"shard", "add", "--nodes", strings.Join(localcluster.ListPeerAddresses(nodes[6:]...), ","), "--seed", nodes[6].ClientAddress}
	clustertest.RequireFailure(t, "a new shard's ID may be in use", arguments...)

	cluster.Start(nodes[:6]...)
	require.Len(t, waitForRebuild(t, cluster, nodes[:6]...).Shards, 2)
	clustertest.RequireSuccess(t, arguments...)
	require.Len(t, runJSON[api.ClusterStatus](t, cluster, "status").Shards, 3)
}

func TestAnotherRaftGroupWithTheShardIDReleasesNoReplica(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{SpareCount: 6})
	nodes := cluster.ListNodes()
	originals, duplicates := nodes[3:6], nodes[6:]
	cluster.Start(append(cluster.ListControllers(), nodes[:6]...)...)
	cluster.WaitUntilReady()
	restoreControllers := saveControllers(t, cluster)
	cluster.RunCLI("shard", "add", "--nodes", strings.Join(localcluster.ListPeerAddresses(originals...), ","))
	key := slot.MakeKey(0, "key")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "value", 0).Err())
	cluster.Migrate("0", 1)
	cluster.Kill(nodes...)
	restoreControllers()
	for _, node := range duplicates {
		node.Shard = 1
	}
	cluster.Start(duplicates...)
	cluster.FindLeader(1)

	endpoint := transport.NewEndpoint(transport.Config{ClusterName: cluster.ClusterName})
	defer endpoint.Close()
	request := api.ReleaseRequest{Shard: 1, Node: originals[0].PeerAddress, GroupID: 1}
	_, err := api.ConfirmRelease.CallLeader(t.Context(), endpoint.NewGroup(localcluster.ListPeerAddresses(duplicates...)), request)
	require.ErrorContains(t, err, "another Raft group")

	cluster.Start(nodes[:3]...)
	waitForStatus(t, cluster, "the controllers have rebuilt their state", func(status api.ClusterStatus) bool { return status.Epoch > api.InitialEpoch })
	cluster.Start(originals...)
	waitForStatus(t, cluster, "the map lists the group that owns the slot", func(status api.ClusterStatus) bool {
		for _, node := range originals {
			require.DirExists(t, filepath.Join(cluster.GetDataDirectory(node), "store"), "%s deleted its store", node.Name)
		}
		return status.IsReady && describeLayout(status)[1][originals[0].ClientAddress]
	})
	clustertest.WaitUntil(t, "the key is served", func() error {
		value, err := cluster.NewNodeClient(cluster.FindOwner(0)).Get(t.Context(), key).Result()
		return expectf(value == "value", "GET returned %q and %v", value, err)
	})
}
