package rebalance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func countRangesByShard(cluster *Cluster) []float64 {
	counts := make([]float64, len(cluster.Shards))
	for id, s := range cluster.Slots {
		if id == 0 || s.Shard != cluster.Slots[id-1].Shard {
			counts[s.Shard]++
		}
	}
	return counts
}

func newMergingOptions(metric api.Metric) Options {
	options := newOptions(metric, ScopeAll)
	options.MergesRanges, options.MinCappedLoad = true, 1000
	return options
}

func newFragmentedCluster(random *rand.Rand, shardCount, movedSlotCount int) *Cluster {
	cluster := newCluster(random, shardCount, shardCount)
	for _, id := range random.Perm(slot.Count)[:movedSlotCount] {
		cluster.Slots[id].Shard = api.ShardID(random.IntN(shardCount))
	}
	return cluster
}

func TestPlanMergesScatteredSlotsAndThenNeedsNoMove(t *testing.T) {
	for _, metric := range []api.Metric{api.MetricLoad, api.MetricBytes, api.MetricSlots} {
		cluster := newFragmentedCluster(newRandom(1), 12, 300)
		plan := CreatePlan(cluster, newMergingOptions(metric))
		applyPlan(t, cluster, plan)
		require.LessOrEqual(t, slices.Max(countRangesByShard(cluster)), float64(MaxRangesPerShard), metric)
		require.Less(t, plan.After.Imbalance, 1.001+defaultTolerances[metric], metric)
		require.Less(t, float64(plan.TotalBytes), 450*meanSlotBytes, metric)
		require.Empty(t, CreatePlan(cluster, newMergingOptions(metric)).Moves, metric)
	}
}

func TestRandomMapConvergesInPlansOfBoundedSize(t *testing.T) {
	cluster := newFragmentedCluster(newRandom(1), 24, slot.Count/4)
	for planCount := 0; slices.Max(countRangesByShard(cluster)) > MaxRangesPerShard; planCount++ {
		require.Less(t, planCount, 4)
		plan := CreatePlan(cluster, newMergingOptions(api.MetricBytes))
		require.Less(t, float64(plan.TotalBytes), (maxMergedFraction+0.01)*slot.Count*meanSlotBytes)
		applyPlan(t, cluster, plan)
	}
}

func TestMergingRespectsPinnedSlotsDiskSpaceAndPlacement(t *testing.T) {
	cluster := newFragmentedCluster(newRandom(1), 6, 300)
	cluster.PinnedSlots = slot.NewRangeSet(0, 999)
	cluster.Shards[1].HasWorsePlacement = true
	cluster.Shards[2].Disks, cluster.AvailableBytes = []string{"full"}, map[string]int64{"full": 0}
	plan := CreatePlan(cluster, newMergingOptions(api.MetricBytes))
	applyPlan(t, cluster, plan)
	require.Less(t, plan.After.RangeCount, plan.Before.RangeCount*3/4)
	for _, move := range plan.Moves {
		require.NotContains(t, []api.ShardID{1, 2}, move.Destination)
	}
}

// monthResult has the worst values of a simulated month.
type monthResult struct {
	// eventImbalance is that of the load after the plan for an event, and morningImbalance that after a nightly plan.
	eventImbalance, morningImbalance float64
	// morningRanges is the count of one shard after a nightly plan, and meanRanges the mean of all shards at any time.
	morningRanges, meanRanges float64
	// nightlyFraction and eventFraction are the mean shares of all data that a plan moves.
	nightlyFraction, eventFraction float64
	planningTime                   time.Duration
}

// simulateMonth runs 30 days. Each has an event in which 100 to 400 slots take 5% to 15% of the load, and a nightly plan.
// The slots are adjacent, on a few shards, or anywhere. Sizes and loads drift by about 1% and 2% a day.
func simulateMonth(t testing.TB, random *rand.Rand, shardCount int, nightly Options) (result monthResult) {
	const dayCount = 30
	cluster := newCluster(random, shardCount, shardCount)
	runPlan := func(options Options) (imbalance, movedFraction float64) {
		startedAt := time.Now()
		plan := CreatePlan(cluster, options)
		result.planningTime = max(result.planningTime, time.Since(startedAt))
		applyPlan(t, cluster, plan)
		result.meanRanges = max(result.meanRanges, sum(countRangesByShard(cluster))/float64(shardCount))
		return ComputeImbalance(sumByShard(cluster, getLoad)), float64(plan.TotalBytes) / (slot.Count * meanSlotBytes)
	}
	for day := range dayCount {
		normal, hotCount := slices.Clone(cluster.Slots), 100+random.IntN(301)
		width := []int{hotCount, 1500, slot.Count}[day%3]
		hotSlots, first := random.Perm(width)[:hotCount], random.IntN(slot.Count-width+1)
		for index := range hotSlots {
			hotSlots[index] += first
		}
		addHotSlots(cluster, hotSlots, 0.05+0.1*random.Float64())
		imbalance, movedFraction := runPlan(newOptions(api.MetricLoad, ScopeOverloaded))
		result.eventImbalance, result.eventFraction = max(result.eventImbalance, imbalance), result.eventFraction+movedFraction/dayCount

		for id := range cluster.Slots {
			growth := math.Exp(0.01 * random.NormFloat64())
			cluster.Slots[id].Bytes = int64(float64(normal[id].Bytes) * growth)
			cluster.Slots[id].Load = normal[id].Load * growth * math.Exp(0.02*random.NormFloat64())
		}
		imbalance, movedFraction = runPlan(nightly)
		result.morningImbalance, result.nightlyFraction = max(result.morningImbalance, imbalance), result.nightlyFraction+movedFraction/dayCount
		result.morningRanges = max(result.morningRanges, slices.Max(countRangesByShard(cluster)))
	}
	return result
}

func TestMonthOfEventsLeavesAnEvenLoadAndFewRanges(t *testing.T) {
	for _, metric := range []api.Metric{api.MetricLoad, api.MetricBytes} {
		t.Run(string(metric), func(t *testing.T) {
			t.Parallel()
			result := simulateMonth(t, newRandom(1), 480, newMergingOptions(metric))
			require.Less(t, result.eventImbalance, 1.1)
			require.Less(t, result.morningImbalance, 1.1)
			require.LessOrEqual(t, result.morningRanges, float64(MaxRangesPerShard))
			require.LessOrEqual(t, result.meanRanges, 8.0)
		})
	}
}

// BenchmarkMonth compares nightly plans with and without merging. journal/range-merging.md discusses the results.
func BenchmarkMonth(b *testing.B) {
	for _, shardCount := range []int{24, 480, 1000} {
		for _, metric := range []api.Metric{api.MetricLoad, api.MetricBytes} {
			for _, options := range []Options{newOptions(metric, ScopeAll), newMergingOptions(metric)} {
				b.Run(fmt.Sprintf("shards=%d/metric=%s/merges=%t", shardCount, metric, options.MergesRanges), func(b *testing.B) {
					if testing.Short() && shardCount > 24 {
						b.Skip("the month takes seconds")
					}
					var result monthResult
					for b.Loop() {
						result = simulateMonth(b, newRandom(2), shardCount, options)
					}
					for unit, value := range map[string]float64{
						"event-imbalance": result.eventImbalance, "morning-imbalance": result.morningImbalance,
						"max-ranges": result.morningRanges, "mean-ranges": result.meanRanges,
						"%nightly": 100 * result.nightlyFraction, "%event": 100 * result.eventFraction, "s/plan": result.planningTime.Seconds(),
					} {
						b.ReportMetric(value, unit)
					}
				})
			}
		}
	}
}
