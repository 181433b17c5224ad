package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.SimulateTests(m) }

// lowKey starts on the first shard, and highKey on the last.
var lowKey, highKey = slot.MakeKey(5, "value"), slot.MakeKey(slot.Count-5, "value")

// valueSlots are those of lowKey and highKey. A restore of all slots costs seconds in the simulator.
var valueSlots = slot.NewSet(5, slot.Count-5)

type archivedCluster struct {
	*clustertest.Cluster
	t         *testing.T
	client    *redis.ClusterClient
	directory string
	// locationArgs name the archive.
	locationArgs []string
}

func startCluster(t *testing.T, options clustertest.Options) *archivedCluster {
	return wrapCluster(t, clustertest.Start(t, options))
}

func wrapCluster(t *testing.T, cluster *clustertest.Cluster) *archivedCluster {
	c := &archivedCluster{directory: filepath.Join(t.TempDir(), "archive"), Cluster: cluster, t: t}
	c.client, c.locationArgs = c.NewClient(), []string{"--dir", c.directory}
	return c
}

func startArchivedCluster(t *testing.T, startArgs ...string) *archivedCluster {
	c := startCluster(t, clustertest.Options{ShardCount: 2})
	c.startArchive(startArgs...)
	return c
}

func (c *archivedCluster) startArchive(args ...string) {
	c.RunCLI(slices.Concat([]string{"archive", "start"}, c.locationArgs, args)...)
}

// markTime returns a time that no write shares.
func markTime() string {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

// writeValues sets lowKey and highKey, and returns a time at which they have that value.
func (c *archivedCluster) writeValues(value string) string {
	for _, key := range []string{lowKey, highKey} {
		clustertest.WaitUntil(c.t, key+" is written", func() error { return c.client.Set(c.t.Context(), key, value, 0).Err() })
	}
	return markTime()
}

func (c *archivedCluster) requireValues(expectedLow, expectedHigh string) {
	c.t.Helper()
	ctx := c.t.Context()
	require.Equal(c.t, []string{expectedLow, expectedHigh}, []string{c.client.Get(ctx, lowKey).Val(), c.client.Get(ctx, highKey).Val()})
}

func (c *archivedCluster) makeRestoreArgs(toTime string, args ...string) []string {
	return slices.Concat([]string{"restore", "--seed", c.GetSeed(), "--to-time", toTime, "--replace", "--json"}, c.locationArgs, args)
}

func (c *archivedCluster) restoreTime(toTime string, args ...string) (summary backup.Summary) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(clustertest.RequireSuccess(c.t, c.makeRestoreArgs(toTime, args...)...)), &summary))
	return summary
}

func (c *archivedCluster) requireRestoredValues(toTime, expected string) {
	c.t.Helper()
	c.restoreTime(toTime, "--slots", valueSlots.String())
	c.requireValues(expected, expected)
}

func (c *archivedCluster) requireRefusal(expectedMessage, toTime string, args ...string) {
	c.t.Helper()
	clustertest.RequireFailure(c.t, expectedMessage, c.makeRestoreArgs(toTime, args...)...)
}

// waitUntilArchived returns the report once the time of the call is restorable.
func (c *archivedCluster) waitUntilArchived() (report backup.ArchiveReport) {
	now := time.Now()
	clustertest.WaitUntil(c.t, "the archive has the present", func() (err error) {
		report, err = backup.DescribeArchive(c.t.Context(), c.Admin)
		if count := len(report.Restorable); err == nil && (count == 0 || report.Restorable[count-1].Last.Before(now)) {
			return fmt.Errorf("the report is %+v", report)
		}
		return err
	})
	return report
}

// startSequence increments lowKey and highKey in turn. stop returns the longest time of one write.
func startSequence(t *testing.T, client redis.Cmdable) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	var longest time.Duration
	writer.Go(func() {
		for count := 0; ctx.Err() == nil; count++ {
			sentAt := time.Now()
			if err := client.Incr(context.Background(), []string{lowKey, highKey}[count%2]).Err(); err != nil {
				t.Errorf("write %d of the sequence has failed: %v", count, err)
				return
			}
			longest = max(longest, time.Since(sentAt))
			time.Sleep(5 * time.Millisecond)
		}
	})
	stop = func() time.Duration {
		cancel()
		writer.Wait()
		return longest
	}
	t.Cleanup(func() { stop() })
	return stop
}

func (c *archivedCluster) requireSequencePrefix() {
	c.t.Helper()
	low, _ := c.client.Get(c.t.Context(), lowKey).Int()
	high, _ := c.client.Get(c.t.Context(), highKey).Int()
	require.Positive(c.t, low+high)
	require.Contains(c.t, []int{0, 1}, low-high, "the keys have %d and %d writes", low, high)
}
