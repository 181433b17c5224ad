package importexport

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const unfinishedImportMessage = "unfinished 'slotkv import live'"

func waitForStatusExitCode(t *testing.T, cluster *clustertest.Cluster, expected int) (output string) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprint("status exits with ", expected), func() error {
		result := clustertest.RunCommand(t, "status", "--seed", cluster.GetSeed())
		if output = result.Stdout; result.ExitCode != expected {
			return fmt.Errorf("the exit code is %d: %s", result.ExitCode, output)
		}
		return nil
	})
	return output
}

func requireKeyCount(t *testing.T, client *redis.ClusterClient, expected int64) {
	t.Helper()
	var keyCount atomic.Int64
	require.NoError(t, client.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error {
		count, err := node.DBSize(ctx).Result()
		keyCount.Add(count)
		return err
	}))
	require.Equal(t, expected, keyCount.Load())
}

func TestUnfinishedImportIsFencedAndReported(t *testing.T) {
	t.Parallel()
	ctx, source, cluster := t.Context(), startScriptedSource(t), clustertest.Start(t, clustertest.Options{ShardCount: 2})
	key, expireAtMillis := slot.MakeKey(0, "session"), time.Now().Add(time.Hour).UnixMilli()
	source.setKey(key, "token", expireAtMillis)
	live := startImport(t, cluster, source.address)
	live.waitForLog("following")
	clustertest.RequireFailure(t, "not every slot is served", "status", "--seed", cluster.GetSeed())
	live.waitForKey(key)

	// The fence outlives a new snapshot, a migration and a failover.
	source.runLocked(func() {
		source.values = map[string]scriptedValue{key: source.values[key], "after-flush": {text: "1"}}
		source.replicateCommand("FLUSHALL")
	})
	live.waitForKey("after-flush")
	live.waitForKey(key)
	cluster.Migrate("0", 1)
	cluster.Restart(cluster.FindLeader(1))
	cluster.WaitUntilReady()
	node := cluster.NewNodeClient(cluster.FindLeader(1))
	for _, args := range [][]any{
		{"ttl", key}, {"set", key, 1}, {"eval", "return 1", 1, key}, {"watch", key}, {"blpop", key, 1}, {"dbsize"}, {"scan", 0},
		{"importslot", "begin", key + "marker", 1, "fenced"}, {"importslot", "apply", key + "marker", 1, 0, 1, 2, "del", key},
	} {
		require.ErrorContains(t, node.Do(ctx, args...).Err(), unfinishedImportMessage, args[0])
	}
	for _, args := range [][]string{
		{"backup", "--dir", filepath.Join(t.TempDir(), "backup")}, {"export", "live", "--output", filepath.Join(t.TempDir(), "dump.rdb")}, {"verify"},
	} {
		result := clustertest.RunCommand(t, append(args, "--seed", cluster.GetSeed())...)
		require.NotZero(t, result.ExitCode, args[0])
		require.Contains(t, result.Stdout+result.Stderr, "live import", args[0])
	}
	clustertest.RequireFailure(t, "another --dir", live.makeArgsWithNewDirectory()...)

	live.requireFinish()
	waitForStatusExitCode(t, cluster, 0)
	require.EqualValues(t, expireAtMillis, live.destination.PExpireTime(ctx, key).Val().Milliseconds())
	requireKeyCount(t, cluster.NewClient(), 2)
	clustertest.RequireFailure(t, "no slot is fenced", "import", "abandon", "--seed", cluster.GetSeed())
}

