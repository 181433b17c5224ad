package archive

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const clockOffset = 2 * time.Second

// startClusterWithClocks returns two shards, and a function that shifts the clock of a node.
func startClusterWithClocks(t *testing.T) (*archivedCluster, clockShifter) {
	return startClusterOnMachines(t, 2, false)
}

// startClusterOnMachines puts one replica of each shard on each of three machines if hasMachineLabels, and otherwise all on one.
func startClusterOnMachines(t *testing.T, shardCount int, hasMachineLabels bool) (*archivedCluster, clockShifter) {
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: shardCount})
	var directories []string
	nodes := cluster.ListNodes()
	for index, node := range nodes {
		directories = append(directories, t.TempDir())
		node.Environment = []string{faulthook.DirectoryVariable + "=" + directories[index]}
		if hasMachineLabels {
			node.Machine = fmt.Sprint("machine-", slices.Index(cluster.ListShardNodes(index/3), node))
		}
	}
	cluster.StartAll()
	cluster.WaitUntilReady()
	return wrapCluster(t, cluster), func(node *clustertest.Process, offset time.Duration) {
		require.NoError(t, faulthook.ShiftClock(directories[slices.Index(nodes, node)], offset))
	}
}

// startSkewedCluster gives the first of two shards a clock that is clockOffset ahead.
func startSkewedCluster(t *testing.T) *archivedCluster {
	c, shiftClock := startClusterWithClocks(t)
	// Most replicas of the second shard miss the step, which has no majority any more when they resume.
	paused, stepped := c.FindFollowers(1), []*clustertest.Process{c.FindLeader(1)}
	c.Pause(paused...)
	shiftClock.stepClocks(slices.Concat(c.ListShardNodes(0), stepped), clockOffset)
	shiftClock.stepClocks(stepped, 0)
	c.Resume(paused...)
	time.Sleep(stepDelay)
	c.WaitUntilReady()
	c.requireSkew()
	return c
}

func (c *archivedCluster) requireSkew() {
	for shard, offset := range []time.Duration{clockOffset, 0} {
		require.WithinDuration(c.t, time.Now().Add(offset), c.NewNodeClient(c.FindLeader(shard)).Time(c.t.Context()).Val(), clockOffset/4, "shard %d", shard)
	}
}

func (c *archivedCluster) restoreBackup(options backup.Options) {
	options.ReplacesKeys, options.Slots = true, valueSlots
	_, err := backup.Restore(c.t.Context(), c.Admin, options)
	require.NoError(c.t, err)
}

func TestBackupIsOneCutWhateverTheClocksAndFailures(t *testing.T) {
	c := startSkewedCluster(t)
	faults := map[string]func(){
		"no fault":      func() {},
		"migration":     func() { c.Migrate("0-99", 1) },
		"lost follower": func() { c.Restart(c.FindFollowers(1)[0]) },
		"lost cut": func() {
			for _, follower := range c.FindFollowers(1) {
				c.Restart(follower)
				c.WaitUntilReady()
				time.Sleep(2 * time.Second)
			}
		},
	}
	stop := startSequence(t, c.client)
	time.Sleep(100 * time.Millisecond)
	for name, fault := range faults {
		injectOnce := sync.OnceFunc(fault)
		options := backup.Options{Directory: filepath.Join(c.directory, name), Concurrency: 1, OnProgress: func(backup.Progress) { injectOnce() }}
		summary, err := backup.Create(t.Context(), c.Admin, options)
		require.NoError(t, err, name)
		require.NotZero(t, summary.CutAt, "%s: %s", name, summary.NoCutReason)
		c.requireSkew()
	}
	stop()
	for name := range faults {
		c.restoreBackup(backup.Options{Directory: filepath.Join(c.directory, name)})
		c.requireSequencePrefix()
	}
}

func TestBackupIsOneCutOverLongRoundTrips(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the latency is that of the simulated network")
	}
	c := startCluster(t, clustertest.Options{ShardCount: 2})
	c.writeValues("expected")
	network := simulator.GetWorld()
	previousLatency := network.Latency
	network.Latency = 150 * time.Millisecond // No round trip is below shard.MaxCutHold.
	summary, err := backup.Create(t.Context(), c.Admin, backup.Options{Directory: c.directory})
	network.Latency = previousLatency
	require.NoError(t, err)
	require.NotZero(t, summary.CutAt, summary.NoCutReason)
	c.writeValues("later")
	c.restoreBackup(backup.Options{Directory: c.directory})
	c.requireValues("expected", "expected")
}

