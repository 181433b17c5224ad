package scale

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	routerCount   = flag.Int("routers", 2000, "shard clients of BenchmarkManyRouters")
	handoverDelay = flag.Duration("handover-delay", 10*time.Second, "time after which a restarted node gets the leadership")
	routedRate    = flag.Float64("routed-rate", 6250, "requests a second of all those clients")
)

// routedLoad is the traffic that one shard gets from many routers, each with its own streams.
type routedLoad struct {
	*testing.B
	cluster *clustertest.Cluster
	clients []*shardclient.Client

	mutex     sync.Mutex
	latencies []time.Duration
	failures  []error
}

func (l *routedLoad) runRouter(ctx context.Context, client *shardclient.Client, principal *shardclient.Principal) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for dueAt := time.Now(); ctx.Err() == nil; {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(*routerCount) / *routedRate * float64(time.Second)))
		time.Sleep(time.Until(dueAt))
		key, isWrite := fmt.Sprint("key", rand.N(100_000)), rand.N(2) == 0
		request := shardclient.Request{
			Slot: slot.HashKey([]byte(key)), CommandCount: 1, IsWrite: isWrite, AllowsFollower: !isWrite, Principal: principal,
			Payload: wire.AppendCommand(nil, map[bool]string{true: "INCR", false: "GET"}[isWrite], key),
		}
		startedAt := dueAt
		requests.Go(func() {
			_, err := client.Execute(context.Background(), request)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.latencies = append(l.latencies, time.Since(startedAt))
			if err != nil {
				l.failures = append(l.failures, err)
			}
		})
	}
}

func (l *routedLoad) takeResults() (latencies []time.Duration, failures []error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies, failures, l.latencies, l.failures = l.latencies, l.failures, nil, nil
	return latencies, failures
}

func (l *routedLoad) countDials() (count int64) {
	for _, client := range l.clients {
		count += client.GetStats().DialCount
	}
	return count
}

// measurePhase reports the requests that end while inject runs, or within 4 s after it.
func (l *routedLoad) measurePhase(name string, inject func()) (requestCount int) {
	l.takeResults()
	dialCount := l.countDials()
	inject()
	time.Sleep(4 * time.Second)
	latencies, failures := l.takeResults()
	l.ReportMetric(slices.Max(latencies).Seconds()*1000, name+"-max-ms")
	l.ReportMetric(float64(len(failures)), name+"-failures")
	l.ReportMetric(float64(l.countDials()-dialCount), name+"-dials")
	if len(failures) > 0 {
		l.Log(name, failures[0])
	}
	return len(latencies)
}

func (l *routedLoad) readNodeUsage() (cpuSeconds float64, maxResidentBytes int) {
	for _, node := range l.cluster.ListNodes() {
		process, err := procfs.NewProc(l.cluster.GetHandle(node).PID)
		require.NoError(l, err)
		stat, err := process.Stat()
		require.NoError(l, err)
		cpuSeconds, maxResidentBytes = cpuSeconds+stat.CPUTime(), max(maxResidentBytes, stat.ResidentMemory())
	}
	return cpuSeconds, maxResidentBytes
}

func startSecuredShard(b *testing.B) (*clustertest.Cluster, auth.ClientCredentials) {
	directory := b.TempDir()
	usersFile, passwordFile := filepath.Join(directory, "users.toml"), filepath.Join(directory, "password")
	clustertest.RequireSuccess(b, "certs", "--dir", directory, "--hosts", "127.0.0.1")
	clustertest.RequireSuccess(b, "users", "set", "admin", "--role", "operator", "--users-file", usersFile, "--password-file", passwordFile)
	credentials, err := auth.ClientOptions{User: "admin", PasswordFile: passwordFile, AuthorityFile: filepath.Join(directory, "ca.pem")}.Load()
	require.NoError(b, err)
	args := []string{"--tls-dir", filepath.Join(directory, "hosts", "127.0.0.1"), "--users-file", usersFile}
	return clustertest.Start(b, clustertest.Options{
		ShardCount: 1, MemoryBytes: 512 << 20, NodeArgs: args, ControllerArgs: args, Credentials: credentials, Environment: []string{"GOMAXPROCS=4"},
	}), credentials
}

// BenchmarkManyRouters runs one shard of real processes through the faults of a zone's loss and return, with TLS.
func BenchmarkManyRouters(b *testing.B) {
	if testing.Short() {
		*routerCount, *routedRate, *handoverDelay = 20, 100, 0
	}
	cluster, credentials := startSecuredShard(b)
	load := &routedLoad{B: b, cluster: cluster}
	principal := &shardclient.Principal{Username: credentials.User, Password: credentials.Password}
	ctx, stop := context.WithCancel(b.Context())
	var routers sync.WaitGroup
	defer routers.Wait()
	defer stop()
	for range *routerCount {
		client := shardclient.New(shardclient.Config{Seeds: []string{cluster.GetSeed()}, TLS: credentials.TLS, Principal: principal})
		load.clients = append(load.clients, client)
		routers.Go(func() {
			defer client.Close()
			load.runRouter(ctx, client, principal)
		})
		time.Sleep(2 * time.Millisecond)
	}
	time.Sleep(4 * time.Second)
	for b.Loop() {
		cpuBefore, _ := load.readNodeUsage()
		requestCount := load.measurePhase("steady", func() {})
		cpuAfter, residentBytes := load.readNodeUsage()
		b.ReportMetric((cpuAfter-cpuBefore)*1e6/float64(requestCount), "node-CPU-µs/request")
		b.ReportMetric(float64(residentBytes>>20), "node-MiB")

		leader := cluster.FindLeader(0)
		load.measurePhase("pause", func() { cluster.Pause(leader) })
		load.measurePhase("resume", func() { cluster.Resume(leader) })
		leader = cluster.FindLeader(0)
		load.measurePhase("kill", func() { cluster.Kill(leader) })
		time.Sleep(4 * time.Second) // The routers' backoff reaches its limit.
		load.measurePhase("return", func() {
			cluster.Start(leader)
			time.Sleep(*handoverDelay)
			clustertest.WaitUntil(b, "the restarted node leads", func() error {
				_, err := admin.CallController(ctx, cluster.Admin, api.TransferLeadership, api.TransferLeadershipRequest{Node: leader.PeerAddress})
				return err
			})
		})
	}
}
