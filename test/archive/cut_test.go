package archive

import (
	"context"
	"errors"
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
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const clockOffset = 2 * time.Second

// startClusterWithClocks returns two shards, and a function that shifts the clock of a node.
func startClusterWithClocks(t *testing.T) (*archivedCluster, func(*clustertest.Process, time.Duration)) {
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2})
	nodes := cluster.ListNodes()
	for index, node := range nodes {
		node.Environment = []string{faulthook.DirectoryVariable + "=" + directories[index]}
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
	for _, node := range c.ListShardNodes(0) {
		shiftClock(node, clockOffset)
	}
	time.Sleep(200 * time.Millisecond)
	return c
}

func (c *archivedCluster) restoreBackup(options backup.Options) {
	options.ReplacesKeys, options.OnProgress = true, nil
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
	}
	stop()
	for name := range faults {
		c.restoreBackup(backup.Options{Directory: filepath.Join(c.directory, name)})
		c.requireSequencePrefix()
	}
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
	c.restoreTime(toTime)
	c.requireSequencePrefix()
}

func TestSlotKeepsItsOrderOnAShardWithASlowerClock(t *testing.T) {
	c := startSkewedCluster(t)
	c.startArchive()
	before := markTime()
	require.NoError(t, c.client.Set(t.Context(), lowKey, "first", 0).Err())
	c.Migrate("0-99", 1)
	require.NoError(t, c.client.Set(t.Context(), lowKey+":second", "second", 0).Err())
	// By the source's clock, the first write follows this time.
	between := markTime()
	time.Sleep(2 * clockOffset)
	for toTime, expectedCount := range map[string]int64{before: 0, between: 0, markTime(): 2} {
		require.Equal(t, expectedCount, c.restoreTime(toTime, "--dry-run").KeyCount)
	}
}

func TestStatusNamesTheNodeWithAWrongClock(t *testing.T) {
	c, shiftClock := startClusterWithClocks(t)
	node := c.FindFollowers(1)[0]
	for offset, expectedCount := range map[time.Duration]int{-time.Second: 1, 20 * time.Millisecond: 0} {
		shiftClock(node, offset)
		time.Sleep(35 * time.Second)
		clustertest.WaitUntil(t, "the warnings are right", func() error {
			status, err := c.Admin.GetStatus(t.Context())
			warnings := strings.Join(status.Warnings, "\n")
			if strings.Count(warnings, "the clock differs") != expectedCount || strings.Count(warnings, node.ClientAddress+", the clock differs") != expectedCount {
				return errors.Join(err, errors.New(warnings))
			}
			return err
		})
	}
}
