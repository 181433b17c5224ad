package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/tools/bench"
)

func init() { registerBenchOption(addStormFlags) }

func addStormFlags(cmd *cobra.Command) func(*bench.Config) error {
	var storm bench.Storm
	flags := cmd.Flags()
	flags.IntVar(&storm.ClientCount, "storm-clients", 0, "connections that all refresh their routing at once after a cutover")
	flags.IntVar(&storm.RoundCount, "storm-rounds", 5, "cutovers that are each followed by a storm")
	flags.StringVar(&storm.Subcommand, "storm-command", "slots", "CLUSTER subcommand of a refresh: slots, shards or nodes")
	flags.BoolVar(&storm.IsAimedAtOneShard, "storm-one-shard", false, "aim the storm at the replicas of the shard that owns --moving-slots, not at every node")
	flags.BoolVar(&storm.SkipsCutovers, "storm-without-cutovers", false, "run the storms back to back, without migrations")
	return func(config *bench.Config) error {
		switch {
		case storm.ClientCount < 0 || storm.RoundCount < 1:
			return fmt.Errorf("--storm-clients is %d and --storm-rounds %d, expected at least 0 and 1", storm.ClientCount, storm.RoundCount)
		case !slices.Contains([]string{"slots", "shards", "nodes"}, strings.ToLower(storm.Subcommand)):
			return fmt.Errorf("--storm-command is %q, expected slots, shards or nodes", storm.Subcommand)
		case storm.ClientCount > 0:
			config.NeedsMigrations, config.Scenarios = true, append(config.Scenarios, &storm)
		}
		return nil
	}
}
