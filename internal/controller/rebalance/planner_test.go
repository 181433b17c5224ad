package rebalance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const meanSlotBytes = 732e6

// newCluster assigns the slots to ownerCount of shardCount shards. Load and size vary by 20%.
func newCluster(random *rand.Rand, ownerCount, shardCount int) *Cluster {
	cluster := &Cluster{Slots: make([]Slot, slot.Count)}
	for id := range cluster.Slots {
		cluster.Slots[id] = Slot{
			Shard: api.ShardID(id * ownerCount / slot.Count),
			Load:  100 * (0.8 + 0.4*random.Float64()),
			Bytes: int64(meanSlotBytes * (0.8 + 0.4*random.Float64())),
		}
	}
	for id := range shardCount {
		cluster.Shards = append(cluster.Shards, Shard{ID: api.ShardID(id)})
	}
	return cluster
}

// addHotSlots gives the slots a share of all operations, on top of their normal load.
func addHotSlots(cluster *Cluster, ids []int, share float64) *Cluster {
	for _, id := range ids {
		cluster.Slots[id].Load += 100 * slot.Count * share / (1 - share) / float64(len(ids))
	}
	return cluster
}

func listRange(first, count int) (ids []int) {
	for id := range count {
		ids = append(ids, first+id)
	}
	return ids
}

func newOptions(metric api.Metric, scope Scope) Options {
	return Options{Metric: metric, Scope: scope, RangeCost: DefaultRangeCost, MaxMoveBytes: 4 << 30}
}

// applyPlan checks that the plan is valid, and changes the owners in cluster.
func applyPlan(t testing.TB, cluster *Cluster, plan api.Plan) {
	t.Helper()
	var moved slot.Set
	for _, move := range plan.Moves {
		require.False(t, move.Slots.IsEmpty() || move.Slots.Overlaps(moved) || move.Slots.Overlaps(cluster.PinnedSlots))
		require.NotEqual(t, move.Source, move.Destination)
		require.False(t, cluster.Shards[move.Destination].IsDraining)
		require.True(t, move.Bytes <= 4<<30 || move.Slots.Len() == 1)
		moved = moved.Union(move.Slots)
		for id := range move.Slots.All() {
			require.Equal(t, move.Source, cluster.Slots[id].Shard)
			cluster.Slots[id].Shard = move.Destination
		}
	}
}

func sumByShard(cluster *Cluster, getValue func(Slot) float64) []float64 {
	sums := make([]float64, len(cluster.Shards))
	for _, s := range cluster.Slots {
		sums[s.Shard] += getValue(s)
	}
	return sums
}

func getLoad(s Slot) float64 { return s.Load }

func countSlot(Slot) float64 { return 1 }

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func TestBalancedClusterNeedsNoMove(t *testing.T) {
	for _, metric := range []api.Metric{api.MetricLoad, api.MetricBytes, api.MetricSlots} {
		require.Empty(t, CreatePlan(newCluster(newRandom(1), 24, 24), newOptions(metric, ScopeAll)).Moves, metric)
	}
}

func TestNewShardGetsOneRangeFromEachShard(t *testing.T) {
	cluster := newCluster(newRandom(1), 3, 4)
	for id := range cluster.Slots {
		cluster.Slots[id].Bytes = 0
	}
	plan := CreatePlan(cluster, newOptions(api.MetricSlots, ScopeAll))
	applyPlan(t, cluster, plan)
	require.Len(t, plan.Moves, 3)
	require.LessOrEqual(t, plan.After.RangeCount, 6)
	for _, slotCount := range sumByShard(cluster, countSlot) {
		require.InDelta(t, slot.Count/4, slotCount, 3)
	}
}

func TestHotSlotsAreSpreadWithFewBytes(t *testing.T) {
	for _, shardCount := range []int{3, 24, 240} {
		cluster := addHotSlots(newCluster(newRandom(1), shardCount, shardCount), listRange(1000, 300), 0.3)
		plan := CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded))
		applyPlan(t, cluster, plan)
		imbalance := ComputeImbalance(sumByShard(cluster, getLoad))
		require.LessOrEqual(t, imbalance, 1.051, "%d shards", shardCount)
		require.InDelta(t, imbalance, plan.After.Imbalance, 0.01)
		if shardCount < 240 {
			require.Less(t, float64(plan.TotalBytes), 320*meanSlotBytes, "%d shards", shardCount)
		}
	}
}

