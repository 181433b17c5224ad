package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const idleDuration = 6 * time.Second

func selectShardCounts(ascending ...int) []int {
	if testing.Short() {
		return ascending[:1]
	}
	return ascending
}

// BenchmarkLocalCluster starts all processes of a cluster on this machine. It measures their idle
// cost, and the time from the controller's record of a cutover until the last node serves the new
// map. That time includes polling all nodes, so it is an upper bound.
func BenchmarkLocalCluster(b *testing.B) {
	for _, shardCount := range selectShardCounts(3, 24, 240) {
		b.Run(fmt.Sprint(shardCount, "-shards"), func(b *testing.B) {
			cluster := clustertest.Create(b, clustertest.Options{ShardCount: shardCount})
			startedAt := time.Now()
			cluster.StartAll()
			startDuration := time.Since(startedAt)
			termSum := sumTerms(b, cluster)
			waitForEpoch(b, cluster, api.InitialEpoch)
			var durations []time.Duration
			for index := 0; b.Loop(); index++ {
				migration := cluster.Migrate("0", 1-index%2)
				waitForEpoch(b, cluster, migration.ID)
				durations = append(durations, time.Since(migration.UpdatedAt))
			}
			reportDurations(b, durations)
			b.ReportMetric(startDuration.Seconds(), "start-s")
			reportIdleCost(b, cluster, "node", cluster.ListNodes())
			b.ReportMetric(float64(sumTerms(b, cluster)-termSum), "elections")
		})
	}
}

func sumTerms(b *testing.B, cluster *clustertest.Cluster) (termSum uint64) {
	status, err := cluster.Admin.GetStatus(b.Context())
	require.NoError(b, err)
	for _, shard := range status.Shards {
		termSum += shard.Term
	}
	return termSum
}

func waitForEpoch(b *testing.B, cluster *clustertest.Cluster, epoch api.Epoch) {
	var polls errgroup.Group
	for _, node := range cluster.ListNodes() {
		polls.Go(func() error {
			for ; ; time.Sleep(5 * time.Millisecond) {
				info, err := cluster.ConnectNode(node.ClientAddress).ClusterInfo(b.Context()).Result()
				if err != nil || strings.Contains(info, fmt.Sprintf("cluster_current_epoch:%d\r\n", epoch)) {
					return err
				}
			}
		})
	}
	require.NoError(b, polls.Wait())
}

func reportDurations(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(slices.Max(durations).Seconds()*1e3, "max-ms")
}

// reportIdleCost reports the mean and the highest CPU use and resident size of processes.
// The private size leaves out the pages of the executable, which all processes share.
func reportIdleCost(b *testing.B, cluster *clustertest.Cluster, name string, processes []*clustertest.Process) {
	var pids []int
	for _, p := range processes {
		pids = append(pids, cluster.GetHandle(p).PID)
	}
	cpuPercents, megabytes, privateMegabytes := make([]float64, len(pids)), make([]float64, len(pids)), make([]float64, len(pids))
	startedAt := time.Now()
	for index, pid := range pids {
		cpuPercents[index], _ = readUsage(b, pid)
	}
	time.Sleep(idleDuration)
	elapsed := time.Since(startedAt) // Each pass takes about as long, so this is each process's interval.
	for index, pid := range pids {
		cpuSeconds, status := readUsage(b, pid)
		cpuPercents[index] = 100 * (cpuSeconds - cpuPercents[index]) / elapsed.Seconds()
		megabytes[index], privateMegabytes[index] = float64(status.VmRSS)/1e6, float64(status.RssAnon)/1e6
	}
	for unit, values := range map[string][]float64{"cpu%": cpuPercents, "MB": megabytes, "private-MB": privateMegabytes} {
		var total float64
		for _, value := range values {
			total += value
		}
		b.ReportMetric(total/float64(len(values)), name+"-mean-"+unit)
		b.ReportMetric(slices.Max(values), name+"-max-"+unit)
	}
}

// readUsage reads the scheduler's statistics, because clock ticks are too coarse for an idle process.
func readUsage(b *testing.B, pid int) (cpuSeconds float64, status procfs.ProcStatus) {
	threads, err := procfs.AllThreads(pid)
	require.NoError(b, err)
	for _, thread := range threads {
		schedstat, err := thread.Schedstat()
		require.NoError(b, err)
		cpuSeconds += float64(schedstat.RunningNanoseconds) / 1e9
	}
	status, err = threads[0].NewStatus()
	require.NoError(b, err)
	return cpuSeconds, status
}
