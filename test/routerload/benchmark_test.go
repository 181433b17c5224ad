// Package routerload measures a router with one processor, as a real process. Set TMPDIR to a tmpfs to leave out the disk.
package routerload

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var connectionCount = flag.Int("connections", 1000, "connections of the benchmarks of memory, handovers and storms")

type fixture struct {
	*testing.B
	cluster *clustertest.Cluster
	router  *clustertest.Process
	tls     *tls.Config
}

func startFixture(b *testing.B, routerArgs ...string) *fixture {
	cluster := clustertest.Start(b, clustertest.Options{ShardCount: 1})
	cluster.Environment = append(cluster.Environment, "GOMAXPROCS=1")
	return &fixture{B: b, cluster: cluster, router: cluster.StartRouter(append(routerArgs, "--request-timeout", "1m")...)}
}

func (f *fixture) readRouterStat() procfs.ProcStat {
	process, err := procfs.NewProc(f.cluster.GetHandle(f.router).PID)
	require.NoError(f, err)
	stat, err := process.Stat()
	require.NoError(f, err)
	return stat
}

type client struct {
	net.Conn
	reader *resp.ReplyReader
}

func (f *fixture) connectClient(address string) *client {
	conn, err := net.Dial("tcp", address)
	require.NoError(f, err)
	socket := conn
	f.Cleanup(func() { socket.Close() })
	if f.tls != nil {
		conn = tls.Client(conn, f.tls)
	}
	c := &client{conn, resp.NewReplyReader(conn)}
	f.callCommand(c, "GET", "absent")
	return c
}

func (f *fixture) callCommand(c *client, args ...string) time.Duration {
	start := time.Now()
	_, err := c.Write(wire.AppendCommand(nil, args...))
	require.NoError(f, err)
	reply, err := c.reader.ReadRaw()
	require.NoError(f, err)
	if reply[0] == '-' {
		assert.Fail(f, string(reply))
	}
	return time.Since(start)
}

// connectClients opens up to 1,000 connections at a time.
func (f *fixture) connectClients(count int) []*client {
	clients := make([]*client, count)
	runConcurrently(min(count, 1000), count, func(_, index int) { clients[index] = f.connectClient(f.router.ClientAddress) })
	return clients
}

func runConcurrently(workerCount, jobCount int, run func(workerIndex, jobIndex int)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for workerIndex := range workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= int64(jobCount); count = startedCount.Add(1) {
				run(workerIndex, int(count-1))
			}
		})
	}
	workers.Wait()
}

// buildCommand gives half of the traffic to 316 of 100,000 keys.
func buildCommand(name string) []string {
	key := fmt.Sprint("key", int(math.Pow(100_000, rand.Float64())))
	if name == "SET" {
		return []string{name, key, strings.Repeat("v", 100)}
	}
	return []string{name, key}
}

func computePercentile(latencies []time.Duration, percent int) (milliseconds float64) {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000
}

func BenchmarkUnpipelinedRequests(b *testing.B) {
	for _, name := range []string{"SET", "GET"} {
		b.Run(name, func(b *testing.B) {
			const requestCount = 50_000
			f := startFixture(b)
			clients := f.connectClients(200)
			sendRequests := func(name string) {
				runConcurrently(len(clients), requestCount, func(index, _ int) { f.callCommand(clients[index], buildCommand(name)...) })
			}
			sendRequests("SET")
			before := f.readRouterStat()
			for b.Loop() {
				sendRequests(name)
			}
			b.ReportMetric(float64(b.N*requestCount)/(f.readRouterStat().CPUTime()-before.CPUTime()), "requests/CPU-s")
			b.ReportMetric(float64(b.N*requestCount)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}

// BenchmarkAddedLatency has 16 clients alternate between the leader and the router, with pauses of 2 ms on average.
func BenchmarkAddedLatency(b *testing.B) {
	for _, name := range []string{"SET", "GET"} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b)
			var clients [16][2]*client
			for index := range clients {
				clients[index] = [2]*client{f.connectClient(f.cluster.FindLeader(0).ClientAddress), f.connectClient(f.router.ClientAddress)}
			}
			var mutex sync.Mutex
			var latencies [2][]time.Duration
			for b.Loop() {
				runConcurrently(len(clients), 4000, func(clientIndex, index int) {
					time.Sleep(rand.N(4 * time.Millisecond))
					latency := f.callCommand(clients[clientIndex][index%2], buildCommand(name)...)
					mutex.Lock()
					defer mutex.Unlock()
					latencies[index%2] = append(latencies[index%2], latency)
				})
			}
			b.ReportMetric(computePercentile(latencies[0], 99), "direct-p99-ms")
			b.ReportMetric(computePercentile(latencies[1], 99), "routed-p99-ms")
		})
	}
}

// reportLatencyDuring measures an established connection.
func (f *fixture) reportLatencyDuring(run func()) {
	ctx, stop := context.WithCancel(f.Context())
	defer stop()
	established := f.connectClient(f.router.ClientAddress)
	var latencies []time.Duration
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			latencies = append(latencies, f.callCommand(established, "INCR", "count"))
		}
	})
	f.ResetTimer()
	run()
	f.StopTimer()
	stop()
	reader.Wait()
	f.ReportMetric(computePercentile(latencies, 50), "p50-ms")
	f.ReportMetric(computePercentile(latencies, 99), "p99-ms")
	f.ReportMetric(computePercentile(latencies, 100), "max-ms")
}

// The remaining benchmarks need -benchtime 1x.

func BenchmarkConnectionStorm(b *testing.B) {
	f := startFixture(b)
	f.connectClients(100)
	before := f.readRouterStat()
	f.reportLatencyDuring(func() { f.connectClients(*connectionCount) })
	b.ReportMetric(float64((f.readRouterStat().ResidentMemory()-before.ResidentMemory()) / *connectionCount), "resident-B/connection")
}

func BenchmarkConnectionStormWithTLS(b *testing.B) {
	directory := b.TempDir()
	require.NoError(b, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
	credentials, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(b, err)
	f := startFixture(b, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"))
	f.tls, credentials.TLS.ServerName = credentials.TLS, "127.0.0.1"
	f.reportLatencyDuring(func() { f.connectClients(*connectionCount) })
}

func BenchmarkConnectionHandover(b *testing.B) {
	f := startFixture(b)
	clients, previous := f.connectClients(*connectionCount), f.cluster.GetHandle(f.router)
	f.reportLatencyDuring(func() {
		for f.cluster.ReplaceRouter(f.router); previous.IsRunning(); {
			time.Sleep(time.Millisecond)
		}
	})
	runConcurrently(100, len(clients), func(_, index int) { f.callCommand(clients[index], "PING") })
}

// BenchmarkConnectionFlood has each connection request 1,000 values of 15 KB, and read none.
func BenchmarkConnectionFlood(b *testing.B) {
	f := startFixture(b, "--client-memory", "128MiB")
	clients, peakBytes := f.connectClients(*connectionCount), 0
	f.callCommand(clients[0], "SET", "k", strings.Repeat("v", 15_000))
	requests := slices.Repeat(wire.AppendCommand(nil, "GET", "k"), 1000)
	f.reportLatencyDuring(func() {
		for _, c := range clients {
			_, _ = c.Write(requests) // The router may close the connection.
		}
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			peakBytes = max(peakBytes, f.readRouterStat().ResidentMemory())
		}
	})
	b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
}
