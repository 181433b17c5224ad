package control

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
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
		simulator.RunSubtest(t, name, func(t *testing.T) {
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

func TestNodesFormNoShardWhileItsIDMayBeInUse(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{SpareCount: 4})
	nodes := cluster.ListNodes()
	cluster.Start(append(cluster.ListControllers(), nodes[:6]...)...)
	cluster.WaitUntilReady()
	restoreControllers := saveControllers(t, cluster)
	cluster.RunCLI("shard", "add", "--nodes", strings.Join(localcluster.ListPeerAddresses(nodes[3:6]...), ","))
	cluster.Migrate("0", 1)
	cluster.Kill(nodes...)
	restoreControllers()

	endpoint := transport.NewEndpoint(transport.Config{ClusterName: cluster.ClusterName})
	defer endpoint.Close()
	request := api.RegisterRequest{NodeIdentity: api.NodeIdentity{PeerAddress: nodes[6].PeerAddress, ClientAddress: nodes[6].ClientAddress}, Shard: new(api.ShardID(1))}
	waitForRefusal := func(expected string) {
		clustertest.WaitUntil(t, "the registration is refused", func() error {
			for _, controller := range cluster.ListControllers() {
				_, err := api.RegisterNode.Call(t.Context(), endpoint, controller.PeerAddress, request)
				if require.Error(t, err); strings.Contains(err.Error(), expected) {
					return nil
				}
			}
			return expectf(false, "no controller answers %q", expected)
		})
	}
	waitForRefusal("a new shard's ID may be in use")
	cluster.Start(nodes[:6]...)
	waitForRefusal("shard 1 already has 3 replicas")
}

// A shard without slots leaves no trace on the others, so its ID can still be assigned again.
func TestAnotherRaftGroupWithTheShardIDReleasesNoReplica(t *testing.T) {
	t.Parallel()
	checkReusedShardID(t, false, func(cluster *clustertest.Cluster, addresses []string) {
		cluster.RunCLI("shard", "add", "--nodes", strings.Join(addresses, ","))
	})
}

// The followers are usually killed before they know that the entry with the group ID is committed.
func TestAnotherRaftGroupReleasesNoReplicaOfANewShard(t *testing.T) {
	t.Parallel()
	checkReusedShardID(t, true, func(cluster *clustertest.Cluster, addresses []string) {
		cluster.Network.SetDelay(addresses, 50*time.Millisecond)
		defer cluster.Network.SetDelay(addresses, 0)
		callController(t, cluster, api.AddShard, api.AddShardRequest{RequestID: "first", Nodes: addresses}, cluster.ListControllers()...)
		clustertest.WaitUntil(t, "shard 1 serves", func() error {
			shard, err := cluster.Admin.GetShard(t.Context(), 1)
			return expectf(shard.IsServing, "shard 1 does not serve: %v", err)
		})
		cluster.Kill(cluster.ListNodes()[3:6]...)
	})
}

// checkReusedShardID kills the nodes after addFirstShard, and lets restored controllers assign its ID again.
func checkReusedShardID(t *testing.T, usesProxies bool, addFirstShard func(cluster *clustertest.Cluster, addresses []string)) {
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 6, UsesProxies: usesProxies})
	restoreControllers := saveControllers(t, cluster)
	nodes := cluster.ListNodes()
	originals, duplicates := nodes[3:6], nodes[6:]
	addFirstShard(cluster, localcluster.ListPeerAddresses(originals...))
	cluster.Kill(nodes...)
	restoreControllers()
	raiseMapVersion(t, cluster)
	cluster.Start(slices.Concat(nodes[:3], duplicates)...)
	waitForStatus(t, cluster, "shard 0 serves, and the spares have registered", func(status api.ClusterStatus) bool {
		return status.IsReady && len(slices.DeleteFunc(status.Spares, func(spare api.NodeStatus) bool { return spare.MapVersion == 0 || spare.IsDown })) == len(duplicates)
	})
	cluster.RunCLI("shard", "add", "--nodes", strings.Join(localcluster.ListPeerAddresses(duplicates...), ","))
	key := slot.MakeKey(0, "key")
	require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(0)).Set(t.Context(), key, "value", 0).Err())
	cluster.Migrate("0", 1)
	cluster.Start(originals...)

	endpoint := transport.NewEndpoint(transport.Config{ClusterName: cluster.ClusterName})
	defer endpoint.Close()
	request := api.ReleaseRequest{Shard: 1, Node: duplicates[0].PeerAddress, GroupID: 1}
	clustertest.WaitUntil(t, "the first group refuses the release", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := api.ConfirmRelease.CallLeader(ctx, endpoint.NewGroup(localcluster.ListPeerAddresses(originals...)), request)
		require.Error(t, err)
		return expectf(strings.Contains(err.Error(), "another Raft group"), "%v", err)
	})

	eraseControllers(t, cluster)
	cluster.Start(cluster.ListControllers()...)
	cluster.RunCLI("recover-controllers")
	waitForStatus(t, cluster, "the map lists the group that owns the slot", func(status api.ClusterStatus) bool {
		for _, node := range duplicates {
			require.DirExists(t, filepath.Join(cluster.GetDataDirectory(node), "store"), "%s deleted its store", node.Name)
		}
		return status.IsReady && describeLayout(status)[1][duplicates[0].ClientAddress]
	})
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindOwner(0)).Get(t.Context(), key).Val())
}
