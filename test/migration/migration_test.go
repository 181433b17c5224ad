package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// TestMigration runs its cases on one cluster, each on its own slots of shard 0.
func TestMigration(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	for name, run := range map[string]func(*testing.T, *clustertest.Cluster){
		"a slot moves back and forth under INCR":    testBackAndForth,
		"three shards import and export at once":    testRotation,
		"scripts travel":                            testScripts,
		"scripts loaded up to the cutover travel":   testScriptsAtCutover,
		"a flush removes the scripts of its shard":  testScriptFlush,
		"a TTL extended during the snapshot holds":  testExtendedTTL,
		"a cancel that precedes Handoff rolls back": testCancelWins,
		"a cancel that follows Handoff is refused":  testCancelLoses,
		"a late drain ends the hold":                testLateDrain,
		"the status shows the slowest request":      testSlowestRequest,
		"the destination fetches a lost Activate":   testLostActivate,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster) })
	}
	verifyCluster(t, cluster)
}

func testBackAndForth(t *testing.T, cluster *clustertest.Cluster) {
	client, key := cluster.NewClient(), slot.MakeKey(10, "counter")
	stop, result := make(chan struct{}), make(chan error)
	go func() {
		for expected := int64(1); ; expected++ {
			if count, err := client.Incr(t.Context(), key).Result(); err != nil || count != expected {
				result <- fmt.Errorf("INCR returned %d, expected %d: %w", count, expected, err)
				return
			}
			select {
			case <-stop:
				result <- nil
				return
			default:
			}
		}
	}()
	for round := range 20 {
		cluster.Migrate("10", 1-round%2)
	}
	close(stop)
	require.NoError(t, <-result)
}

func testRotation(t *testing.T, cluster *clustertest.Cluster) {
	ranges := []string{"20-29,31", "40-49", "60,62,64"}
	cluster.Migrate(ranges[1], 1)
	cluster.Migrate(ranges[2], 2)
	client := cluster.NewClient()
	for _, id := range []slot.ID{31, 40, 62} {
		loadKeys(t, client, id, 2000, 1024)
	}
	traffic := startLedger(t, cluster, 20, 31, 45, 64)
	for round := range 6 {
		var started []api.Migration
		for index, slots := range ranges {
			started = append(started, cluster.StartMigration(slots, (index+round+1)%3))
		}
		for _, status := range started {
			final := cluster.WaitForMigration(status)
			require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			require.Greater(t, final.Progress.SnapshotBytes, int64(2000*1024))
		}
	}
	traffic.finish()
	require.NoError(t, traffic.getFailure())
	for _, id := range []slot.ID{31, 40, 62} {
		requireKeys(t, client, id, 2000, 1024)
	}
}

func testScripts(t *testing.T, cluster *clustertest.Cluster) {
	source := cluster.FindLeader(0)
	sourceClient := cluster.NewNodeClient(source)
	inSnapshot := sourceClient.ScriptLoad(t.Context(), "return 'snapshot'").Val()
	point := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindImportChunk)
	started := cluster.StartMigration("70", 1)
	point.waitUntilReached()
	inStream := sourceClient.ScriptLoad(t.Context(), "return 'stream'").Val()
	point.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)

	destinationClient := cluster.NewNodeClient(cluster.FindLeader(1))
	for sha, expected := range map[string]string{inSnapshot: "snapshot", inStream: "stream"} {
		reply, err := destinationClient.EvalSha(t.Context(), sha, []string{slot.MakeKey(70, "")}).Result()
		require.NoError(t, err)
		require.Equal(t, expected, reply)
	}
}

