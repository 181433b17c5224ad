package rebalance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func getBytes(s Slot) float64 { return float64(s.Bytes) }

func TestPlansFillNoDiskBeyondItsCeiling(t *testing.T) {
	const totalBytes = slot.Count * meanSlotBytes
	for name, c := range map[string]struct{ capacities, expectedShares []float64 }{
		"large disks of different sizes": {[]float64{1, 2, 4, 8}, []float64{0.25, 0.25, 0.25, 0.25}},
		"one small disk":                 {[]float64{0.3, 2, 2, 2}, []float64{0.1, 0.3, 0.3, 0.3}},
		"full disks of about one size":   {[]float64{0.38, 0.4, 0.42, 0.4}, []float64{0.25, 0.25, 0.25, 0.25}},
		"full disks of two sizes":        {[]float64{0.25, 0.25, 0.5, 0.5}, []float64{0.192, 0.192, 0.308, 0.308}},
		"unknown disks":                  {[]float64{0, 0, 2, 0.3}, []float64{0.3, 0.3, 0.3, 0.1}},
	} {
		for _, metric := range []api.Metric{api.MetricBytes, api.MetricSlots, api.MetricLoad} {
			cluster := newCluster(newRandom(1), 4, 4)
			for index, capacity := range c.capacities {
				cluster.Shards[index].ByteCapacity = capacity * totalBytes
			}
			applyPlan(t, cluster, CreatePlan(cluster, newMergingOptions(metric)))
			for index, byteCount := range sumByShard(cluster, getBytes) {
				require.InDelta(t, c.expectedShares[index], byteCount/totalBytes, 0.03, "%s by %s", name, metric)
			}
			second := CreatePlan(cluster, newMergingOptions(metric))
			require.Less(t, second.Before.Imbalance-second.After.Imbalance, minGain, "%s by %s", name, metric)
		}
	}
}

func TestShardOnSlowMachinesGetsTheLoadThatItCanCarry(t *testing.T) {
	cluster := newCluster(newRandom(1), 5, 5)
	totalLoad := sum(sumByShard(cluster, getLoad))
	for index := range cluster.Shards {
		cluster.Shards[index].LoadCapacity = totalLoad / 2
	}
	cluster.Shards[0].IsDraining, cluster.Shards[1].LoadCapacity = true, totalLoad/8
	applyPlan(t, cluster, CreatePlan(cluster, newOptions(api.MetricBytes, ScopeDraining)))
	require.InDelta(t, 0.2, sumByShard(cluster, getLoad)[1]/totalLoad, 0.01, "a drain adds nothing to it")
	applyPlan(t, cluster, CreatePlan(cluster, newOptions(api.MetricLoad, ScopeOverloaded)))
	loads := sumByShard(cluster, getLoad)
	require.InDelta(t, 0.1, loads[1]/totalLoad, 0.02)
	require.Less(t, slices.Max(loads), 0.32*totalLoad)
}

// BenchmarkFragmentedMap merges the ranges of four shards, of which two may receive nothing, beside two empty ones.
func BenchmarkFragmentedMap(b *testing.B) {
	random, cluster := newRandom(1), &Cluster{Slots: make([]Slot, slot.Count)}
	for id := range api.ShardID(6) {
		cluster.Shards = append(cluster.Shards, Shard{ID: id, HasWorsePlacement: id == 1 || id == 3})
	}
	var owner api.ShardID
	for id := range cluster.Slots {
		if random.IntN(300) == 0 {
			owner = []api.ShardID{0, 0, 1, 2, 2, 3}[random.IntN(6)]
		}
		cluster.Slots[id] = Slot{Shard: owner, Bytes: 200_000}
	}
	for b.Loop() {
		CreatePlan(cluster, newMergingOptions(api.MetricSlots))
	}
}
