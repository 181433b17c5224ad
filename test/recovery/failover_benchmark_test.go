package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	retryInterval = 50 * time.Millisecond
	// stockClientTimeout caps the figure of a client that keeps using a silent node until it reloads its map.
	stockClientTimeout = 6 * time.Second
)

// BenchmarkFailover reports the time from the fault to the first acknowledged write. Run it with
// -benchtime 10x.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"killed", "paused", "partitioned"} {
		for _, writerCount := range []int{0, 64} {
			b.Run(fmt.Sprintf("%s/writers=%d", fault, writerCount), func(b *testing.B) {
				c := clustertest.Start(b, clustertest.Options{UsesProxies: fault == "partitioned"})
				samples := map[string][]time.Duration{}
				for b.Loop() {
					for name, duration := range measureFailover(b, c, fault, writerCount) {
						samples[name] = append(samples[name], duration)
					}
				}
				for name, durations := range samples {
					slices.Sort(durations)
					b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-median-ms")
					b.ReportMetric(durations[len(durations)-1].Seconds()*1000, name+"-max-ms")
				}
			})
		}
	}
}

// connectStockClients returns a write through each client library, with its default options.
func connectStockClients(b *testing.B, c *clustertest.Cluster) (writes map[string]func(context.Context) error, closeClients func()) {
	goRedis := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.ListSeeds(), ContextTimeoutEnabled: true})
	valkeyGo, err := valkey.NewClient(valkey.ClientOption{InitAddress: c.ListSeeds()})
	require.NoError(b, err)
	writes = map[string]func(context.Context) error{
		"go-redis": func(ctx context.Context) error { return goRedis.Set(ctx, "go-redis", 1, 0).Err() },
		"valkey-go": func(ctx context.Context) error {
			return valkeyGo.Do(ctx, valkeyGo.B().Set().Key("valkey-go").Value("1").Build()).Error()
		},
	}
	for name, write := range writes {
		clustertest.WaitUntil(b, name+" is connected", func() error { return write(b.Context()) })
	}
	return writes, func() {
		_ = goRedis.Close()
		valkeyGo.Close()
	}
}

// measureFailover returns the duration for each client.
func measureFailover(b *testing.B, c *clustertest.Cluster, fault string, writerCount int) map[string]time.Duration {
	leader := c.FindLeader(0)
	writes, closeClients := connectStockClients(b, c)
	defer closeClients()
	writes["retrying"] = func(ctx context.Context) error { return writeToAnyReplica(ctx, c, leader) }
	load, stopLoad := context.WithCancel(b.Context())
	var writers, clients sync.WaitGroup
	for i := range writerCount {
		writers.Go(func() { writePipelines(load, c.ConnectNode(leader.ClientAddress), i) })
	}
	time.Sleep(time.Second)

	startedAt, repair := time.Now(), func() { c.Start(leader) }
	switch fault {
	case "killed":
		clients.Go(func() { c.Kill(leader) })
	case "paused":
		c.Pause(leader)
		repair = func() { c.Resume(leader) }
	default:
		c.Isolate(leader)
		repair = c.Network.Heal
	}
	time.Sleep(time.Millisecond) // A signal is delivered asynchronously.
	var mutex sync.Mutex
	durations := map[string]time.Duration{}
	for name, write := range writes {
		clients.Go(func() {
			ctx, cancel := context.WithTimeout(b.Context(), stockClientTimeout)
			defer cancel()
			for write(ctx) != nil && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			mutex.Lock()
			defer mutex.Unlock()
			durations[name] = time.Since(startedAt)
		})
	}

	clients.Wait()
	stopLoad()
	repair()
	writers.Wait()
	c.WaitUntilReady()
	c.RunCLI("verify") // It returns once all replicas have caught up.
	return durations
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
func writeToAnyReplica(ctx context.Context, c *clustertest.Cluster, failed *clustertest.Process) error {
	nodes := c.ListShardNodes(0)
	for i := slices.Index(nodes, failed); ; i++ {
		attempt, cancel := context.WithTimeout(ctx, retryInterval)
		err := c.ConnectNode(nodes[i%len(nodes)].ClientAddress).Set(attempt, "retrying", 1, 0).Err()
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