func testScriptFlush(t *testing.T, cluster *clustertest.Cluster) {
	ctx, source := t.Context(), cluster.FindLeader(0)
	sourceClient, destinationClient := cluster.NewNodeClient(source), cluster.NewNodeClient(cluster.FindLeader(1))
	inSnapshot := sourceClient.ScriptLoad(ctx, "return 'flushed from the snapshot'").Val()
	point := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindImportChunk)
	started := cluster.StartMigration("700", 1)
	point.waitUntilReached()
	inStream := sourceClient.ScriptLoad(ctx, "return 'flushed from the stream'").Val()
	sourceClient.ScriptLoad(ctx, "return 'loaded on both'")
	require.NoError(t, destinationClient.ScriptFlush(ctx).Err())
	require.NoError(t, sourceClient.ScriptFlush(ctx).Err())
	onDestination := destinationClient.ScriptLoad(ctx, "return 'loaded on both'").Val()
	afterFlush := sourceClient.ScriptLoad(ctx, "return 'after the flush'").Val()
	point.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
	require.Equal(t, []bool{false, false, true, true}, destinationClient.ScriptExists(ctx, inSnapshot, inStream, onDestination, afterFlush).Val())
}

// testScriptsAtCutover requires each script whose load preceded a read that the source served.
func testScriptsAtCutover(t *testing.T, cluster *clustertest.Cluster) {
	sourceClient, destinationClient := cluster.NewNodeClient(cluster.FindLeader(0)), cluster.NewNodeClient(cluster.FindLeader(1))
	for id := slot.ID(71); id < 79; id++ {
		started := cluster.StartMigration(fmt.Sprint(id), 1)
		var digests []string
		for {
			digest, err := sourceClient.ScriptLoad(t.Context(), fmt.Sprintf("return {%d, %d}", id, len(digests))).Result()
			require.NoError(t, err)
			if err := sourceClient.Exists(t.Context(), slot.MakeKey(id, "")).Err(); err != nil {
				require.ErrorContains(t, err, "MOVED")
				break
			}
			digests = append(digests, digest)
		}
		require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
		for index, digest := range digests {
			isLoaded, err := destinationClient.ScriptExists(t.Context(), digest).Result()
			require.NoError(t, err)
			require.True(t, isLoaded[0], "script %d of %d of slot %d", index+1, len(digests), id)
		}
	}
}

func testExtendedTTL(t *testing.T, cluster *clustertest.Cluster) {
	const originalTTL = 2 * time.Second
	client, key, fields := cluster.NewClient(), slot.MakeKey(80, "hash"), map[string]string{}
	for index := range 1000 {
		fields[fmt.Sprint("field", index)] = formatValue(index, 64)
	}
	require.NoError(t, client.HSet(t.Context(), key, fields).Err())
	point := enableFailpoint(t, cluster, cluster.FindLeader(0), driver.StepSend, protocol.KindImportChunk)
	require.True(t, client.Expire(t.Context(), key, originalTTL).Val())
	originalExpiry := time.Now().Add(originalTTL)
	started := cluster.StartMigration("80", 1)
	point.waitUntilReached()
	require.True(t, client.Expire(t.Context(), key, time.Hour).Val())
	time.Sleep(time.Until(originalExpiry))
	point.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
	require.Equal(t, fields, client.HGetAll(t.Context(), key).Val())
	require.Greater(t, client.TTL(t.Context(), key).Val(), 50*time.Minute)
}

func testCancelWins(t *testing.T, cluster *clustertest.Cluster) {
	traffic := startLedger(t, cluster, 90)
	point := enableFailpoint(t, cluster, cluster.FindLeader(0), driver.StepPropose, protocol.KindHandoff)
	started := cluster.StartMigration("90", 1)
	point.waitUntilReached()
	cancelled, err := cluster.Admin.CancelMigration(t.Context(), started.ID)
	point.disable()
	require.NoError(t, err)
	require.Equal(t, api.MigrationCancelled, cancelled.State)
	traffic.finish()
	waitUntilPurged(t, cluster)
	require.Equal(t, 0, cluster.FindOwner(90).Shard)
}

