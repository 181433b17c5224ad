package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

func TestArchiveContinuesThroughMigrationsFailoversAndRestarts(t *testing.T) {
	runContinuityScenario(startArchivedCluster(t))
}

func runContinuityScenario(c *archivedCluster) {
	t := c.t
	events := []func(){
		func() { c.Migrate("0-99", 1) },
		func() { c.Restart(c.FindLeader(1)) },
		func() { c.Migrate("0-49,16300-16383", 0) },
		func() { c.Restart(c.ListNodes()...) },
	}
	times := []string{c.writeValues("0")}
	for _, event := range events {
		event()
		c.WaitUntilReady()
		times = append(times, c.writeValues(fmt.Sprint(len(times))))
	}
	sha, err := c.NewNodeClient(c.FindOwner(5)).ScriptLoad(t.Context(), "return redis.call('GET', KEYS[1])").Result()
	require.NoError(t, err)
	withScript := c.writeValues("last")
	report := c.waitUntilArchived()
	require.Len(t, report.Restorable, 1)
	for _, shard := range report.Shards {
		require.NotEqual(t, c.FindLeader(int(shard.Shard)).PeerAddress, shard.Writer)
	}
	require.Contains(t, c.RunCLI("archive", "status"), "restorable:")
	for index, toTime := range times {
		c.requireRestoredValues(toTime, fmt.Sprint(index))
	}
	c.RunCLI("verify")

	c.Kill(c.Processes...)
	target := startCluster(t, clustertest.Options{ShardCount: 1})
	target.locationArgs = c.locationArgs
	require.Zero(t, target.restoreTime(withScript, "--relay").UndoTime)
	require.Equal(t, "last", target.client.EvalSha(t.Context(), sha, []string{lowKey}).Val())
	clustertest.RequireFailure(t, "holds the archive of cluster", append([]string{"archive", "start", "--seed", target.GetSeed()}, c.locationArgs...)...)
}

func TestOutageOfTheArchiveStallsNoWriteAndLeavesNoGap(t *testing.T) {
	c := startArchivedCluster(t)
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	require.NoError(t, os.Mkdir(c.directory, 0o700))
	stop := startSequence(t, c.client)
	time.Sleep(7 * time.Second)
	require.Less(t, stop(), 100*time.Millisecond)
	beforeMove := c.writeValues("before the move")
	c.Migrate("0-99", 1)
	afterMove := c.writeValues("after the move")
	c.Restart(c.FindLeader(0), c.FindLeader(1))
	time.Sleep(time.Minute)
	clustertest.RequireFailure(t, "has no file archive.id", "archive", "status", "--seed", c.GetSeed())
	require.Contains(t, c.RunCLI("status"), "the archive lacks the changes of over 1m0s")

	require.NoError(t, os.Remove(c.directory), "a node has written to the mount point")
	require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
	require.Len(t, c.waitUntilArchived().Restorable, 1)
	c.requireRestoredValues(beforeMove, "before the move")
	c.requireRestoredValues(afterMove, "after the move")
}

func TestBacklogThatWouldFillTheDisksBecomesAGap(t *testing.T) {
	const mebibyte = 1 << 20
	cluster := clustertest.Create(t, clustertest.Options{MemoryBytes: 128 * mebibyte})
	for _, node := range cluster.ListNodes() {
		node.Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(node)}
	}
	cluster.StartAll()
	cluster.WaitUntilReady()
	for _, node := range cluster.ListNodes() {
		require.NoError(t, faulthook.SetVolumeCapacity(cluster.GetDataDirectory(node), 256*mebibyte))
	}
	c := wrapCluster(t, cluster)
	c.startArchive()
	beforeOutage := c.writeValues("before")
	c.waitUntilArchived()
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	for range 1200 {
		require.NoError(t, c.client.Set(t.Context(), "large", strings.Repeat("x", mebibyte/4), 0).Err())
		time.Sleep(5 * time.Millisecond)
	}
	inGap := c.writeValues("in the gap")
	time.Sleep(6 * time.Second)
	require.Contains(t, c.RunCLI("status"), "the archive has a gap")
	require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
	report := c.waitUntilArchived()
	require.Contains(t, report.Shards[0].GapCause, "no replica has kept the log")
	afterOutage := c.writeValues("after")
	c.requireRefusal("is in a gap", inGap)
	c.requireRestoredValues(beforeOutage, "before")
	c.requireRestoredValues(afterOutage, "after")
}

