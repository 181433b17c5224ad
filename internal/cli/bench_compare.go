package cli

import (
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/tools/bench/compare"
)

func newBenchCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Benchmark slotkv, Valkey, Redis and Kvrocks side by side",
		Long: `Benchmark slotkv, Valkey, Redis and Kvrocks alternately, each on a fresh local cluster pinned to the same cores.
The benchmarks measure the cutover stall, the migration rate and the latency during it, durable writes, reads and a hot slot.
Only runs without a wrong answer or failed operation count. All benchmarks take about half an hour.`,
		Example: "  slotkv bench compare --targets set-p1,get-p16 --peer-dir ./peers",
		Args:    cobra.NoArgs,
	}
	config := compare.Config{CutoverBulkBytes: 10e6, BulkBytes: 1e9}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Targets, "targets", nil, "any of "+strings.Join(compare.ListBenchmarkNames(), ", ")+" (default: all)")
	flags.StringSliceVar(&config.Systems, "systems", nil,
		"any of "+strings.Join(compare.ListSystemNames(), ", ")+" (default: slotkv and the peers that each benchmark names)")
	flags.IntVar(&config.RepeatCount, "repeats", 3, "runs of each system")
	flags.StringVar(&config.ServerCPUs, "server-cpus", "0-5", "cores of all server processes; empty for no pinning")
	flags.StringVar(&config.ClientCPUs, "client-cpus", "6-13", "cores of the load generator; empty for no pinning")
	flags.StringVar(&config.BaselineBinary, "baseline", "", "an earlier slotkv executable to include")
	flags.StringSliceVar(&config.PeerDirectories, "peer-dir", nil, "directory with the peers' executables or with PRODUCT/bin, searched before PATH")
	flags.StringVar(&config.DataDirectory, "data-dir", os.TempDir(), "directory on the disk to measure")
	flags.StringVar(&config.ReportDirectory, "report-dir", "", "directory that receives each run's JSON report")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "measured time of each run of set, get and purchase")
	flags.IntVar(&config.CutoverCount, "cutovers", 100, "cutovers in each run of the cutovers benchmark")
	flags.Var((*byteSize)(&config.CutoverBulkBytes), "cutover-bulk", "idle data that the cutovers benchmark moves, besides 6 MB of active keys")
	flags.Var((*byteSize)(&config.BulkBytes), "bulk", "data that the bulk-migration benchmark moves")
	flags.DurationVar(&config.RunTimeout, "run-timeout", 5*time.Minute, "time after which a run fails")
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
		if config.ReportDirectory != "" {
			if err := os.MkdirAll(config.ReportDirectory, 0o755); err != nil {
				return err
			}
		}
		config.ReportProgress = newProgressLogger(cmd)
		table, err := compare.Run(cmd.Context(), config)
		if table == nil {
			return err
		}
		return errors.Join(err, printReport(cmd, table, table.WriteText), table.Check())
	}
	return cmd
}
