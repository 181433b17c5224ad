package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/tools/bench"
)

func init() { registerBenchOption(addHotEventFlags) }

func addHotEventFlags(cmd *cobra.Command) func(*bench.Config) error {
	var event bench.HotEvent
	flags := cmd.Flags()
	slotCount := flags.Int("hot-event", 0, "number of slots that turn hot after the steady phase; see 'slotkv rebalance auto'")
	shardCount := flags.Int("hot-shards", 1, "number of shards that own the hot slots")
	flags.Float64Var(&event.Share, "hot-share", 0.5, "share of the traffic that goes to the hot slots")
	flags.DurationVar(&event.Duration, "hot-duration", time.Minute, "length of the hot event")
	return func(config *bench.Config) error {
		if *slotCount < 0 || !(event.Share > 0 && event.Share <= 1) {
			return fmt.Errorf("--hot-event is %d and --hot-share %v, expected a slot count and a share above 0 and at most 1",
				*slotCount, event.Share)
		}
		if *slotCount > 0 {
			config.HotSlotCount, config.HotShardCount = *slotCount, *shardCount
			config.Scenarios = append(config.Scenarios, &event)
		}
		return nil
	}
}