func TestReleaseAppliesReceivedWritesWithoutTheSource(t *testing.T) {
	t.Parallel()
	ctx, source, cluster := t.Context(), startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	expireAtMillis := time.Now().Add(time.Hour).UnixMilli()
	source.setKey("session", "token", expireAtMillis)
	source.setKey("lock", "holder", time.Now().UnixMilli())
	live := startImport(t, cluster, source.address)
	require.Contains(t, waitForStatusExitCode(t, cluster, 1), "a live import")
	live.waitForKey("session")

	// The unsupported command stops the importer, so the write after it is received and not applied.
	source.runLocked(func() { source.replicateCommands([]string{"SWAPDB", "1", "2"}, []string{"SET", "received", "1"}) })
	live.waitForLog("--skip-unsupported")
	source.stop()
	require.Contains(t, live.finish().Stderr, "slotkv import release")
	args := []string{"import", "release", "--seed", cluster.GetSeed(), "--dir", live.getDirectory(), "--skip-unsupported"}
	clustertest.RequireFailure(t, "--accept-data-loss", args...)
	clustertest.RequireSuccess(t, append(args, "--accept-data-loss")...)

	require.Equal(t, "1", live.destination.Get(ctx, "received").Val())
	require.ErrorIs(t, live.destination.Get(ctx, "lock").Err(), redis.Nil)
	require.EqualValues(t, expireAtMillis, live.destination.PExpireTime(ctx, "session").Val().Milliseconds())
	requireKeyCount(t, live.destination, 2)
	waitForStatusExitCode(t, cluster, 0)
}

func TestImportIsAbandonedOrReleasedWithoutItsDirectory(t *testing.T) {
	t.Parallel()
	ctx, source, cluster := t.Context(), startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	expireAtMillis := time.Now().Add(time.Hour).UnixMilli()
	source.setKey("session", "token", expireAtMillis)
	abandoned := startImport(t, cluster, source.address)
	require.Contains(t, waitForStatusExitCode(t, cluster, 1), "a live import")
	abandoned.waitForKey("session")
	require.Contains(t, cluster.RunCLI("import", "abandon"), "16384 slots")
	// The importer is still running, and must not load its next snapshot into slots that serve clients.
	source.runLocked(func() { source.replicateCommand("FLUSHALL") })
	abandoned.waitForLog("is not fenced")
	require.Contains(t, abandoned.finish().Stderr, "flushed or abandoned")
	requireKeyCount(t, abandoned.destination, 0)

	live := startImport(t, cluster, source.address)
	live.waitForKey("session")
	live.kill()
	require.NoError(t, live.loadFenced("begin", slot.MakeKey(7, "slotkv-import:9"), 1, "shared"))
	cluster.RunCLI("import", "release", "--accept-data-loss")
	require.Contains(t, live.finish().Stderr, "have been released")
	require.EqualValues(t, expireAtMillis, live.destination.PExpireTime(ctx, "session").Val().Milliseconds())
	requireKeyCount(t, live.destination, 1)

	clustertest.RequireFailure(t, "requires an empty cluster", append(abandoned.args, "--restart")...)
	require.NoError(t, live.destination.Set(ctx, slot.MakeKey(0, "key"), 1, 0).Err())
}

func TestImportWithoutFencesResumes(t *testing.T) {
	t.Parallel()
	source, cluster := startScriptedSource(t), clustertest.Start(t, clustertest.Options{})
	source.setKey("session", "token", 0)
	live := startImport(t, cluster, source.address)
	live.waitForKey("session")
	live.kill()
	// Version 0.2.0 leaves the same keys without fences, and a plan without their fields.
	marker, err := live.readFenced("get", slot.MakeKey(0, "slotkv-import")).Text()
	require.NoError(t, err)
	_, err = backup.RunStep(t.Context(), cluster.Admin, api.ImportStepRelease, uint64(live.readImportID("session"))|math.MaxUint32, backup.Options{})
	require.NoError(t, err)
	pipeline := live.destination.Pipeline()
	for id := range slot.ID(slot.Count) {
		pipeline.Set(t.Context(), slot.MakeKey(id, "slotkv-import"), marker, 0)
	}
	_, err = pipeline.Exec(t.Context())
	require.NoError(t, err)
	planPath := filepath.Join(live.getDirectory(), "import.json")
	var plan map[string]any
	require.NoError(t, fsutil.ReadStateFile(planPath, 1, &plan))
	delete(plan, "import_id")
	delete(plan, "is_fenced")
	require.NoError(t, fsutil.WriteStateFile(planPath, 1, plan))
	waitForStatusExitCode(t, cluster, 0)

	live.start()
	waitForStatusExitCode(t, cluster, 1)
	live.requireFinish()
	requireKeyCount(t, live.destination, 1)
}
