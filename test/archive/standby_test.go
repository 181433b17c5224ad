package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/standby"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (c *archivedCluster) createStandby(shardCount int) *archivedCluster {
	created := startCluster(c.t, clustertest.Options{ShardCount: shardCount})
	created.RunCLI(append([]string{"standby", "create"}, c.locationArgs...)...)
	return created
}

// startFollower returns a channel with the result of the follower, which stop ends.
func (c *archivedCluster) startFollower(primary *archivedCluster) (result <-chan error, stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	ended := make(chan error, 1)
	go func() { ended <- standby.Follow(ctx, c.Admin, primary.Admin, func(error) {}) }()
	return ended, stop
}

func (c *archivedCluster) waitUntilCopied() {
	now := time.Now()
	clustertest.WaitUntil(c.t, "the standby has the present", func() error {
		report, err := standby.Describe(c.t.Context(), c.Admin)
		if err == nil && report.Cut.Before(now) {
			return fmt.Errorf("the report is %+v", report)
		}
		return err
	})
	time.Sleep(time.Second) // The next batch applies the cut.
}

func (c *archivedCluster) promoteStandby() (report standby.Report) {
	require.NoError(c.t, json.Unmarshal([]byte(c.RunCLI("standby", "promote", "--json")), &report))
	return report
}

func TestStandbyIsPromotedWithAPrefixOfTheLastSecond(t *testing.T) {
	primary, ctx := startArchivedCluster(t), t.Context()
	require.NoError(t, primary.client.Set(ctx, "before", "the load", 0).Err())
	primary.waitUntilArchived()
	copied := primary.createStandby(3)
	first, _ := copied.startFollower(primary)
	second, _ := copied.startFollower(primary)
	primary.RunCLI("settings", "--require-watch", "*wallet")
	sha, err := primary.NewNodeClient(primary.FindOwner(5)).ScriptLoad(ctx, "return 7").Result()
	require.NoError(t, err)
	stop := startSequence(t, primary.client)
	primary.Migrate("0-99", 1)
	copied.Migrate("0-49", 2)
	time.Sleep(6 * time.Second)
	require.ErrorContains(t, copied.client.Del(ctx, "absent").Err(), "READONLY")
	require.ErrorContains(t, copied.NewNodeClient(copied.FindLeader(0)).FlushAll(ctx).Err(), "READONLY")
	require.Equal(t, "the load", copied.client.Get(ctx, "before").Val())
	require.EqualValues(t, 3, copied.client.DBSize(ctx).Val())
	require.Contains(t, copied.RunCLI("standby", "status"), "cut:")
	require.NotContains(t, copied.RunCLI("status"), "fenced")
	copied.RunCLI("verify")
	require.NoError(t, primary.client.Set(ctx, "expiring", 1, 3*time.Second).Err())
	time.Sleep(time.Second)
	stop()
	lostAt := time.Now()
	primary.Kill(primary.Processes...)
	time.Sleep(time.Minute)
	clustertest.RequireFailure(t, "s behind", "standby", "status", "--seed", copied.GetSeed())

	require.WithinDuration(t, lostAt, copied.promoteStandby().Cut, 300*time.Millisecond)
	copied.requireSequencePrefix()
	require.NoError(t, copied.client.Incr(ctx, lowKey).Err())
	require.EqualValues(t, 7, copied.client.EvalSha(ctx, sha, []string{lowKey}).Val())
	require.Contains(t, copied.RunCLI("settings"), "*wallet")
	require.NoError(t, <-first)
	require.NoError(t, <-second)
	clustertest.WaitUntil(t, "the sweeper has deleted the expired key", func() error {
		if count := copied.client.DBSize(ctx).Val(); count != 3 {
			return fmt.Errorf("DBSIZE is %d", count)
		}
		return nil
	})
	clustertest.RequireFailure(t, "no standby", "standby", "promote", "--seed", copied.GetSeed())
}