func TestRemovedShardArchivesItsLastChanges(t *testing.T) {
	c := startArchivedCluster(t)
	require.NoError(t, os.Rename(c.directory, c.directory+".unmounted"))
	toTime := c.writeValues("on both shards")
	c.RunCLI("shard", "drain", "1")
	clustertest.RequireFailure(t, "which the archive lacks", "shard", "remove", "1", "--seed", c.GetSeed())
	c.writeValues("later")
	time.Sleep(20 * time.Second)
	require.NoError(t, os.Rename(c.directory+".unmounted", c.directory))
	time.Sleep(5 * time.Second) // The shard retries at least that often.
	c.RunCLI("shard", "remove", "1")
	clustertest.WaitUntil(t, "the removed nodes are spares", func() error {
		status, err := c.Admin.GetStatus(t.Context())
		if err == nil && (len(status.Spares) != 3 || len(c.waitUntilArchived().Restorable) != 1) {
			return fmt.Errorf("the spares are %v", status.Spares)
		}
		return err
	})
	c.Restart(c.ListShardNodes(1)...)
	c.requireRestoredValues(toTime, "on both shards")
}

func TestTimesOutsideTheArchiveAreRefusedBeforeAnyChange(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 2})
	beforeStart := c.writeValues("before the start")
	c.requireRefusal("is not a location of 'slotkv archive start'", beforeStart)
	c.startArchive()
	beforeStop := c.writeValues("before the stop")
	clustertest.RequireFailure(t, "run 'slotkv archive stop' first", "archive", "start", "--seed", c.GetSeed(), "--dir", t.TempDir())
	require.Contains(t, c.RunCLI("archive", "stop"), "off")
	time.Sleep(time.Second)
	whileStopped := c.writeValues("while stopped")
	c.requireRefusal("is after the end", whileStopped)
	c.startArchive()
	c.requireRefusal("is before the start", beforeStart)
	c.requireRefusal("is in a gap", whileStopped)
	c.requireRefusal("is in a gap", whileStopped, "--tag", lowKey)
	c.requireRefusal("is after the end", "9999-01-01T00:00:00Z")
	c.requireRefusal("is before the start", "0001-01-01T00:00:00Z")
	c.requireRefusal("is no RFC 3339 time with a zone", "2027-01-09T14:00:00")
	clustertest.RequireFailure(t, "--to-time", "restore", "--seed", c.GetSeed(), "--dir", c.directory, "--replace")
	require.Equal(t, 2, strings.Count(clustertest.RequireSuccess(t, "archive", "times", "--dir", c.directory), "restorable:"))

	segments, _ := filepath.Glob(filepath.Join(c.directory, "log/*/*/*.segment"))
	content, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(segments[0], append(slices.Clone(content[:len(content)-1]), ^content[len(content)-1]), 0o600))
	c.requireRefusal("is damaged", beforeStop)
	require.NoError(t, os.Remove(segments[0]))
	c.requireRefusal("no key was changed", beforeStop)
	c.requireValues("while stopped", "while stopped")
	require.NoError(t, os.WriteFile(segments[0], content, 0o600))
	c.requireRestoredValues(beforeStop, "before the stop")
}