func TestDominantSlotsGetTheirOwnShards(t *testing.T) {
	cluster := addHotSlots(newCluster(newRandom(1), 12, 12), []int{100, 101}, 0.5)
	plan := CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded))
	applyPlan(t, cluster, plan)
	loads := sumByShard(cluster, getLoad)
	require.NotEqual(t, cluster.Slots[100].Shard, cluster.Slots[101].Shard)
	require.True(t, cluster.Slots[100].Shard == 0 || cluster.Slots[101].Shard == 0, "one dominant slot stays, and its neighbors move")
	for _, id := range []int{100, 101} {
		require.InEpsilon(t, cluster.Slots[id].Load, loads[cluster.Slots[id].Shard], 0.01)
	}
	require.Empty(t, CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded)).Moves)
}

func TestDrainMovesOnlyTheDrainingShard(t *testing.T) {
	cluster := newCluster(newRandom(1), 6, 6)
	cluster.Shards[2].IsDraining = true
	plan := CreatePlan(cluster, newOptions(api.MetricBytes, ScopeDraining))
	applyPlan(t, cluster, plan)
	for _, move := range plan.Moves {
		require.EqualValues(t, 2, move.Source)
	}
	require.Zero(t, sumByShard(cluster, countSlot)[2])
	require.Less(t, plan.After.Imbalance, 1.04)
	require.Empty(t, plan.Message)
}

func TestSparseDataDoesNotFragmentTheMap(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		cluster := newCluster(newRandom(1), 2, 3)
		cluster.Shards[0].IsDraining = isDraining
		for id := range cluster.Slots {
			if cluster.Slots[id].Bytes = 0; id%10 == 0 {
				cluster.Slots[id].Bytes = 20_000
			}
		}
		require.LessOrEqual(t, CreatePlan(cluster, newOptions(api.MetricSlots, ScopeAll)).After.RangeCount, 4)
	}
}

func TestPlanRespectsDiskSpaceAndPinnedSlots(t *testing.T) {
	cluster := newCluster(newRandom(1), 1, 3)
	cluster.Shards[0].IsDraining = true
	cluster.Shards[1].Disks, cluster.Shards[2].Disks = []string{"a", "a", "b"}, []string{"b", "c", "d"}
	cluster.AvailableBytes = map[string]int64{"a": 100 * meanSlotBytes, "b": 300 * meanSlotBytes}
	cluster.PinnedSlots = slot.NewRangeSet(0, 999)
	plan := CreatePlan(cluster, newOptions(api.MetricBytes, ScopeDraining))
	applyPlan(t, cluster, plan)
	byteCounts := sumByShard(cluster, func(s Slot) float64 { return float64(s.Bytes) })
	require.LessOrEqual(t, byteCounts[1], 50*meanSlotBytes)
	require.LessOrEqual(t, byteCounts[1]+byteCounts[2], 300*meanSlotBytes)
	require.Greater(t, byteCounts[1]+byteCounts[2], 298*meanSlotBytes)
	require.NotEmpty(t, plan.Message)
}

func newZipfCluster(random *rand.Rand, shardCount int, exponent float64) *Cluster {
	cluster := newCluster(random, shardCount, shardCount)
	for rank, id := range random.Perm(slot.Count) {
		cluster.Slots[id].Load = 1e5 / math.Pow(float64(rank+1), exponent)
	}
	return cluster
}

// Random inputs check that a plan is valid, never raises the peak, gets close to the lower bound,
// and leaves nothing worthwhile for a second plan.
func TestRandomClustersConvergeInOnePlan(t *testing.T) {
	for seed := range uint64(24) {
		random := newRandom(seed)
		shardCount := []int{2, 5, 24, 100}[seed%4]
		cluster := newZipfCluster(random, shardCount, 0.3+random.Float64())
		addHotSlots(cluster, listRange(random.IntN(16000), 1+random.IntN(300)), 0.5*random.Float64())
		if seed%3 == 0 {
			cluster.Shards[random.IntN(shardCount)].IsDraining = true
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := newOptions(api.MetricLoad, []Scope{ScopeOverloaded, ScopeAll}[random.IntN(2)])
			plan := CreatePlan(cluster, options)
			applyPlan(t, cluster, plan)
			loads := sumByShard(cluster, getLoad)
			receiverCount := 0
			for index, shard := range cluster.Shards {
				if shard.IsDraining {
					require.Zero(t, loads[index])
				} else {
					receiverCount++
				}
			}
			hottestSlot := slices.MaxFunc(cluster.Slots, func(a, b Slot) int { return int(a.Load - b.Load) })
			require.LessOrEqual(t, slices.Max(loads), 1.1*max(hottestSlot.Load, sum(loads)/float64(receiverCount)))
			second := CreatePlan(cluster, options)
			require.Less(t, second.Before.Imbalance-second.After.Imbalance, minGain)
		})
	}
}