func TestSwitchLosesNoWriteAndCanBeReversed(t *testing.T) {
	primary, ctx := startArchivedCluster(t), t.Context()
	copied, count := primary.createStandby(1), 0
	for range 2 {
		_, stop := copied.startFollower(primary)
		refusal := make(chan error)
		go func(primary *archivedCluster) {
			client := primary.NewNodeClient(primary.FindOwner(5))
			for ; ; time.Sleep(5 * time.Millisecond) {
				if err := client.Incr(ctx, lowKey).Err(); err != nil {
					refusal <- err
					return
				}
				count++
			}
		}(primary)
		time.Sleep(time.Second)
		copied.RunCLI(slices.Concat([]string{"standby", "switch", "--primary", primary.GetSeed()}, copied.locationArgs)...)
		require.ErrorContains(t, <-refusal, "READONLY")
		stop()
		primary, copied = copied, primary
		count++
		require.EqualValues(t, count, primary.client.Incr(ctx, lowKey).Val())
		require.Contains(t, copied.RunCLI("archive", "status"), "off")
	}
	copied.startFollower(primary)
	copied.waitUntilCopied()
	require.Equal(t, fmt.Sprint(count), copied.client.Get(ctx, lowKey).Val())
	primary.waitUntilArchived()
}

func TestStandbyCopiesFlushesRestoresAndLargeWrites(t *testing.T) {
	primary, ctx := startArchivedCluster(t), t.Context()
	copied, value := primary.createStandby(1), strings.Repeat("x", 1<<20)
	copied.startFollower(primary)
	restoredAt := primary.writeValues("restored")
	require.NoError(t, primary.client.Set(ctx, "flushed", 1, 0).Err())
	require.NoError(t, primary.client.FlushAll(ctx).Err())
	primary.requireRestoredValues(restoredAt, "restored")
	require.NoError(t, primary.client.MSet(ctx, "{a}1", value, "{a}2", value, "{a}3", value, "{a}4", value, "{a}5", value).Err())
	require.NoError(t, primary.client.Del(ctx, "{a}1").Err())
	copied.waitUntilCopied()
	copied.promoteStandby()
	copied.requireValues("restored", "restored")
	require.True(t, value == copied.client.Get(ctx, "{a}5").Val())
	require.EqualValues(t, 6, copied.client.DBSize(ctx).Val())
}

func TestStandbyKeepsItsCutAtAGapAndRefusesOtherClusters(t *testing.T) {
	primary := startArchivedCluster(t)
	clustertest.RequireFailure(t, "is the archive of this cluster", "standby", "create", "--seed", primary.GetSeed(), "--dir", primary.directory, "--replace")
	copied := primary.createStandby(1)
	clustertest.RequireFailure(t, "is a copy of cluster", "standby", "follow", "--seed", copied.GetSeed(), "--primary", copied.GetSeed())
	clustertest.RequireFailure(t, "no standby", "standby", "follow", "--seed", primary.GetSeed(), "--primary", copied.GetSeed())
	copied.RunCLI("standby", "promote")
	copied.startArchive()
	clustertest.RequireFailure(t, "run 'slotkv archive stop'", "standby", "create", "--seed", copied.GetSeed(), "--dir", primary.directory, "--replace")
	copied.RunCLI("archive", "stop")
	copied.RunCLI("standby", "create", "--dir", primary.directory, "--replace")
	primary.writeValues("before the gap")
	primary.RunCLI("archive", "stop")
	primary.writeValues("in the gap")
	primary.startArchive()
	clustertest.RequireFailure(t, "create it again with --replace", "standby", "follow", "--seed", copied.GetSeed(), "--primary", primary.GetSeed())
	clustertest.RequireFailure(t, "--replace", "standby", "create", "--seed", copied.GetSeed(), "--dir", primary.directory)
	clustertest.RequireFailure(t, "is a standby", "restore", "--seed", copied.GetSeed(), "--dir", primary.directory, "--to-time", markTime(), "--slots", "0", "--replace")
	copied.requireValues("before the gap", "before the gap")
	copied.RunCLI("standby", "create", "--dir", primary.directory, "--replace")
	copied.requireValues("in the gap", "in the gap")
}
