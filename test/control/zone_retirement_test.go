package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// BenchmarkZoneRetirement retires the zone of the controllers' leader while a stock client increments counters through a router.
func BenchmarkZoneRetirement(b *testing.B) {
	const shardCount, nodesPerMachine, valueCount, valueBytes = 12, 6, 6000, 100_000
	cluster := clustertest.Create(b, clustertest.Options{ShardCount: shardCount, SpareCount: shardCount, MemoryBytes: 256 << 20})
	for index, node := range cluster.ListNodes() {
		zone, position := index%api.ReplicaCount, index/api.ReplicaCount
		if node.Shard == localcluster.NoShard {
			zone, position = api.ReplicaCount, index%shardCount
		}
		node.Zone, node.Machine = fmt.Sprint("z", zone), fmt.Sprint("z", zone, "-m", position/nodesPerMachine)
	}
	for zone, controller := range cluster.ListControllers() {
		controller.Zone, controller.Machine = fmt.Sprint("z", zone), fmt.Sprint("z", zone, "-m0")
	}
	cluster.StartAll()
	standby := cluster.AddController()
	standby.Zone, standby.Machine = "z3", "z3-m0"
	standby.Controllers = strings.Join(localcluster.ListPeerAddresses(cluster.ListControllers()[1:]...), ",")
	cluster.Start(standby)
	client := redis.NewClient(&redis.Options{Addr: cluster.StartRouter().ClientAddress})
	defer client.Close()
	value := make([]byte, valueBytes)
	for index := range valueCount {
		_, _ = rand.Read(value)
		require.NoError(b, client.Set(b.Context(), fmt.Sprint("value", index), value, 0).Err())
	}
	time.Sleep(5 * time.Second)
	quiet := measureWrites(b, client, func() { time.Sleep(10 * time.Second) })
	retirement := measureWrites(b, client, func() {
		startedAt := time.Now()
		cluster.RunCLI("machine", "drain", "--zone", "z0")
		b.ReportMetric(time.Since(startedAt).Seconds(), "drain-s")
		cluster.Stop(slices.DeleteFunc(slices.Clone(cluster.Processes), func(p *clustertest.Process) bool { return p.Zone != "z0" })...)
		cluster.RunCLI("machine", "forget", "--zone", "z0")
		time.Sleep(6 * time.Second) // The leaders spread to the new zone.
	})
	require.Contains(b, cluster.RunCLI("verify"), "OK")
	b.ReportMetric(slices.Max(quiet), "longest-quiet-write-ms")
	b.ReportMetric(slices.Max(retirement), "longest-write-ms")
	b.ReportMetric(float64(len(retirement)), "writes")
}

// measureWrites checks 3,200 increments a second during operation, and returns their milliseconds from the intended send time.
func measureWrites(b *testing.B, client *redis.Client, operation func()) []float64 {
	const interval, countersPerWriter = 20 * time.Millisecond, 50
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var writers errgroup.Group
	latencies := make([][]float64, 64)
	for writer := range latencies {
		writers.Go(func() error {
			prefix, dueAt := rand.Text(), time.Now().Add(interval*time.Duration(writer)/time.Duration(len(latencies)))
			for count := int64(0); clock.Sleep(ctx, time.Until(dueAt)) == nil; count, dueAt = count+1, dueAt.Add(interval) {
				value, err := client.Incr(b.Context(), fmt.Sprint(prefix, count%countersPerWriter)).Result()
				if expected := count/countersPerWriter + 1; value != expected {
					return errors.Join(fmt.Errorf("INCR returned %d, expected %d", value, expected), err)
				}
				latencies[writer] = append(latencies[writer], time.Since(dueAt).Seconds()*1000)
			}
			return nil
		})
	}
	operation()
	cancel()
	require.NoError(b, writers.Wait())
	return slices.Concat(latencies...)
}
