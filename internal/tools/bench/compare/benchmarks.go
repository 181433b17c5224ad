package compare

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/slotkv/slotkv/internal/tools/bench"
)

// benchmark is one `slotkv bench` command line on one cluster size.
type benchmark struct {
	name          string
	shardCount    int
	workload      string
	pipelineDepth int
	flags         string
	// peers are compared by default.
	peers   []string
	metrics []metric
}

// metric is one row of the table. Its target is an alias that selects the benchmark.
type metric struct {
	target, label string
	isLowerBetter bool
	extract       func(*bench.Report) float64
}

func getSteadyPhase(report *bench.Report) *bench.Phase { return report.FindPhase(bench.PhaseSteady) }
func getEventPhase(report *bench.Report) *bench.Phase  { return report.FindPhase(bench.PhaseEvent) }

// getCutovers converts the scenario's result, which a decoded report holds as a map.
func getCutovers(report *bench.Report) (result bench.CutoverResult) {
	encoded, _ := json.Marshal(report.Scenarios[0].Result)
	_ = json.Unmarshal(encoded, &result)
	return result
}

func newThroughputBenchmark(config Config, target, workload string, pipelineDepth int, peers []string) benchmark {
	label := fmt.Sprintf("%s P%d", workload, pipelineDepth)
	return benchmark{
		name: fmt.Sprintf("%s-p%d", workload, pipelineDepth), shardCount: 1, workload: workload, pipelineDepth: pipelineDepth,
		flags: fmt.Sprintf("--connections 256 --duration %s", config.Duration), peers: peers,
		metrics: []metric{
			{target, label + " k/s", false, func(r *bench.Report) float64 { return getSteadyPhase(r).OperationsPerSecond / 1000 }},
			{target, label + " CPU us", true, func(r *bench.Report) float64 { return getSteadyPhase(r).ServerCPUMicros }},
		},
	}
}

func newHotSlotBenchmark(label string, keyCount int) benchmark {
	return benchmark{
		name: "hot-" + strings.ReplaceAll(label, " ", "-"), shardCount: 2, workload: "hot-slot", pipelineDepth: 1,
		flags: fmt.Sprintf("--keys %d --rate 80000 --load-rate 0 --connections 128 --duration 2s --cutovers 3 --cutover-interval 1s", keyCount),
		peers: []string{"redis"},
		metrics: []metric{
			{"T6", label + " k/s", false, func(r *bench.Report) float64 { return getEventPhase(r).OperationsPerSecond / 1000 }},
			{"T6", label + " p99 ms", true, func(r *bench.Report) float64 { return getEventPhase(r).All.P99 }},
		},
	}
}

// ListBenchmarkNames returns the names that Config.Targets accepts.
func ListBenchmarkNames() (names []string) {
	for _, b := range listBenchmarks(Config{}) {
		names = append(names, b.name)
	}
	return names
}

func listBenchmarks(config Config) []benchmark {
	asyncPeers, durablePeers := []string{"valkey", "redis", "kvrocks"}, []string{"valkey-durable", "redis-durable"}
	const migrationLoad = "--keys 200000 --rate 30000 --load-rate 0 --connections 128 --moving-slots 0-1999 "
	return []benchmark{
		{
			name: "cutovers", shardCount: 2, workload: "mixed", pipelineDepth: 1, peers: asyncPeers,
			flags: migrationLoad + fmt.Sprintf("--duration 2s --bulk %d --cutovers %d", config.CutoverBulkBytes, config.CutoverCount),
			metrics: []metric{
				{"T1", "longest write ms", true, func(r *bench.Report) float64 { return getEventPhase(r).Writes.Max }},
				{"T1", "median stall ms", true, func(r *bench.Report) float64 { return getCutovers(r).Stall.P50 }},
				{"T1", "hold p99 ms", true, func(r *bench.Report) float64 { return getCutovers(r).Pause.P99 }},
			},
		},
		{
			name: "bulk-migration", shardCount: 2, workload: "mixed", pipelineDepth: 1, peers: asyncPeers,
			flags: migrationLoad + fmt.Sprintf("--warmup 3s --duration 5s --bulk %d --cutovers 1 --cutover-interval 1500ms", config.BulkBytes),
			metrics: []metric{
				{"T2", "MB/s", false, func(r *bench.Report) float64 { return getCutovers(r).MegabytesPerSecond }},
				{"T3", "p99.9 before ms", true, func(r *bench.Report) float64 { return getSteadyPhase(r).All.P999 }},
				{"T3", "p99.9 during ms", true, func(r *bench.Report) float64 { return getEventPhase(r).All.P999 }},
			},
		},
		newThroughputBenchmark(config, "T4", "set", 1, durablePeers),
		newThroughputBenchmark(config, "T4", "set", 16, durablePeers),
		newThroughputBenchmark(config, "T4", "purchase", 1, durablePeers),
		newThroughputBenchmark(config, "T5", "get", 1, asyncPeers),
		newThroughputBenchmark(config, "T5", "get", 16, asyncPeers),
		newHotSlotBenchmark("many keys", 500_000),
		newHotSlotBenchmark("one key", 1),
	}
}