func TestAbandonedHoldsDelayNoWriteForLong(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 2})
	leader, stop := c.NewNodeClient(c.FindLeader(0)), startSequence(t, c.client)
	heldCount := 0
	for cutID := range 400 {
		if leader.Do(t.Context(), "SLOTKV", "NODE", "snapshot.hold_for_cut", fmt.Sprintf(`{"shard":0,"cut_id":%d}`, cutID)).Err() == nil {
			heldCount++
		}
		time.Sleep(5 * time.Millisecond)
	}
	require.Greater(t, heldCount, 3)
	longest := stop()
	require.Greater(t, longest, 100*time.Millisecond)
	require.Less(t, longest, 250*time.Millisecond)
	err := leader.Do(t.Context(), "SLOTKV", "NODE", "snapshot.finish_cut", `{"shard":0,"cut_id":0}`).Err()
	require.ErrorContains(t, err, "the hold of the cut has ended")
}

func TestBackupHoldsNoShardWhileAnotherIsDown(t *testing.T) {
	c := startCluster(t, clustertest.Options{ShardCount: 3})
	stop := startSequence(t, c.client)
	time.Sleep(time.Second)
	c.Kill(c.ListShardNodes(1)...)
	_, err := backup.Create(context.Background(), c.Admin, backup.Options{Directory: c.directory, StallTimeout: 5 * time.Second})
	require.ErrorContains(t, err, "no cut of all shards succeeded")
	require.Less(t, stop(), 100*time.Millisecond)
}

func TestRestoredTimeHoldsAPrefixOfARoutersWrites(t *testing.T) {
	c := startSkewedCluster(t)
	c.startArchive()
	stop := startSequence(t, c.NewNodeClient(c.StartRouter()))
	time.Sleep(clockOffset + 500*time.Millisecond)
	toTime := markTime()
	time.Sleep(200 * time.Millisecond)
	stop()
	c.requireSkew()
	c.restoreTime(toTime, "--slots", valueSlots.String())
	c.requireSequencePrefix()
}

func TestSlotKeepsItsOrderOnAShardWithASlowerClock(t *testing.T) {
	c := startSkewedCluster(t)
	c.startArchive()
	before := markTime()
	require.NoError(t, c.client.Set(t.Context(), lowKey, "first", 0).Err())
	c.Migrate("0-99", 1)
	require.NoError(t, c.client.Set(t.Context(), lowKey+":second", "second", 0).Err())
	// By the source's clock, the first write follows this time. By the destination's, its base of the slots precedes it.
	time.Sleep(clockOffset / 2)
	between := markTime()
	time.Sleep(2 * clockOffset)
	c.requireSkew()
	for toTime, expectedCount := range map[string]int64{before: 0, between: 0, markTime(): 2} {
		require.Equal(t, expectedCount, c.restoreTime(toTime, "--dry-run", "--slots", valueSlots.String()).KeyCount)
	}
}

func TestOneWrongClockIsReportedAndReachesNoTimestamp(t *testing.T) {
	c, shiftClock := startClusterWithClocks(t)
	c.startArchive()
	node := c.FindLeader(1)
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 20 * time.Millisecond} {
		shiftClock(node, offset)
		var times []string
		for _, delay := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
			time.Sleep(delay)
			times = append(times, c.writeValues(fmt.Sprint(offset, len(times))))
		}
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		if warnings := strings.Join(status.Warnings, "\n"); offset.Abs() == time.Hour {
			require.Contains(t, warnings, "on "+node.ClientAddress+", the clock differs")
		} else {
			require.Empty(t, warnings)
		}
		for index, toTime := range times {
			c.restoreTime(toTime, "--tag", highKey)
			require.Equal(t, fmt.Sprint(offset, index), c.client.Get(t.Context(), highKey).Val())
		}
	}
}

func TestNodeThatStartsWithAWrongClockAdoptsThatOfItsPeers(t *testing.T) {
	c, shiftClock := startClusterWithClocks(t)
	c.startArchive()
	node := c.FindFollowers(1)[0]
	shiftClock(node, time.Hour)
	c.Restart(node)
	time.Sleep(3 * time.Second)
	c.RunCLI("shard", "transfer-leadership", "1", "--to", node.ClientAddress)
	toTime := c.writeValues("expected")
	c.writeValues("later")
	c.requireRestoredValues(toTime, "expected")
}
