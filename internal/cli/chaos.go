package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/chaos"
)

func init() { registerCommand(newChaosCommand) }

func newChaosCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a temporary cluster under load and migration, and check the history",
		Long: `Start a temporary cluster, keep slots moving under load, and inject random faults. Then check the clients'
history for linearizability and for the conservation of coins and items, and compare the replicas.
The run lasts until --duration, --min-migrations and --min-faults are all reached.
The faults power-loss and clock-jump need a binary built with -tags failpoints.`,
		Args: cobra.NoArgs,
	}
	var config chaos.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Directory, "dir", "", "directory for the history, the timeline and the cluster (default: a new temporary one)")
	flags.IntVar(&config.ShardCount, "shards", 3, "number of shards")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "shortest time with faults")
	flags.IntVar(&config.MigrationCount, "min-migrations", 0, "migrations that must end")
	flags.IntVar(&config.FaultCount, "min-faults", 0, "faults that must be injected")
	flags.StringSliceVar(&config.FaultNames, "faults", nil, "any of "+strings.Join(chaos.ListFaultNames(), ", ")+" (default: all)")
	flags.Float64Var(&config.Rate, "rate", 1500, "operations per second of the recorded clients, and again of the players")
	flags.Uint64Var(&config.Seed, "random-seed", 0, "seed of the operations and faults (default: random)")
	addJSONFlag(cmd)
	cmd.AddCommand(newChaosCheckCommand())
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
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
		report, err := chaos.Run(cmd.Context(), config)
		if err != nil {
			return err
		}
		if err := printReport(cmd, report, report.WriteText); err != nil {
			return err
		}
		return report.Check()
	}
	return cmd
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
