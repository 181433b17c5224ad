package cli

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/tools/chaos"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

func newChaosCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a temporary cluster under load and migration, and check the history",
		Long: `Start a temporary cluster, keep slots moving under load, and inject random faults. Then check the clients'
history for linearizability and for the conservation of coins and items, and compare the replicas.
The run lasts until --duration, --min-migrations and --min-faults are all reached.
The fault power-loss and the clock faults need a binary built with -tags failpoints.`,
		Args: cobra.NoArgs,
	}
	var config chaos.Config
	runChaos := addChaosFlags(cmd, &config)
	flags := cmd.Flags()
	flags.IntVar(&config.ShardCount, "shards", 3, "number of shards")
	flags.IntVar(&config.FaultCount, "min-faults", 0, "faults that must be injected")
	flags.StringSliceVar(&config.FaultNames, "faults", nil, "any of "+strings.Join(injector.ListFaultNames(), ", ")+" (default: all)")
	flags.BoolVar(&config.IsWorstCase, "worst-case", false, "use the worst variant of each fault, for the tests with mutants")
	flags.Lookup("worst-case").Hidden = true
	addJSONFlag(cmd)
	cmd.AddCommand(newChaosRecordCommand(), newChaosCheckCommand())
	cmd.RunE = func(*cobra.Command, []string) error { return runChaos(chaos.Run) }
	return cmd
}

func newChaosRecordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record --seed HOST:PORT",
		Short: "Run the clients, migrations and checks of 'slotkv chaos' against an existing test cluster",
		Long: `Run the clients, migrations and checks of 'slotkv chaos' against an existing test cluster, while you inject faults.
It keeps 96 slots moving, which nothing else may move, and leaves its keys behind. Every node must be up at the end.`,
	}
	runChaos := addChaosFlags(cmd, new(chaos.Config))
	return bindClusterAction(cmd, func(_ *cobra.Command, client *admin.Client, _ []string) error {
		return runChaos(func(ctx context.Context, config chaos.Config) (*chaos.Report, error) {
			return chaos.Record(ctx, client, config)
		})
	})
}

type chaosRunner func(context.Context, chaos.Config) (*chaos.Report, error)

// addChaosFlags returns a function that completes config, calls a runner and prints its report.
func addChaosFlags(cmd *cobra.Command, config *chaos.Config) func(chaosRunner) error {
	flags := cmd.Flags()
	flags.StringVar(&config.Directory, "dir", "", "directory for the history and the timeline (default: a new temporary one)")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "shortest length of the run")
	flags.IntVar(&config.MigrationCount, "min-migrations", 0, "migrations that must end")
	flags.Float64Var(&config.Rate, "rate", 1500, "operations per second of the recorded clients, and again of the players")
	flags.Uint64Var(&config.Seed, "random-seed", 0, "seed of the random choices (default: random)")
	return func(run chaosRunner) (err error) {
		if !flags.Changed("random-seed") {
			config.Seed = uint64(rand.Uint32())
		}
		if config.Directory == "" {
			if config.Directory, err = os.MkdirTemp("", "slotkv-chaos-"); err != nil {
				return err
			}
			// This succeeds only if the run has left nothing.
			defer os.Remove(config.Directory)
		}
		config.ReportProgress = newProgressLogger(cmd)
		report, err := run(cmd.Context(), *config)
		if err != nil {
			return err
		}
		if err := printReport(cmd, report, report.WriteText); err != nil {
			return err
		}
		return report.Check()
	}
}

func newChaosCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check HISTORY.jsonl",
		Short: "Check a recorded history again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := chaos.CheckHistory(args[0])
			if err != nil {
				return err
			}
			err = printReport(cmd, result, func(w io.Writer) { chaos.WriteVerdict(w, result, result.Violations) })
			if err == nil && len(result.Violations) > 0 {
				err = fmt.Errorf("%d violations", len(result.Violations))
			}
			return err
		},
	}
	addJSONFlag(cmd)
	return cmd
}
