package migration

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// loadRandomBytes stores byteCount incompressible bytes in slot id.
func loadRandomBytes(t *testing.T, cluster *clustertest.Cluster, id slot.ID, byteCount int) {
	client, value := cluster.NewClient(), make([]byte, 64<<10)
	for index := range byteCount / len(value) {
		_, _ = rand.Read(value) // It never fails.
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(id, fmt.Sprint("random", index)), value, 0).Err())
	}
}

// startTimedWrites writes to each of slots every 10 ms. stop returns the sorted latencies.
func startTimedWrites(t *testing.T, cluster *clustertest.Cluster, slots ...slot.ID) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	client, latencies := cluster.NewClient(), make([][]time.Duration, len(slots))
	var writers sync.WaitGroup
	for index, id := range slots {
		require.NoError(t, client.Incr(ctx, slot.MakeKey(id, "timed")).Err())
		writers.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				start := time.Now()
				assert.NoError(t, client.Incr(context.Background(), slot.MakeKey(id, "timed")).Err())
				latencies[index] = append(latencies[index], time.Since(start))
			}
		})
	}
	return func() []time.Duration {
		cancel()
		writers.Wait()
		return slices.Sorted(slices.Values(slices.Concat(latencies...)))
	}
}

// limitLinks gives each link a queue that holds a second.
func limitLinks(cluster *clustertest.Cluster, bytesPerSecond int) {
	for _, node := range cluster.ListNodes() {
		host := cluster.GetHost(node)
		host.LinkBytesPerSecond, host.LinkQueue, host.LinkDelay = bytesPerSecond, time.Second, time.Millisecond
	}
}

func countReceivedBytes(cluster *clustertest.Cluster, node *clustertest.Process) int {
	_, received := cluster.GetHost(node).ReadLinkCounters()
	return received.ByteCount
}

func TestMigrationFillsItsLinksAndKeepsTheirQueuesShort(t *testing.T) {
	const id, byteCount, linkRate = 5, 160 << 20, 40 << 20
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, Hardware: &simulator.Hardware{}})
	loadRandomBytes(t, cluster, id, byteCount)
	limitLinks(cluster, linkRate)
	stopWrites := startTimedWrites(t, cluster, id, slot.Count-1)
	start, limits := time.Now(), map[string]bool{}
	ended, err := cluster.Admin.WaitForMigrations(t.Context(), []api.Migration{cluster.StartMigration(fmt.Sprint(id), destinationShard)}, func(current []api.Migration) {
		limits[current[0].Progress.LimitedBy] = true
	})
	require.NoError(t, err)
	require.Equal(t, api.MigrationSucceeded, ended[0].State, ended[0].Message)
	duration, latencies := time.Since(start), stopWrites()
	t.Logf("%v; p50 %v, longest %v; limits %v", duration, latencies[len(latencies)/2], latencies[len(latencies)-1], limits)
	// Packet headers add a sixteenth.
	require.Less(t, duration, byteCount*17/16*time.Second/linkRate*8/5)
	require.Less(t, latencies[len(latencies)/2], 50*time.Millisecond)
	require.Less(t, latencies[len(latencies)-1], 300*time.Millisecond)
	require.Contains(t, fmt.Sprint(limits), "the link to ")
}

// The returning follower shares its machine with a replica that every quorum of another shard needs.
func TestCatchUpKeepsTheQueueOfItsLinkShort(t *testing.T) {
	const byteCount, linkRate = 60 << 20, 20 << 20
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, MachinesPerZone: 1, Hardware: &simulator.Hardware{}})
	absent := cluster.FindFollowers(sourceShard)[0]
	for _, node := range cluster.FindFollowers(destinationShard) {
		if cluster.GetHost(node) != cluster.GetHost(absent) {
			cluster.Kill(node)
			break
		}
	}
	cluster.Kill(absent)
	loadRandomBytes(t, cluster, 5, byteCount)
	time.Sleep(2 * time.Second) // The entries leave the memory.
	limitLinks(cluster, linkRate)
	stopWrites := startTimedWrites(t, cluster, slot.Count-1)
	start, initialBytes := time.Now(), countReceivedBytes(cluster, absent)
	cluster.Start(absent)
	clustertest.WaitUntil(t, "the follower has the entries", func() error {
		if receivedBytes := countReceivedBytes(cluster, absent) - initialBytes; receivedBytes < byteCount {
			return fmt.Errorf("it has received %d bytes", receivedBytes)
		}
		return nil
	})
	duration := time.Since(start)
	time.Sleep(time.Second) // The count includes packet headers, so the last entries are still on their way.
	latencies := stopWrites()
	t.Logf("%v; p50 %v, longest %v", duration, latencies[len(latencies)/2], latencies[len(latencies)-1])
	require.Less(t, duration, byteCount*time.Second/linkRate*3/2)
	require.Less(t, latencies[len(latencies)-1], 200*time.Millisecond)
}

// One replica of the source sends slowly, so the other's parts wait behind its own.
func TestFailoverKeepsTheStagedTables(t *testing.T) {
	extended.Require(t)
	const id, byteCount, linkRate = 5, 320 << 20, 48 << 20
	for name, shard := range map[string]int{"source": sourceShard, "destination": destinationShard} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, Hardware: &simulator.Hardware{}})
			loadRandomBytes(t, cluster, id, byteCount)
			limitLinks(cluster, linkRate)
			observed, leader := cluster.FindFollowers(destinationShard)[0], cluster.FindLeader(shard)
			start, migration := time.Now(), cluster.StartMigration(fmt.Sprint(id), destinationShard)
			time.Sleep(byteCount * time.Second / linkRate * 3 / 5)
			cluster.Kill(leader)
			require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(migration).State)
			t.Logf("%v, %d MiB", time.Since(start), countReceivedBytes(cluster, observed)>>20)
			require.Less(t, time.Since(start), byteCount*time.Second/linkRate*2)
			sender := slices.IndexFunc(cluster.ListShardNodes(sourceShard), func(node *clustertest.Process) bool {
				log, _ := os.ReadFile(cluster.GetLogPath(node))
				return regexp.MustCompile(`reused_parts=[1-9]`).Match(log)
			})
			require.GreaterOrEqual(t, sender, 0, "no staged part was reused")
			cluster.Start(leader)
			verifyCluster(t, cluster)
		})
	}
}