func testCancelLoses(t *testing.T, cluster *clustertest.Cluster) {
	traffic := startLedger(t, cluster, 100)
	point := enableFailpoint(t, cluster, cluster.FindLeader(0), driver.StepSend, protocol.KindActivate)
	started := cluster.StartMigration("100", 1)
	point.waitUntilReached()
	_, err := cluster.Admin.CancelMigration(t.Context(), started.ID)
	point.disable()
	require.True(t, admin.IsRefusal(err), "%v", err)
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
	traffic.finish()
	require.Equal(t, 1, cluster.FindOwner(100).Shard)
}

// testLateDrain delays the step after the hold past its deadline, writes, and then delivers it.
func testLateDrain(t *testing.T, cluster *clustertest.Cluster) {
	traffic := startLedger(t, cluster, 110)
	point := enableFailpoint(t, cluster, cluster.FindLeader(0), driver.StepHold, protocol.KindHandoff)
	started := cluster.StartMigration("110", 1)
	point.waitUntilReached()
	traffic.waitForProgress()
	point.disable()
	final := cluster.WaitForMigration(started)
	require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	require.GreaterOrEqual(t, final.Progress.PauseMicros, protocol.NewDefaultLimits().HoldTimeout.Microseconds())
	traffic.finish()
	require.NoError(t, traffic.getFailure())
}

// testSlowestRequest runs a long script on the destination, after the migration has ended.
func testSlowestRequest(t *testing.T, cluster *clustertest.Cluster) {
	const script = `local start = os.clock() while os.clock() - start < 0.05 do end return 1`
	final, client := cluster.Migrate("130", 1), cluster.NewClient()
	require.Zero(t, final.Progress.SlowestRequestMicros)
	start := time.Now()
	require.NoError(t, client.Eval(t.Context(), script, []string{slot.MakeKey(130, "key")}).Err())
	observed := time.Since(start)
	clustertest.WaitUntil(t, "the controller has the script's latency", func() error {
		listed, err := cluster.Admin.ListMigrations(t.Context(), final.ID)
		require.NoError(t, err)
		slowest := time.Duration(listed[0].Progress.SlowestRequestMicros) * time.Microsecond
		require.LessOrEqual(t, slowest, observed)
		if slowest < 50*time.Millisecond {
			return fmt.Errorf("the slowest request is %v", slowest)
		}
		return nil
	})
}

func testLostActivate(t *testing.T, cluster *clustertest.Cluster) {
	key := slot.MakeKey(120, "key")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "value", 0).Err())
	source, destination := cluster.FindLeader(0), cluster.FindLeader(1)
	beforeHandoff := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindImportChanges)
	beforeActivate := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindActivate)
	started := cluster.StartMigration("120", 1)
	beforeHandoff.waitUntilReached()
	_, isMoved := redis.IsMovedError(cluster.NewNodeClient(destination).Get(t.Context(), key).Err())
	require.True(t, isMoved, "the destination serves a slot before Handoff")
	beforeHandoff.disable()
	beforeActivate.waitUntilReached()
	require.Equal(t, "value", cluster.NewNodeClient(destination).Get(t.Context(), key).Val())
	address, _ := redis.IsMovedError(cluster.NewNodeClient(source).Get(t.Context(), key).Err())
	require.Equal(t, destination.ClientAddress, address)
	beforeActivate.disable()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
}

func TestMigrationRollsBackIfTheSourcesReadsStall(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	var points []*enabledFailpoint
	for _, node := range cluster.ListShardNodes(sourceShard) {
		points = append(points, enableFailpoint(t, cluster, node, driver.StepEstimate, protocol.KindBeginExport))
	}
	started := cluster.StartMigration("110", destinationShard)
	waitUntilAnyIsReached(t, points)
	time.Sleep(protocol.NewDefaultLimits().StallTimeout)
	final := cluster.WaitForMigration(started)
	require.Equal(t, api.MigrationFailed, final.State)
	require.Contains(t, final.Message, "has not returned")
	for _, point := range points {
		point.disable()
	}
	require.Equal(t, api.MigrationSucceeded, cluster.Migrate("110", destinationShard).State)
}
