package cli

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

// fullSizeFlagDefaults make `--workload full-size` the standard run.
var fullSizeFlagDefaults = map[string]string{
	"rate": "6250", "connections": "256", "warmup": "5s", "duration": "15s", "cutover-interval": "15s",
}

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench --seed HOST:PORT",
		Short: "Run a checked workload against slotkv, Valkey, Redis or Kvrocks",
		Long: `Load synthetic records, run traffic that checks every answer, and read everything back.
After the warm-up comes a steady phase of --duration; scenarios such as --cutovers follow in an event phase.
If --seed names routers, the traffic is spread over them. Otherwise it goes directly to the nodes.
The exit code is non-zero after a wrong answer or a failed operation. The run overwrites its own keys.
The workload full-size has players of 300 KB, and changes these defaults:
--rate 6250 --connections 256 --warmup 5s --duration 15s --cutover-interval 15s.`,
		Example: `  slotkv bench --seed 127.0.0.1:10020 --rate 10000 --cutovers 100 --cancel-every 5
  slotkv bench --seed 127.0.0.1:10020 --workload full-size --reuse --cutovers 2
  slotkv bench --seed 127.0.0.1:10020 --workload set --connections 256 --pipeline 16`,
	}
	cmd.AddCommand(newBenchCompareCommand(), newBenchMergeCommand(), newBenchPlotCommand())
	config := bench.NewConfig()
	addWorkloadFlags(cmd, &config.Workload)
	flags := cmd.Flags()
	flags.IntVar(&config.ConnectionCount, "connections", config.ConnectionCount, "connections to each shard")
	flags.IntVar(&config.PipelineDepth, "pipeline", config.PipelineDepth, "operations in flight per connection; with --rate, the size of a burst")
	flags.Float64Var(&config.Rate, "rate", 0, "operations per second in an open loop, timed from the intended send time (default: closed loop)")
	flags.Float64Var(&config.LoadRate, "load-rate", 0, "operations per second of the load and the read-back, 0 for no limit (default: --rate, if given)")
	flags.StringVar(&config.StockClient, "client", "", "go-redis sends the measured traffic on its default options, and counts bad operations")
	flags.BoolVar(&config.ReusesData, "reuse", false, "keep the full-size players of an earlier run with the same settings, and resume its load if it was interrupted")
	flags.BoolVar(&config.ReadsFromReplicas, "replica-reads", false, "send the reads to the followers, after READONLY")
	flags.BoolVar(&config.SkipsReadBack, "skip-read-back", false, "check only the answers to the traffic")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "traffic before the measurement")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the steady phase")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "time after which an operation fails")
	flags.DurationVar(&config.TimelineInterval, "timeline-interval", config.TimelineInterval, "resolution of the timeline in the JSON report")
	flags.Var((*slotSetValue)(&config.MovingSlots), "moving-slots", "slots that migrate and are reported separately (default: 200 slots of one shard)")
	flags.BoolVar(&config.ToleratesFaults, "tolerate-faults", false, "accept failed operations and rolled-back migrations, but no wrong answer")
	flags.DurationVar(&config.MaxWriteStall, "max-stall", 0, "fail if any write takes longer")
	durabilityCommand := flags.String("durability-command", "", `command sent after each pipeline that writes, such as "WAITAOF 1 1 5000"`)
	applyFunctions := []func(*bench.Config) error{
		addCutoverFlags(cmd), addBigKeyFlags(cmd), addClientGroupFlags(cmd), addHotEventFlags(cmd), addStormFlags(cmd),
		addOverloadFlags(cmd), addSurgeFlags(cmd),
	}
	return bindClusterAction(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if !flags.Changed("load-rate") {
			config.LoadRate = config.Rate
		}
		config.Routers = client.ListRouters()
		if flags.Changed("connections") {
			config.StockPoolSize = config.ConnectionCount
		}
		for name, value := range fullSizeFlagDefaults {
			if config.Workload.Name == workload.FullSizeName && !flags.Changed(name) {
				if err := flags.Set(name, value); err != nil {
					return err
				}
			}
		}
		if !flags.Changed("random-seed") {
			config.Workload.Seed = uint64(rand.Uint32())
		}
		if words := strings.Fields(*durabilityCommand); len(words) > 0 {
			config.DurabilityCommand = words
		}
		for _, apply := range applyFunctions {
			if err := apply(&config); err != nil {
				return err
			}
		}
		config.ReportProgress = newProgressLogger(cmd)
		report, err := bench.Run(cmd.Context(), client, config)
		if err != nil {
			return err
		}
		return printBenchReport(cmd, report)
	})
}

func addWorkloadFlags(cmd *cobra.Command, config *workload.Config) {
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "workload", config.Name, "one of "+strings.Join(workload.ListNames(), ", "))
	flags.IntVar(&config.RecordCount, "players", 0, "number of players (default 20000, 50000 for purchase, or 2441 in each slot for full-size)")
	flags.StringVar((*string)(&config.Shape), "shape", "", "inventory of full-size players: hash, strings, collections or mixed (default mixed)")
	flags.IntVar(&config.RecordCount, "keys", 0, "number of keys of the other workloads (default 500000)")
	cmd.MarkFlagsMutuallyExclusive("players", "keys")
	flags.IntVar(&config.ValueBytes, "value-size", 0, "bytes of a value (default 256), a receipt (64) or the median profile (1024)")
	flags.Float64Var(&config.ZipfExponent, "zipf", config.ZipfExponent, "skew of the keys, 0 for uniform; -1 selects 0.3 for players and otherwise 0")
	flags.StringToIntVar(&config.Mix, "mix", nil, "operations and their weights, such as purchase=3,get-inventory=1")
	flags.Var((*slotSetValue)(&config.Slots), "slots", "slots that hold the records (default: all, 0 for hot-slot, or 0-3 for full-size)")
	flags.Var((*byteSize)(&config.BulkBytes), "bulk", "further data to load into the moving slots, such as 1GB")
	flags.BoolVar(&config.IsBulkCompressible, "bulk-compressible", false, "make the values of --bulk compress 2:1 instead of not at all")
	flags.IntVar(&config.BulkValueBytes, "bulk-value-size", config.BulkValueBytes, "bytes of each value of --bulk")
	flags.StringVar(&config.KeyPrefix, "key-prefix", "", "separates the keys of concurrent runs")
	flags.Uint64Var(&config.Seed, "random-seed", 0, "seed of the keys and values (default: random)")
}

// newProgressLogger prints messages to stderr with the seconds since this call.
func newProgressLogger(cmd *cobra.Command) func(message string) {
	startedAt := time.Now()
	return func(message string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "[%5.1f s] %s\n", time.Since(startedAt).Seconds(), message)
	}
}

func printBenchReport(cmd *cobra.Command, report *bench.Report) error {
	if err := printReport(cmd, report, report.WriteText); err != nil {
		return err
	}
	return report.Check()
}
