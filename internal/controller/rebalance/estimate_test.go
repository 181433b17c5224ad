package rebalance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func makeFinishedMigration(source, destination api.ShardID, startSecond, endSecond int64) api.Migration {
	return api.Migration{
		MigrationSpec: api.MigrationSpec{Source: source, Destination: destination, CreatedAt: time.Unix(startSecond, 0)},
		State:         api.MigrationSucceeded, UpdatedAt: time.Unix(endSecond, 0), Progress: api.MigrationProgress{EstimatedBytes: 1e9},
	}
}

func TestEstimateSharesTheMeasuredRateAmongConcurrentMoves(t *testing.T) {
	listNoMachines := func(...api.ShardID) []string { return nil }
	listOneMachine := func(...api.ShardID) []string { return []string{"only"} }
	settings := api.Settings{MovesPerShard: 2, MovesPerMachine: 8}
	// Shard 0 has sent 2 GB in 10 s, and after a pause 1 GB in 5 s.
	history := []api.Migration{makeFinishedMigration(0, 1, 0, 10), makeFinishedMigration(0, 2, 0, 10), makeFinishedMigration(0, 3, 100, 105)}
	rates := MeasureRates(history, false, listNoMachines)
	require.InEpsilon(t, 200e6, rates.Shard, 1e-9)

	fromOneShard := []api.PlannedMove{{Source: 4, Destination: 5, Bytes: 2e9}, {Source: 4, Destination: 6, Bytes: 2e9}}
	fromTwoShards := []api.PlannedMove{{Source: 4, Destination: 5, Bytes: 2e9}, {Source: 7, Destination: 6, Bytes: 2e9}}
	require.InEpsilon(t, 20, EstimateDuration(fromOneShard, rates, settings, listNoMachines).Seconds(), 1e-6)
	require.InEpsilon(t, 10, EstimateDuration(fromTwoShards, rates, settings, listNoMachines).Seconds(), 1e-6)
	require.InEpsilon(t, 20, EstimateDuration(fromTwoShards, MeasureRates(history, false, listOneMachine), settings, listOneMachine).Seconds(), 1e-6)

	rates.ImportLimits = map[api.ShardID]float64{6: 20e6}
	require.InEpsilon(t, 100, EstimateDuration(fromTwoShards, rates, settings, listNoMachines).Seconds(), 1e-6)
}

func TestEstimateOfAnUrgentPlanUsesTheRatesOfUrgentMoves(t *testing.T) {
	listMachines := func(ids ...api.ShardID) []string { return []string{fmt.Sprint(ids)} }
	estimateSeconds := func(history []api.Migration, isUrgent bool, destinations ...api.ShardID) float64 {
		var moves []api.PlannedMove
		for _, destination := range destinations {
			moves = append(moves, api.PlannedMove{Destination: destination, Bytes: 1e9})
		}
		settings := api.Settings{MovesPerShard: 2, MovesPerMachine: 8}
		return EstimateDuration(moves, MeasureRates(history, isUrgent, listMachines), settings, listMachines).Seconds()
	}
	history := []api.Migration{makeFinishedMigration(0, 1, 0, 20)}
	require.InEpsilon(t, 60, estimateSeconds(history, false, 1, 2, 3), 1e-6)
	require.InEpsilon(t, 60, estimateSeconds(history, true, 1, 2, 3), 1e-6)

	for destination := range api.ShardID(3) {
		urgent := makeFinishedMigration(0, 1+destination, 100, 105)
		urgent.IsUrgent = true
		history = append(history, urgent)
	}
	require.InEpsilon(t, 60, estimateSeconds(history, false, 1, 2, 3), 1e-6)
	require.InEpsilon(t, 5, estimateSeconds(history, true, 1, 2, 3), 1e-6)
	require.InEpsilon(t, 5, estimateSeconds(history, true, 1, 1, 1), 1e-6)
	require.InEpsilon(t, 10, estimateSeconds(history, true, 1, 2, 3, 4, 5, 6), 1e-6)
}

func TestEstimateFollowsTheRecentRateOfEachDestination(t *testing.T) {
	listNoMachines := func(...api.ShardID) []string { return nil }
	history := []api.Migration{makeFinishedMigration(0, 1, 0, 500)}
	for index := range int64(maxSamplesPerDestination) {
		history = append(history, makeFinishedMigration(0, 1, 1000+100*index, 1005+100*index), makeFinishedMigration(2, 3, 1000+100*index, 1020+100*index))
	}
	rates := MeasureRates(history, false, listNoMachines)
	require.InEpsilonSlice(t, []float64{200e6, 50e6, 80e6}, []float64{rates.Imports[1], rates.Imports[3], rates.Shard}, 1e-6)
	moves := []api.PlannedMove{{Source: 4, Destination: 3, Bytes: 1e9}}
	require.InEpsilon(t, 20, EstimateDuration(moves, rates, api.Settings{MovesPerShard: 2, MovesPerMachine: 8}, listNoMachines).Seconds(), 1e-6)
}

func TestLoadPlanLeavesIdleSlotsInPlace(t *testing.T) {
	cluster := &Cluster{Slots: make([]Slot, 16384), Shards: []Shard{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}
	for id := range cluster.Slots {
		cluster.Slots[id] = Slot{Shard: api.ShardID(id / 4096), Bytes: 500e6}
	}
	// Shard 3 is below the tolerance, and the others are above the mean by less than any of their busy slots.
	for shard, load := range []float64{520, 515, 515, 450} {
		for index := range 3 {
			cluster.Slots[4096*shard+index].Load = load
		}
	}
	require.Empty(t, CreatePlan(cluster, newOptions(api.MetricLoad, ScopeAll)).Moves)

	// With one busy slot, a new shard still gets its share of the others.
	for id := 1; id < len(cluster.Slots); id++ {
		cluster.Slots[id].Load = 0
	}
	cluster.Shards = append(cluster.Shards, Shard{ID: 4})
	require.NotEmpty(t, CreatePlan(cluster, newOptions(api.MetricLoad, ScopeAll)).Moves)
}

func TestLoadPlanMovesLargeSlotsSinglyAndHottestFirst(t *testing.T) {
	cluster := &Cluster{Slots: make([]Slot, 16384), Shards: []Shard{{ID: 0}, {ID: 1}, {ID: 2}}}
	for id := range cluster.Slots {
		cluster.Slots[id] = Slot{Shard: api.ShardID(id * 3 / len(cluster.Slots)), Bytes: 500e6, Load: 1}
	}
	for id := range 30 {
		cluster.Slots[id].Load = float64(1000 + 37*id%500)
	}
	plan := CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded))
	require.Greater(t, len(plan.Moves), 10)
	previousLoad := 2000.0
	for _, move := range plan.Moves {
		require.Equal(t, 1, move.Slots.Len())
		id, _ := move.Slots.FindNext(0)
		require.LessOrEqual(t, cluster.Slots[id].Load, previousLoad)
		previousLoad = cluster.Slots[id].Load
	}
}
