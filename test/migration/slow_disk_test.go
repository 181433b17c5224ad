package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestMigrationCompletesOnSlowDisks(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator sets the latency of a sync")
	}
	extended.Require(t)
	t.Parallel()
	const id = 5
	for _, latency := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		for name, slowShards := range map[string][]int{"source": {sourceShard}, "destination": {destinationShard}, "both": {sourceShard, destinationShard}} {
			simulator.RunSubtest(t, fmt.Sprint(name, " ", latency), func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
				hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 2_000, valueBytes: 4096}
				hash.loadFields(t, cluster.NewClient())
				setSyncLatency := func(latency time.Duration) {
					for _, shard := range slowShards {
						for _, node := range cluster.ListShardNodes(shard) {
							simulator.GetWorld().FindProgram(cluster.GetHandle(node).PID).GetDisk().SyncLatency = latency
						}
					}
				}
				setSyncLatency(latency)
				traffic := startLedger(t, cluster, id)
				defer startLargeWrites(t, cluster, id)()
				ended := cluster.WaitForMigration(cluster.StartMigration(fmt.Sprint(id), destinationShard))
				require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
				traffic.waitForProgress()
				// Syncs of 500 ms can cause a handover of a second, which exhausts the redirects of the final reads.
				setSyncLatency(time.Millisecond)
				time.Sleep(4 * latency)
				traffic.finish()
				hash.requireFields(t, cluster.NewClient())
			})
		}
	}
}

// startLargeWrites writes more during one slow commit than Handoff can carry.
func startLargeWrites(t *testing.T, cluster *clustertest.Cluster, id slot.ID) (stop func()) {
	client := cluster.NewClient()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index := range 8 {
		writers.Go(func() {
			for clock.Sleep(ctx, rand.N(200*time.Millisecond)) == nil {
				client.Set(ctx, slot.MakeKey(id, fmt.Sprint("value", index)), formatValue(index, 16<<10), 0)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}
