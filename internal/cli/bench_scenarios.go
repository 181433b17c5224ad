package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

// Each function defines the flags of one scenario. Its result runs after parsing, and appends to config.Scenarios.

func addCutoverFlags(cmd *cobra.Command) func(*bench.Config) error {
	var cutovers bench.Cutovers
	flags := cmd.Flags()
	flags.IntVar(&cutovers.Count, "cutovers", 0, "move --moving-slots this many times between two shards")
	flags.IntVar(&cutovers.CancelEvery, "cancel-every", 0, "also start and cancel a migration after every N cutovers")
	flags.DurationVar(&cutovers.Interval, "cutover-interval", 100*time.Millisecond, "pause after each migration")
	policy := flags.String("on-divergence", string(api.PolicyThrottle), "policy of the migrations: throttle or refuse")
	return func(config *bench.Config) (err error) {
		if cutovers.Count < 0 || cutovers.CancelEvery < 0 || cutovers.Interval < 0 {
			return fmt.Errorf("--cutovers is %d, --cancel-every %d and --cutover-interval %s, expected none to be negative",
				cutovers.Count, cutovers.CancelEvery, cutovers.Interval)
		}
		if cutovers.Count > 0 {
			config.NeedsMigrations, config.Scenarios = true, append(config.Scenarios, &cutovers)
		}
		config.OnDivergence, err = parseDivergencePolicy(*policy)
		return err
	}
}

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

func addHotEventFlags(cmd *cobra.Command) func(*bench.Config) error {
	var event bench.HotEvent
	flags := cmd.Flags()
	slotCount := flags.Int("hot-event", 0, "number of slots that turn hot after the steady phase; see 'slotkv rebalance auto'")
	shardCount := flags.Int("hot-shards", 1, "number of shards that own the hot slots")
	var hotSlots slot.Set
	flags.Var((*slotSetValue)(&hotSlots), "hot-slots", "these slots turn hot, instead of those that --hot-event chooses")
	cmd.MarkFlagsMutuallyExclusive("hot-event", "hot-slots")
	flags.Float64Var(&event.Share, "hot-share", 0.5, "share of the traffic that goes to the hot slots")
	flags.DurationVar(&event.Duration, "hot-duration", time.Minute, "length of the hot event")
	return func(config *bench.Config) error {
		if *slotCount < 0 || !(event.Share > 0 && event.Share <= 1) {
			return fmt.Errorf("--hot-event is %d and --hot-share %v, expected a slot count and a share above 0 and at most 1",
				*slotCount, event.Share)
		}
		if *slotCount > 0 || !hotSlots.IsEmpty() {
			config.HotSlotCount, config.HotShardCount, config.Workload.HotSlots = *slotCount, *shardCount, hotSlots
			config.Scenarios = append(config.Scenarios, &event)
		}
		return nil
	}
}

func addOverloadFlags(cmd *cobra.Command) func(*bench.Config) error {
	var overload bench.Overload
	flags := cmd.Flags()
	flags.Float64Var(&overload.Rate, "overload-rate", 0, "operations per second that a separate pool offers to --overload-slots after the steady phase")
	flags.Var((*slotSetValue)(&overload.Slots), "overload-slots", "slots that the pool addresses (default: the first tenth of --slots)")
	flags.IntVar(&overload.ConnectionCount, "overload-connections", 256, "connections of that pool to each shard, with one operation at a time")
	flags.DurationVar(&overload.PoolTimeout, "overload-pool-timeout", 100*time.Millisecond, "longest wait for a free connection of that pool")
	flags.DurationVar(&overload.Duration, "overload-duration", 15*time.Second, "length of the overload")
	flags.DurationVar(&overload.RecoveryDuration, "overload-recovery", 5*time.Second, "time at the steady rate after the overload")
	return func(config *bench.Config) error {
		if overload.Rate == 0 {
			return nil
		}
		config.Scenarios = append(config.Scenarios, &overload)
		return overload.Validate(config)
	}
}

func addSurgeFlags(cmd *cobra.Command) func(*bench.Config) error {
	var surge bench.Surge
	flags := cmd.Flags()
	flags.Float64Var(&surge.Factor, "surge", 0, "multiply --rate by this factor after the steady phase")
	flags.DurationVar(&surge.Duration, "surge-duration", time.Minute, "length of the surge")
	flags.DurationVar(&surge.RebalanceDelay, "surge-rebalance-after", 0, "start 'rebalance --by load' this long after the surge began (default: never)")
	return func(config *bench.Config) error {
		if surge.Factor == 0 {
			return nil
		}
		surge.StartsRebalance = flags.Changed("surge-rebalance-after")
		config.Scenarios = append(config.Scenarios, &surge)
		return surge.Validate(config)
	}
}

func addStormFlags(cmd *cobra.Command) func(*bench.Config) error {
	var storm bench.Storm
	flags := cmd.Flags()
	flags.IntVar(&storm.ClientCount, "storm-clients", 0, "connections that all refresh their routing at once after a cutover")
	flags.IntVar(&storm.RoundCount, "storm-rounds", 5, "cutovers that are each followed by a storm")
	flags.StringVar(&storm.Subcommand, "storm-command", "slots", "CLUSTER subcommand of a refresh: slots, shards or nodes")
	flags.BoolVar(&storm.IsAimedAtOneShard, "storm-one-shard", false, "aim the storm at the replicas of the shard that owns --moving-slots, not at every node")
	flags.BoolVar(&storm.Reconnects, "storm-reconnect", false, "close each connection of the storm before its refresh, and open a new one")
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
