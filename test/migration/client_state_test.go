package migration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// rawClient is one connection that follows no redirect.
type rawClient struct {
	t    *testing.T
	conn *respclient.Connection
}

func dialRawClient(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Process) rawClient {
	conn, err := cluster.Admin.DialNode(t.Context(), node.ClientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	return rawClient{t, conn}
}

// requireReply sends an inline command, unless it is empty, and expects a part of the next reply.
func (c rawClient) requireReply(command, expected string) {
	c.t.Helper()
	_, err := fmt.Fprintln(c.conn, command)
	require.NoError(c.t, err)
	reply, err := c.conn.ReadRaw()
	require.NoError(c.t, err)
	require.Contains(c.t, strings.ReplaceAll(string(reply), "\r\n", " "), expected)
}

func TestConnectionStateAcrossValkeyMigrationCommand(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	source, destination := cluster.FindLeader(sourceShard), cluster.FindLeader(destinationShard)
	key, list, channel := slot.MakeKey(7, "key"), slot.MakeKey(7, "list"), slot.MakeKey(7, "channel")
	transaction, watcher := dialRawClient(t, cluster, source), dialRawClient(t, cluster, source)
	blocked, subscriber := dialRawClient(t, cluster, source), dialRawClient(t, cluster, source)
	transaction.requireReply("MULTI\nSET "+key+" 1", "+OK")
	transaction.requireReply("", "+QUEUED")
	// A client that waits for the reply to MULTI is redirected too.
	unpipelined, unpipelinedKey := dialRawClient(t, cluster, source), slot.MakeKey(7, "unpipelined")
	unpipelined.requireReply("MULTI", "+OK")
	unpipelined.requireReply("INCR "+unpipelinedKey, "+QUEUED")
	watcher.requireReply("WATCH "+key, "+OK")
	blocked.requireReply("PING\nBLPOP "+list+" 0", "+PONG")
	subscriber.requireReply("SSUBSCRIBE "+channel, "ssubscribe")

	operator, target := dialRawClient(t, cluster, source), cluster.NewNodeClient(destination)
	operator.requireReply("CLUSTER MIGRATESLOTS SLOTSRANGE 0 9 NODE "+target.ClusterMyID(t.Context()).Val(), "+OK")
	moved := "-MOVED 7 " + destination.ClientAddress
	blocked.requireReply("", moved)
	subscriber.requireReply("", "sunsubscribe")
	transaction.requireReply("EXEC", moved)
	unpipelined.requireReply("EXEC", moved)
	watcher.requireReply("MULTI", "+OK")
	watcher.requireReply("SET "+key+" 2", "+QUEUED")
	watcher.requireReply("EXEC", "*-1")

	blocked, subscriber = dialRawClient(t, cluster, destination), dialRawClient(t, cluster, destination)
	blocked.requireReply("PING\nBLPOP "+list+" 0", "+PONG")
	subscriber.requireReply("SSUBSCRIBE "+channel, "ssubscribe")
	require.NoError(t, target.RPush(t.Context(), list, "element").Err())
	require.NoError(t, target.SPublish(t.Context(), channel, "news").Err())
	blocked.requireReply("", "element")
	subscriber.requireReply("", "news")
	require.Zero(t, target.Exists(t.Context(), key, list, unpipelinedKey).Val())

	clustertest.WaitUntil(t, "the destination reports success", func() error {
		if status := fmt.Sprint(target.Do(t.Context(), "CLUSTER", "GETSLOTMIGRATIONS").Val()); !strings.Contains(status, "success") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	operator.requireReply("CLUSTER GETSLOTMIGRATIONS", "EXPORT $11 slot_ranges $3 0-9")
	operator.requireReply("CLUSTER CANCELSLOTMIGRATIONS", "-ERR No migrations ongoing")

	point := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindImportChunk)
	operator.requireReply("CLUSTER MIGRATESLOTS SLOTSRANGE 10 19 NODE "+target.ClusterMyID(t.Context()).Val(), "+OK")
	point.waitUntilReached()
	operator.requireReply("CLUSTER CANCELSLOTMIGRATIONS", "+OK")
	point.disable()
	operator.requireReply("CLUSTER GETSLOTMIGRATIONS", "state $9 cancelled")
}

func TestFlushAllCoversExactlyTheOwnedSlotsInEveryPhase(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, movingSlot := cluster.NewClient(), slot.ID(0)
	for _, phase := range []struct {
		shard int
		step  string
		kind  protocol.Kind
		owner int
	}{
		{sourceShard, driver.StepSend, protocol.KindBeginImport, sourceShard},
		{destinationShard, driver.StepReceive, protocol.KindImportChunk, sourceShard},
		{destinationShard, driver.StepAcknowledge, protocol.KindImportChunk, sourceShard},
		{sourceShard, driver.StepHold, protocol.KindHandoff, sourceShard},
		{sourceShard, driver.StepSend, protocol.KindActivate, destinationShard},
		{sourceShard, driver.StepPropose, protocol.KindPurge, destinationShard},
	} {
		for flushedShard := range 2 {
			movingSlot++
			owners := map[string]int{
				slot.MakeKey(movingSlot, "key"): phase.owner, slot.MakeKey(1000, "key"): sourceShard, slot.MakeKey(16000, "key"): destinationShard,
			}
			for key := range owners {
				require.NoError(t, client.Set(t.Context(), key, 1, 0).Err())
			}
			point := enableFailpoint(t, cluster, cluster.FindLeader(phase.shard), phase.step, phase.kind)
			started := cluster.StartMigration(fmt.Sprint(movingSlot), destinationShard)
			point.waitUntilReached()
			require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(flushedShard)).FlushAll(t.Context()).Err())
			point.disable()
			// A hold that is stopped may use up its attempts.
			if state := cluster.WaitForMigration(started).State; phase.step != driver.StepHold {
				require.Equal(t, api.MigrationSucceeded, state)
			}
			for key, owner := range owners {
				var expected error
				if owner == flushedShard {
					expected = redis.Nil
				}
				require.Equal(t, expected, client.Get(t.Context(), key).Err(), "key %s after FLUSHALL on shard %d at %v", key, flushedShard, phase)
			}
			if flushedShard == destinationShard && phase.owner != destinationShard && cluster.FindOwner(movingSlot).Shard == destinationShard {
				require.ErrorContains(t, cluster.NewNodeClient(cluster.FindLeader(sourceShard)).FlushAll(t.Context()).Err(), "UNKNOWNOUTCOME")
				require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(destinationShard)).FlushAll(t.Context()).Err())
			}
			if flushedShard == destinationShard {
				require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(sourceShard)).FlushAll(t.Context()).Err())
			}
		}
	}
	waitUntilPurged(t, cluster)
	cluster.RunCLI("verify")
}
