//go:build extended

package importexport

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestStandaloneSourceDoesNotRelyOnTheImporter(t *testing.T) {
	ctx, primary := t.Context(), startServer(t, t.TempDir(), "--shutdown-timeout", "3600")
	// The importer connects first, so FAILOVER considers it before the replica.
	replica := startServer(t, t.TempDir(), "--replicaof", "127.0.0.1", "0", "--shutdown-timeout", "3600")
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primary.address, replica.address)
	connection := primary.Conn()
	live.waitForWrites(primary.Client)
	require.NoError(t, connection.Set(ctx, "payment", 1, 0).Err())
	live.waitForKey("payment")
	require.Equal(t, int64(0), connection.Do(ctx, "wait", 1, 500).Val())

	primary.run(t, "config", "set", "min-replicas-to-write", 1)
	primary.waitForText(t, "min_slaves_good_slaves:0", "info", "replication")
	require.ErrorContains(t, primary.Set(ctx, "refused", 1, 0).Err(), "NOREPLICAS")
	primary.run(t, "config", "set", "min-replicas-to-write", 0)
	live.waitForWrites(primary.Client)

	replica.run(t, "replicaof", "127.0.0.1", primary.port)
	replica.waitForText(t, "master_link_status:up", "info", "replication")
	live.waitForWrites(primary.Client)
	primary.run(t, "failover")
	replica.waitForText(t, "role:master", "info", "replication")
	primary.waitForText(t, "master_link_status:up", "info", "replication")
	live.waitForWrites(replica.Client)

	// SHUTDOWN waits for every connected replica until shutdown-timeout.
	replica.run(t, "set", "last", 1)
	go replica.Shutdown(ctx)
	clustertest.WaitUntil(t, "the primary has exited", func() error {
		if replica.Ping(ctx).Err() == nil {
			return fmt.Errorf("%s answers PING", replica.address)
		}
		return nil
	})
	live.waitForKey("last")
	require.NotContains(t, live.readLog(), "new snapshot")
}

func TestImporterNeverConnectsToAServingPrimaryByDefault(t *testing.T) {
	primary, cluster := startServer(t, t.TempDir()), clustertest.Start(t, clustertest.Options{})
	live := startImport(t, cluster, primary.address)
	live.kill()
	live.args = slices.DeleteFunc(live.args, func(argument string) bool { return argument == "--follow-primary" })
	primary.waitForText(t, "connected_slaves:0", "info", "replication")
	clustertest.RequireFailure(t, "has no replica to follow", live.makeArgsWithNewDirectory()...)

	replica := startServer(t, t.TempDir(), "--replicaof", "127.0.0.1", fmt.Sprint(primary.port))
	replica.waitForText(t, "master_link_status:up", "info", "replication")
	live.start()
	live.waitForWrites(primary.Client)
	require.Contains(t, primary.run(t, "info", "replication"), "connected_slaves:1\r")
	live.requireFinish()
}

func TestImporterFollowsAReplicaOfAPrimaryWithMinReplicas(t *testing.T) {
	ctx, primary := t.Context(), startServer(t, t.TempDir(), "--min-replicas-to-write", "1", "--min-replicas-max-lag", "3600")
	startReplica := func() *server {
		replica := startServer(t, t.TempDir(), "--replicaof", "127.0.0.1", fmt.Sprint(primary.port), "--min-replicas-to-write", "1")
		primary.waitForText(t, fmt.Sprintf("port=%d,state=online", replica.port), "info", "replication")
		return replica
	}
	replica, otherDatabase := startReplica(), primary.Conn()
	// The stream after the replica's snapshot continues in database 1, without a SELECT.
	require.NoError(t, otherDatabase.Select(ctx, 1).Err())
	primary.run(t, "set", "balance", 100)
	require.NoError(t, otherDatabase.Set(ctx, "cached", 1, 0).Err())
	replica.waitForText(t, "db1:", "info", "keyspace")
	require.NoError(t, otherDatabase.FlushDB(ctx).Err())
	replica.waitForText(t, "cmdstat_flushdb", "info", "commandstats")
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primary.address)
	live.waitForKey("balance")
	require.NoError(t, otherDatabase.Set(ctx, "balance", 0, 0).Err())
	live.waitForLog("key of database 1")
	live.kill()
	live.args = append(live.args, "--skip-unsupported")
	live.start()
	live.waitForWrites(primary.Client)
	require.NotContains(t, live.readLog(), "new snapshot")
	require.Contains(t, primary.run(t, "info", "replication"), "connected_slaves:1\r")

	replica.kill()
	live.waitForLog("none is online")
	require.ErrorContains(t, primary.Set(ctx, "refused", 1, 0).Err(), "NOREPLICAS")
	replica = startReplica()
	live.waitForWrites(primary.Client)

	replica.run(t, "replicaof", "no", "one")
	require.ErrorContains(t, replica.Set(ctx, "refused", 1, 0).Err(), "NOREPLICAS")
	live.requireFinish()
	require.Equal(t, "100", live.destination.Get(ctx, "balance").Val())
}

