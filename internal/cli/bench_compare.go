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
T1 is the cutover stall, T2 the migration rate, T3 the latency during it, T4 durable writes, T5 reads and T6 a hot slot.
Only runs without a wrong answer or failed operation count. All targets take about half an hour.`,
		Example: "  slotkv bench compare --targets T4,T5 --peer-dir ./peers",
		Args:    cobra.NoArgs,
	}
	config := compare.Config{CutoverBulkBytes: 10e6, BulkBytes: 1e9}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Targets, "targets", nil, "T1 to T6, or benchmark names such as set-p16 (default: all)")
	flags.StringSliceVar(&config.Systems, "systems", nil,
		"any of "+strings.Join(compare.ListSystemNames(), ", ")+" (default: slotkv and the peers that each target names)")
	flags.IntVar(&config.RepeatCount, "repeats", 3, "runs of each system")
	flags.StringVar(&config.ServerCPUs, "server-cpus", "0-5", "cores of all server processes; empty for no pinning")
	flags.StringVar(&config.ClientCPUs, "client-cpus", "6-13", "cores of the load generator; empty for no pinning")
	flags.StringVar(&config.BaselineBinary, "baseline", "", "an earlier slotkv executable to include")
	flags.StringSliceVar(&config.PeerDirectories, "peer-dir", nil, "directory with the peers' executables or with PRODUCT/bin, searched before PATH")
	flags.StringVar(&config.DataDirectory, "data-dir", os.TempDir(), "directory on the disk to measure")
	flags.StringVar(&config.ReportDirectory, "report-dir", "", "directory that receives each run's JSON report")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "measured time of each T4 and T5 run")
	flags.IntVar(&config.CutoverCount, "cutovers", 100, "cutovers of each T1 run")
	flags.Var((*byteSize)(&config.CutoverBulkBytes), "cutover-bulk", "idle data that each T1 cutover moves, besides 6 MB of active keys")
	flags.Var((*byteSize)(&config.BulkBytes), "bulk", "data that each T2 run moves")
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
