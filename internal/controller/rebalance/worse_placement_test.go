package rebalance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestShardWithWorsePlacementGivesSlotsButGetsNone(t *testing.T) {
	cluster := &Cluster{Slots: make([]Slot, slot.Count)}
	cluster.Shards = []Shard{{ID: 0, HasWorsePlacement: true}, {ID: 1, HasWorsePlacement: true}, {ID: 2}, {ID: 3}, {ID: 4}}
	plan := CreatePlan(cluster, newOptions(api.MetricSlots, ScopeAll))
	receivedCounts := map[api.ShardID]int{}
	for index := range plan.Moves {
		receivedCounts[plan.Moves[index].Destination] += plan.Moves[index].Slots.Len()
	}
	require.InDeltaMapValues(t, map[api.ShardID]int{2: slot.Count / 4, 3: slot.Count / 4, 4: slot.Count / 4}, receivedCounts, 1)
	require.Contains(t, plan.Message, "shards [0 1] get no slots")
}
