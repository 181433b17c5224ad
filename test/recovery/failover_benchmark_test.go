package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	retryInterval = 50 * time.Millisecond
	// stockClientTimeout caps the figure of go-redis, which keeps using a silent node until it reloads its map.
	stockClientTimeout = 3 * time.Second
)

// BenchmarkFailover reports the time from the fault to the first acknowledged write. Run it with
// -benchtime 10x.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"killed", "paused"} {
		for _, writerCount := range []int{0, 64} {
			b.Run(fmt.Sprintf("%s/writers=%d", fault, writerCount), func(b *testing.B) {
				c := clustertest.Start(b, clustertest.Options{})
				var retrying, stock []time.Duration
				for b.Loop() {
					first, second := measureFailover(b, c, fault, writerCount)
					retrying, stock = append(retrying, first), append(stock, second)
				}
				for name, durations := range map[string][]time.Duration{"": retrying, "go-redis-": stock} {
					slices.Sort(durations)
					b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"median-ms")
					b.ReportMetric(durations[len(durations)-1].Seconds()*1000, name+"max-ms")
				}
			})
		}
	}
}

func measureFailover(b *testing.B, c *clustertest.Cluster, fault string, writerCount int) (retrying, stock time.Duration) {
	leader, stockClient := c.FindLeader(0), redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.ListSeeds(), ContextTimeoutEnabled: true})
	defer stockClient.Close()
	clustertest.WaitUntil(b, "the stock client is connected", func() error { return stockClient.Set(b.Context(), "stock", 1, 0).Err() })
	load, stopLoad := context.WithCancel(b.Context())
	var writers, clients sync.WaitGroup
	for i := range writerCount {
		writers.Go(func() { writePipelines(load, c.ConnectNode(leader.ClientAddress), i) })
	}
	time.Sleep(time.Second)

	startedAt := time.Now()
	if fault == "killed" {
		clients.Go(func() { c.Kill(leader) })
	} else {
		c.Pause(leader)
	}
	time.Sleep(time.Millisecond) // The signal is delivered asynchronously.
	clients.Go(func() {
		ctx, cancel := context.WithTimeout(b.Context(), stockClientTimeout)
		defer cancel()
		for stockClient.Set(ctx, "stock", 1, 0).Err() != nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		stock = time.Since(startedAt)
	})
	writeToAnyReplica(b.Context(), c, leader)
	retrying = time.Since(startedAt)

	clients.Wait()
	stopLoad()
	if fault == "killed" {
		c.Start(leader)
	} else {
		c.Resume(leader)
	}
	writers.Wait()
	c.WaitUntilReady()
	c.RunCLI("verify") // It returns once all replicas have caught up.
	return retrying, stock
}

func writePipelines(ctx context.Context, client *redis.Client, writerIndex int) {
	value := make([]byte, 256)
	for sequence := 0; ctx.Err() == nil; sequence++ {
		if _, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for i := range 16 {
				pipeline.Set(ctx, fmt.Sprint(writerIndex, ":", (16*sequence+i)%2000), value, 0)
			}
			return nil
		}); err != nil {
			return
		}
	}
}

// writeToAnyReplica starts at the failed leader, and tries the next replica after an error or retryInterval.
func writeToAnyReplica(ctx context.Context, c *clustertest.Cluster, failed *clustertest.Process) {
	nodes := c.ListShardNodes(0)
	for i := slices.Index(nodes, failed); ; i++ {
		attempt, cancel := context.WithTimeout(ctx, retryInterval)
		err := c.ConnectNode(nodes[i%len(nodes)].ClientAddress).Set(attempt, "retrying", 1, 0).Err()
		cancel()
		if err == nil {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
