package replica_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// discardingMachine keeps no data, so benchmarks measure replication alone.
type discardingMachine struct {
	*replicatest.ListMachine
}

func (m discardingMachine) Apply(index uint64, _ []byte) any { return m.ListMachine.Apply(index, nil) }

func startBenchmarkGroup(b *testing.B) *replica.LeaderTerm {
	g := replicatest.Start(b, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		config.StateMachine, config.Logger = discardingMachine{node.Machine}, slog.New(slog.DiscardHandler)
	}})
	g.WaitForVoters()
	_, leaderTerm := g.WaitForLeaderTerm()
	return leaderTerm
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureOperations reports latency, and the CPU time of all three replicas together.
func measureOperations(b *testing.B, concurrency int, operation func() error) {
	latencies := make([]time.Duration, b.N)
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	startCPU := readCPUTime(b)
	b.ReportAllocs()
	b.ResetTimer()
	for range concurrency {
		workers.Go(func() {
			for i := nextIndex.Add(1) - 1; i < int64(b.N); i = nextIndex.Add(1) - 1 {
				startedAt := time.Now()
				if err := operation(); err != nil {
					b.Error(err)
					return
				}
				latencies[i] = time.Since(startedAt)
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
	slices.Sort(latencies)
	for name, quantile := range map[string]float64{"p50-us": 0.5, "p99-us": 0.99, "max-us": 1} {
		b.ReportMetric(float64(latencies[int(quantile*float64(b.N-1))].Microseconds()), name)
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ byteCount, concurrency int }{{256, 1}, {16 << 10, 2}, {256 << 10, 2}, {1 << 20, 4}} {
		b.Run(fmt.Sprintf("bytes=%d/inflight=%d", c.byteCount, c.concurrency), func(b *testing.B) {
			leaderTerm, data := startBenchmarkGroup(b), []byte(makeValue(c.byteCount))
			b.SetBytes(int64(len(data)))
			measureOperations(b, c.concurrency, func() error {
				_, err := leaderTerm.ProposeAndWait(b.Context(), data)
				return err
			})
		})
	}
}

func BenchmarkConfirm(b *testing.B) {
	leaderTerm := startBenchmarkGroup(b)
	measureOperations(b, 1, func() error { return leaderTerm.ConfirmAndWait(b.Context()) })
}
