package rebalance

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// BenchmarkPlanners compares CreatePlan at several range costs with three simpler planners.
// journal/planner.md discusses the results.
func BenchmarkPlanners(b *testing.B) {
	type scenario struct {
		name       string
		scope      Scope
		newCluster func(*rand.Rand) *Cluster
	}
	scenarios := []scenario{
		{"event-24", ScopeOverloaded, func(r *rand.Rand) *Cluster { return addHotSlots(newCluster(r, 24, 24), listRange(1200, 300), 0.5) }},
		{"event-240", ScopeOverloaded, func(r *rand.Rand) *Cluster { return addHotSlots(newCluster(r, 240, 240), listRange(1200, 300), 0.3) }},
		{"scattered-240", ScopeOverloaded, func(r *rand.Rand) *Cluster { return addHotSlots(newCluster(r, 240, 240), r.Perm(1500)[:300], 0.3) }},
		{"zipf-240", ScopeAll, func(r *rand.Rand) *Cluster { return newZipfCluster(r, 240, 0.6) }},
		{"grow-240", ScopeAll, func(r *rand.Rand) *Cluster { return newCluster(r, 224, 240) }},
	}
	type alternative struct {
		name   string
		assign func(*Cluster, Scope) []api.ShardID
	}
	alternatives := []alternative{{"repartition", repartition}, {"largest-first", packLargestFirst}, {"hottest-slot", moveHottestSlots}}
	for _, rangeCost := range []float64{0, 0.25, 1, 4, 16} {
		alternatives = append(alternatives, alternative{fmt.Sprint("runs-", rangeCost), func(cluster *Cluster, scope Scope) []api.ShardID {
			options := newOptions(api.MetricLoad, scope)
			options.RangeCost = rangeCost
			owners := listOwners(cluster)
			for _, move := range CreatePlan(cluster, options).Moves {
				for id := range move.Slots.All() {
					owners[id] = move.Destination
				}
			}
			return owners
		}})
	}
	for _, s := range scenarios {
		for _, a := range alternatives {
			b.Run(s.name+"/"+a.name, func(b *testing.B) {
				cluster := s.newCluster(newRandom(1))
				var owners []api.ShardID
				for b.Loop() {
					owners = a.assign(cluster, s.scope)
				}
				reportAssignment(b, cluster, owners)
			})
		}
	}
}

func reportAssignment(b *testing.B, cluster *Cluster, owners []api.ShardID) {
	var movedBytes, rangeCount float64
	pairs := map[[2]api.ShardID]bool{}
	for id, owner := range owners {
		if s := &cluster.Slots[id]; s.Shard != owner {
			pairs[[2]api.ShardID{s.Shard, owner}] = true
			movedBytes, s.Shard = movedBytes+float64(s.Bytes), owner
		}
		if id == 0 || owner != owners[id-1] {
			rangeCount++
		}
	}
	b.ReportMetric(ComputeImbalance(sumByShard(cluster, getLoad)), "imbalance")
	b.ReportMetric(movedBytes/1e9, "GB")
	b.ReportMetric(rangeCount, "ranges")
	b.ReportMetric(float64(len(pairs)), "pairs")
}

func listOwners(cluster *Cluster) (owners []api.ShardID) {
	for _, s := range cluster.Slots {
		owners = append(owners, s.Shard)
	}
	return owners
}

func findLightest(loads []float64) int { return slices.Index(loads, slices.Min(loads)) }

func sortByLoad(cluster *Cluster) []int {
	ids := listRange(0, slot.Count)
	slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(getLoad(cluster.Slots[b]), getLoad(cluster.Slots[a])) })
	return ids
}

// repartition cuts the slot space into one range of equal load for each shard.
func repartition(cluster *Cluster, _ Scope) (owners []api.ShardID) {
	mean, precedingLoad := sum(sumByShard(cluster, getLoad))/float64(len(cluster.Shards)), 0.0
	for _, s := range cluster.Slots {
		owners = append(owners, api.ShardID((precedingLoad+getLoad(s)/2)/mean))
		precedingLoad += getLoad(s)
	}
	return owners
}

// packLargestFirst assigns every slot anew, the hottest first, to the lightest shard.
func packLargestFirst(cluster *Cluster, _ Scope) []api.ShardID {
	owners, loads := listOwners(cluster), make([]float64, len(cluster.Shards))
	for _, id := range sortByLoad(cluster) {
		owners[id] = api.ShardID(findLightest(loads))
		loads[owners[id]] += getLoad(cluster.Slots[id])
	}
	return owners
}

// moveHottestSlots moves single slots, the hottest first, from overloaded shards to the lightest
// shard whenever that lowers the peak of the two.
func moveHottestSlots(cluster *Cluster, _ Scope) []api.ShardID {
	owners, loads := listOwners(cluster), sumByShard(cluster, getLoad)
	limit := 1.05 * sum(loads) / float64(len(loads))
	for _, id := range sortByLoad(cluster) {
		from, to, load := owners[id], findLightest(loads), getLoad(cluster.Slots[id])
		if loads[from] > limit && loads[to]+load < loads[from] {
			owners[id], loads[from], loads[to] = api.ShardID(to), loads[from]-load, loads[to]+load
		}
	}
	return owners
}
