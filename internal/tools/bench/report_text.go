package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const maxShardsInText = 3

// WriteText writes the report with tab-separated columns.
func (r *Report) WriteText(w io.Writer) {
	config := r.Config
	loop := "closed loop"
	if config.Rate > 0 {
		loop = fmt.Sprintf("open loop at %.0f ops/s", config.Rate)
	}
	name := config.Workload.Name
	if shape := config.Workload.Shape; shape != "" {
		name += " with shape " + string(shape)
	}
	fmt.Fprintf(w, "%s, %d shards; workload %s, %d records, Zipf %v, random seed %d\n", r.Server, r.ShardCount,
		name, config.Workload.RecordCount, config.Workload.ZipfExponent, config.Workload.Seed)
	client := cmp.Or(config.StockClient, fmt.Sprintf("%d connections per shard", config.ConnectionCount))
	fmt.Fprintf(w, "%s, %s, pipeline %d, routers: %d\n\n", loop, client, config.PipelineDepth, len(config.Routers))

	fmt.Fprintln(w, "PHASE\tOPERATIONS\tCOUNT\tP50 MS\tP90\tP99\tP99.9\tMAX")
	for _, phase := range r.Phases {
		writeRow := func(label string, l Latency) {
			if label == "all" || l.Count > 0 && l.Count < phase.All.Count {
				fmt.Fprintf(w, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\n", phase.Name, label, l.Count, l.P50, l.P90, l.P99, l.P999, l.Max)
			}
		}
		writeRow("all", phase.All)
		writeRow("reads", phase.Reads)
		writeRow("writes", phase.Writes)
		writeRow("moving slots", phase.Moving)
		writeRow("other slots", phase.Other)
	}
	fmt.Fprintln(w)
	for _, phase := range r.Phases {
		fmt.Fprintf(w, "%s phase:\t%.0f ops/s for %.1f s; CPU per operation: server %.1f us, client %.1f us",
			phase.Name, phase.OperationsPerSecond, phase.Seconds, phase.ServerCPUMicros, phase.ClientCPUMicros)
		if len(config.Routers) > 0 {
			fmt.Fprintf(w, ", routers %.1f us", phase.RouterCPUMicros)
		}
		if delay := phase.PacerDelay; delay.Count > 0 {
			fmt.Fprintf(w, "; client's own delay p99.9 %.2f ms, max %.2f ms", delay.P999, delay.Max)
		}
		fmt.Fprintln(w)
	}
	if r.IsGeneratorBehind {
		fmt.Fprintln(w, "warning:\tthe generator fell behind its schedule, so this run measures its machine; give it more cores, or use --clients")
	}
	for _, scenario := range r.Scenarios {
		fmt.Fprintf(w, "%s:\t%s\n", scenario.Name, strings.ReplaceAll(strings.TrimSpace(scenario.Summary), "\n", "\n\t"))
	}
	fmt.Fprintf(w, "longest write stall:\t%.1f ms\n", r.LongestWriteStallMillis)
	if r.ThrottledCount > 0 {
		fmt.Fprintf(w, "throttled:\t%d operations refused and dropped, the slowest after %.1f ms\n", r.ThrottledCount, r.MaxThrottledMillis)
	}
	if r.ConflictCount > 0 {
		fmt.Fprintf(w, "abandoned:\t%d transactions, whose EXEC returned null in every attempt\n", r.ConflictCount)
	}
	if len(r.Retries) > 0 {
		fmt.Fprintf(w, "retries:\t%s; at most %d redirects for one operation\n", FormatCounts(r.Retries), r.MaxRedirectCount)
	}
	fmt.Fprintf(w, "load:\t%s\n", r.describeLoad())
	if config.SkipsReadBack {
		fmt.Fprintln(w, "read back:\tskipped")
	} else {
		fmt.Fprintf(w, "read back:\t%d of %d records in %.1f s\n", r.ReadBack.RecordCount, r.Load.RecordCount, r.ReadBack.Seconds)
	}
	fmt.Fprintf(w, "failed operations:\t%d", r.FailedCount)
	if r.FailedCount > 0 {
		fmt.Fprintf(w, " (%s), %d of them with an unknown outcome", FormatCounts(r.FailureCodes), r.UnknownCount)
	}
	fmt.Fprintln(w)
	mostAffected := r.FailuresByShard.LimitShards(maxShardsInText)
	for _, reason := range slices.Sorted(maps.Keys(mostAffected)) {
		fmt.Fprintf(w, "\t%s, by shard: %s; for example %s\n", reason, FormatCounts(mostAffected[reason]), r.ReasonExamples[reason])
	}
	fmt.Fprintf(w, "wrong answers:\t%d\n", r.WrongAnswerCount)
	writeExamples(w, r.WrongAnswers)
	if r.BadCount != nil {
		fmt.Fprintf(w, "bad operations:\t%d (%d failed, %d wrong or applied twice, %d slower than %s)\n",
			*r.BadCount, r.FailedCount, r.WrongAnswerCount, r.SlowCount, traffic.MaxGoodLatency)
		writeExamples(w, r.SlowOperations)
	}
}

func (r *Report) describeLoad() string {
	megabytes := float64(r.LoadedBytes) / 1e6
	if r.IsDataReused {
		return fmt.Sprintf("reused %.0f MB with data seed %d in %.1f s", megabytes, r.Config.Workload.DataSeed, r.Load.Seconds)
	}
	return fmt.Sprintf("%.0f MB in %.1f s, %.1f MB/s", megabytes, r.Load.Seconds, megabytes/r.Load.Seconds)
}

func writeExamples(w io.Writer, examples []string) {
	for _, example := range examples {
		fmt.Fprintf(w, "\t%s\n", example)
	}
}

// FormatCounts returns a list such as "2 a, 1 b", in the order of the names.
func FormatCounts(counts map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}