func TestImporterChangesItsReplicaAtAFailoverOfAClusterWithMinReplicas(t *testing.T) {
	primaries, _ := startSourceCluster(t, 1)
	primary, replica := primaries[0], startClusterNode(t)
	replica.meet(t, primary)
	replica.run(t, "cluster", "replicate", primary.run(t, "cluster", "myid"))
	replica.waitForText(t, "master_link_status:up", "info", "replication")
	for _, node := range []*server{primary, replica} {
		node.run(t, "config", "set", "min-replicas-to-write", 1)
	}
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), primary.address)
	live.waitForWrites(primary.Client)
	require.NotContains(t, primary.run(t, "info", "replication"), "port=0")
	promoteReplica(t, primary, replica)
	live.waitForWrites(replica.Client)
	require.NotContains(t, replica.run(t, "info", "replication"), "port=0")
	live.requireFinish()
}

func TestSourceMigratesASlotDuringTheImport(t *testing.T) {
	primaries, source := startSourceCluster(t, 1)
	owner, replica, target := primaries[0], startClusterNode(t), startClusterNode(t)
	replica.meet(t, owner)
	replica.run(t, "cluster", "replicate", owner.run(t, "cluster", "myid"))
	replica.waitForText(t, "master_link_status:up", "info", "replication")
	target.meet(t, owner)
	target.waitForText(t, "cluster_state:ok", "cluster", "info")
	owner.waitForText(t, target.run(t, "cluster", "myid").(string), "cluster", "nodes")
	owner.run(t, "set", "{b}order", "paid")
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), owner.address)
	live.waitForWrites(source)

	// Valkey fails SETSLOT unless every replica of version 8 or later acknowledges it.
	const slotOfKey = 3300
	target.run(t, "cluster", "setslot", slotOfKey, "importing", owner.run(t, "cluster", "myid"))
	owner.run(t, "cluster", "setslot", slotOfKey, "migrating", target.run(t, "cluster", "myid"))
	owner.run(t, "migrate", "127.0.0.1", target.port, "{b}order", 0, clustertest.WaitTimeout.Milliseconds())
	require.Contains(t, live.finish().Stderr, "open slots [3300->-")
}

func TestSourceWithNullEndpointsIsImported(t *testing.T) {
	// Only 127.0.0.2 reaches the nodes, so an empty host, which means the local machine, does not.
	primaries, source := startSourceCluster(t, 2)
	require.NoError(t, source.Set(t.Context(), "a", 1, 0).Err())
	require.NoError(t, source.Set(t.Context(), "b", 1, 0).Err())
	for _, primary := range primaries {
		primary.run(t, "config", "set", "cluster-node-timeout", 3_600_000, "cluster-preferred-endpoint-type", "unknown-endpoint", "bind", "127.0.0.2")
	}
	address := fmt.Sprint("127.0.0.2:", primaries[0].port)
	require.Contains(t, clustertest.Start(t, clustertest.Options{}).RunCLI("import", "live", "--source", address, "--dir", t.TempDir(), "--finish"), "2 keys")
}

func TestFinishRefusesASourceThatSentinelMonitors(t *testing.T) {
	t.Parallel()
	source := startServer(t, t.TempDir())
	live := startImport(t, clustertest.Start(t, clustertest.Options{}), source.address)
	live.waitForLog("following")
	subscription := source.Subscribe(t.Context(), "__sentinel__:hello", "news")
	defer subscription.Close()
	_, err := subscription.Receive(t.Context())
	require.NoError(t, err)
	require.Regexp(t, "GET-MASTER-ADDR-BY-NAME does not name "+source.address+".*SENTINEL REMOVE", live.finish().Stderr)
	require.NoError(t, subscription.Unsubscribe(t.Context(), "__sentinel__:hello"))
	for range 2 {
		_, err = subscription.Receive(t.Context())
		require.NoError(t, err)
	}
	live.requireFinish()
}
