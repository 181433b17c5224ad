package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/tools/bench"
)

func init() { registerBenchOption(addBigKeyFlags) }

func addBigKeyFlags(cmd *cobra.Command) func(*bench.Config) error {
	var bigKey bench.BigKey
	flags := cmd.Flags()
	flags.Int64Var(&bigKey.MemberCount, "big-key-members", 0, "load one sorted set of this many members into the moving slots; 30000000 make 2 GB")
	flags.StringSliceVar(&bigKey.Steps, "big-key-steps", bench.ListBigKeySteps(), "what is done with the big key, in order: "+strings.Join(bench.ListBigKeySteps(), ", "))
	flags.Float64Var(&bigKey.Rate, "big-key-rate", 1000, "operations per second on the big key; a third are writes")
	flags.BoolVar(&bigKey.IsShuffled, "big-key-shuffled", false, "load the members in scattered instead of ascending order")
	flags.BoolVar(&bigKey.IsReused, "big-key-reuse", false, "skip the load, and use the set of an earlier run with the same --moving-slots")
	return func(config *bench.Config) error {
		if bigKey.MemberCount == 0 {
			return nil
		}
		config.NeedsMigrations, config.Scenarios = true, append(config.Scenarios, &bigKey)
		return bigKey.Validate()
	}
}