func TestForcedRecoveryStartsANewTimeline(t *testing.T) {
	c := startArchivedCluster(t)
	c.writeValues("kept")
	time.Sleep(time.Second)
	survivor := c.FindFollowers(1)[0]
	c.Stop(survivor)
	lostAt := c.writeValues("lost")
	c.waitUntilArchived()
	c.Kill(slices.DeleteFunc(c.ListShardNodes(1), func(node *clustertest.Process) bool { return node == survivor })...)
	c.Start(survivor)
	time.Sleep(5 * time.Second)
	withoutMajority := markTime()
	clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	report := c.waitUntilArchived()
	require.Contains(t, report.Shards[1].GapCause, "forced recovery")
	c.client = c.NewClient()
	c.requireValues("lost", "kept")
	recoveredAt := markTime()
	c.requireRefusal("is in a gap", withoutMajority)
	c.restoreTime(lostAt, "--tag", highKey)
	c.requireValues("lost", "lost")
	c.restoreTime(recoveredAt, "--tag", highKey)
	c.requireValues("lost", "kept")
}

func TestClusterRenewsAndPrunesItsArchive(t *testing.T) {
	c := startArchivedCluster(t, "--retention", "20s")
	countFiles := func() (count int) {
		_ = filepath.WalkDir(c.directory, func(string, os.DirEntry, error) error { count++; return nil })
		return count
	}
	var times []string
	var fileCounts []int
	for round := range 16 {
		times, fileCounts = append(times, c.writeValues(fmt.Sprint(round))), append(fileCounts, countFiles())
		c.Migrate("0-99", 1-round%2)
		time.Sleep(8 * time.Second)
	}
	require.Less(t, fileCounts[15], slices.Max(fileCounts[:8])*5/4, "the numbers of files are %v", fileCounts)
	c.requireRefusal("is before the start", times[10])
	c.requireRestoredValues(times[14], "14")
}

func TestIdleClusterAddsNoObjects(t *testing.T) {
	c := startArchivedCluster(t)
	c.writeValues("idle")
	c.waitUntilArchived()
	segments, _ := filepath.Glob(filepath.Join(c.directory, "log/*/*/*"))
	time.Sleep(30 * time.Second)
	idleAt := markTime()
	c.waitUntilArchived()
	laterSegments, err := filepath.Glob(filepath.Join(c.directory, "log/*/*/*"))
	require.NoError(t, errors.Join(err, c.client.Del(t.Context(), lowKey).Err()))
	require.Equal(t, segments, laterSegments)
	c.requireRestoredValues(idleAt, "idle")
}

func TestRestartKeepsTheRetention(t *testing.T) {
	c := startArchivedCluster(t, "--retention", "720h")
	c.RunCLI("archive", "stop")
	c.startArchive()
	require.Contains(t, c.RunCLI("archive", "status"), "720h")
}

func TestRestartKeepsAGivenBaseIntervalAndRecomputesTheDefault(t *testing.T) {
	c := startArchivedCluster(t, "--retention", "1h")
	c.startArchive("--retention", "720h")
	require.Equal(t, backup.DefaultBaseInterval.Seconds(), c.waitUntilArchived().BaseIntervalSeconds)
	c.startArchive("--retention", "1h", "--base-interval", "24h")
	c.RunCLI("archive", "stop")
	c.startArchive()
	require.Equal(t, (24 * time.Hour).Seconds(), c.waitUntilArchived().BaseIntervalSeconds)
}

func TestNewClusterGetsTheRequiredWatchesOfItsTime(t *testing.T) {
	c := startArchivedCluster(t)
	beforeChange := markTime()
	c.RunCLI("settings", "--require-watch", "*wallet")
	afterChange := markTime()
	c.RunCLI("settings", "--require-watch", "*inventory")
	c.waitUntilArchived()
	c.Kill(c.Processes...)
	target := startCluster(t, clustertest.Options{ShardCount: 1})
	target.locationArgs = c.locationArgs
	target.restoreTime(beforeChange, "--slots", "0")
	require.NotContains(t, target.RunCLI("settings"), "*wallet")
	target.restoreTime(afterChange, "--slots", "0")
	require.Contains(t, target.RunCLI("settings"), "*wallet")
}

