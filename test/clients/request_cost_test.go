package clients

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func measureCPUTime(b *testing.B, cluster *clustertest.Cluster, processes []*clustertest.Process) (total time.Duration) {
	for _, p := range processes {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", cluster.GetHandle(p).PID))
		require.NoError(b, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(b, err)
			var runTime time.Duration
			_, err = fmt.Sscan(string(content), &runTime)
			require.NoError(b, err)
			total += runTime
		}
	}
	return total
}

// BenchmarkRequestCost reports the CPU time of three nodes and a router for a SET of 100 bytes to one of 100,000 keys, from 50 connections.
func BenchmarkRequestCost(b *testing.B) {
	for _, depth := range []int{1, 50} {
		for _, wrapper := range []string{"plain", "REQUEST"} {
			b.Run(fmt.Sprintf("depth=%d/%s", depth, wrapper), func(b *testing.B) {
				cluster := clustertest.Start(b, clustertest.Options{})
				router := cluster.StartRouter("--request-timeout", "1m")
				client := redis.NewClient(&redis.Options{Addr: router.ClientAddress, PoolSize: 50, ReadTimeout: time.Minute})
				defer client.Close()
				processes, value := append(cluster.ListNodes(), router), strings.Repeat(rand.Text(), 4)[:100]
				var sentCount atomic.Int64
				var senders sync.WaitGroup
				startTime := measureCPUTime(b, cluster, processes)
				b.ResetTimer()
				for range 50 {
					senders.Go(func() {
						for sentCount.Add(int64(depth))-int64(depth) < int64(b.N) && !b.Failed() {
							pipeline := client.Pipeline()
							for range depth {
								args := []any{"REQUEST", rand.Text()[:16], time.Now().Add(time.Minute).UnixMilli(), "RUN", "SET", mathrand.N(100_000), value}
								if wrapper == "plain" {
									args = args[4:]
								}
								pipeline.Do(b.Context(), args...)
							}
							_, err := pipeline.Exec(b.Context())
							assert.NoError(b, err)
						}
					})
				}
				senders.Wait()
				b.ReportMetric(float64(measureCPUTime(b, cluster, processes)-startTime)/float64(b.N), "server-cpu-ns/op")
			})
		}
	}
}
