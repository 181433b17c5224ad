package migration

import (
	"context"
	"crypto/rand"
	"fmt"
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

func TestMigrationFillsItsLinksAndKeepsTheirQueuesShort(t *testing.T) {
	const id, byteCount, linkRate = 5, 96 << 20, 24 << 20
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, Hardware: &simulator.Hardware{}})
	loadRandomBytes(t, cluster, id, byteCount)
	for _, node := range cluster.ListNodes() {
		host := cluster.GetHost(node)
		host.LinkBytesPerSecond, host.LinkQueue, host.LinkDelay = linkRate, time.Second, time.Millisecond
	}
	stopWrites := startTimedWrites(t, cluster, id, slot.Count-1)
	start, limits := time.Now(), map[string]bool{}
	ended, err := cluster.Admin.WaitForMigrations(t.Context(), []api.Migration{cluster.StartMigration(fmt.Sprint(id), destinationShard)}, func(current []api.Migration) {
		limits[current[0].Progress.LimitedBy] = true
	})
	require.NoError(t, err)
	require.Equal(t, api.MigrationSucceeded, ended[0].State, ended[0].Message)
	duration, latencies := time.Since(start), stopWrites()
	t.Logf("%v; p50 %v, longest %v; limits %v", duration, latencies[len(latencies)/2], latencies[len(latencies)-1], limits)
	require.Less(t, duration, byteCount*time.Second/linkRate*5/4)
	require.Less(t, latencies[len(latencies)/2], 50*time.Millisecond)
	require.Less(t, latencies[len(latencies)-1], 300*time.Millisecond)
	require.Contains(t, fmt.Sprint(limits), "the link to ")
}