func TestDeletedSegmentCausesANewBase(t *testing.T) {
	c := startArchivedCluster(t, "--base-interval", "2m")
	c.writeValues("deleted")
	c.waitUntilArchived()
	segments, _ := filepath.Glob(filepath.Join(c.directory, "log/*-0/*/*.segment"))
	require.NoError(t, os.Remove(segments[0]))
	time.Sleep(32 * time.Second)
	c.requireRestoredValues(markTime(), "deleted")
	require.Contains(t, c.waitUntilArchived().Shards[0].GapCause, "lacks a file")
}

func TestTimesThatNeedADeletedFileAreNotListed(t *testing.T) {
	for _, pattern := range []string{"log/*-0/*/*.segment", "bases/*-0/part-*", "spans/*-0.ended-*"} {
		t.Run(pattern[:3], func(t *testing.T) {
			c := startArchivedCluster(t)
			c.writeValues("deleted")
			c.Migrate("100-199", 1)
			lostAt := markTime()
			c.waitUntilArchived()
			names, _ := filepath.Glob(filepath.Join(c.directory, pattern))
			require.NoError(t, os.Remove(names[0]))
			lostTime, _ := time.Parse(time.RFC3339Nano, lostAt)
			listed, err := backup.ListRestorableTimes(t.Context(), backup.Options{Directory: c.directory})
			require.NoError(t, err)
			report := c.waitUntilArchived()
			for _, r := range slices.Concat(listed, report.Restorable) {
				require.True(t, lostTime.Before(r.First) || lostTime.After(r.Last), "%s is listed in %s", lostAt, r)
			}
			require.Positive(t, report.Shards[0].GapCount)
			c.requireRefusal("no key was changed", lostAt)
			c.requireRestoredValues(markTime(), "deleted")
		})
	}
}

func TestLossOfAWholeShardCountsAsAGap(t *testing.T) {
	c := startArchivedCluster(t)
	beforeLoss, nodes := c.writeValues("before"), c.ListShardNodes(1)
	c.waitUntilArchived()
	c.Kill(nodes...)
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(node)))
	}
	c.Start(nodes...)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
	report := c.waitUntilArchived()
	require.Equal(t, []int{0, 1, 1}, []int{report.Shards[0].GapCount, report.Shards[1].GapCount, len(report.Gaps)})
	require.Contains(t, report.Shards[1].GapCause, "which the location lacks")
	require.Contains(t, c.RunCLI("archive", "status"), "in slots 8192-16383")
	c.requireRestoredValues(beforeLoss, "before")
}

func TestOutdatedCopyAfterAStaleMapIsNeverRestored(t *testing.T) {
	c := startArchivedCluster(t)
	c.writeValues("outdated")
	time.Sleep(time.Second)
	survivor := c.FindFollowers(0)[0]
	c.Stop(survivor)
	c.Migrate("0-99", 1)
	c.writeValues("current")
	c.waitUntilArchived()
	c.Kill(slices.DeleteFunc(slices.Clone(c.Processes), func(process *clustertest.Process) bool { return process == survivor })...)
	c.Start(survivor)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss", "--accept-stale-map")
	time.Sleep(7 * time.Second)
	require.Equal(t, "outdated", c.NewNodeClient(survivor).Get(t.Context(), lowKey).Val())
	duringFork := markTime()
	time.Sleep(7 * time.Second)
	c.Start(slices.Concat(c.ListControllers(), c.ListShardNodes(1))...)
	c.waitUntilArchived()
	c.client = c.NewClient()
	require.NoError(t, c.client.Set(t.Context(), lowKey, "later", 0).Err())
	c.restoreTime(duringFork, "--slots", "5")
	c.requireValues("current", "current")
}
