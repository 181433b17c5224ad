package leaderplan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	zoneCount = 3
	// A follower uses followerShare of what a leader does.
	followerShare = 0.4
	maxRoundCount = 40
)

// testCluster has machines in three zones, and shards whose loads and capacities are known exactly.
type testCluster struct {
	random     *rand.Rand
	capacities []float64
	shards     []Shard
}

// newTestCluster scatters the shards at random, and gives each a random leader. A machine with even leaders has a utilization of 0.6.
func newTestCluster(seed uint64, machinesPerZone, nodesPerMachine int) *testCluster {
	c := &testCluster{random: rand.New(rand.NewPCG(seed, 1)), shards: make([]Shard, machinesPerZone*nodesPerMachine)}
	for zone := range zoneCount {
		for index, position := range c.random.Perm(len(c.shards)) {
			c.shards[index].Replicas = append(c.shards[index].Replicas, Replica{zone*machinesPerZone + position%machinesPerZone, true, true})
		}
	}
	for index := range c.shards {
		c.shards[index].Load, c.shards[index].Leader, c.shards[index].Successor = 1, c.random.IntN(zoneCount), NoReplica
	}
	c.capacities = slices.Repeat([]float64{float64(nodesPerMachine)}, zoneCount*machinesPerZone)
	return c
}

func (c *testCluster) getZone(machine int) int { return machine * zoneCount / len(c.capacities) }

func (c *testCluster) describe() Cluster {
	cluster, heldLoads := Cluster{Shards: slices.Clone(c.shards)}, make([]float64, len(c.capacities))
	for index := range cluster.Shards {
		for _, replica := range cluster.Shards[index].Replicas {
			heldLoads[replica.Machine] += cluster.Shards[index].Load
		}
	}
	for index, capacity := range c.capacities {
		resource := Resource{followerShare * heldLoads[index] / capacity, (1 - followerShare) / capacity}
		cluster.Machines = append(cluster.Machines, Machine{Domain: c.getZone(index), Resources: []Resource{resource}, MaxAddedCount: math.MaxInt})
	}
	return cluster
}

func (c *testCluster) applyPlan(successors []int, reliefs []Relief) (transferCount int) {
	for index, successor := range successors {
		c.shards[index].Successor = successor
	}
	for _, relief := range reliefs {
		for _, transfer := range relief.Transfers {
			c.shards[transfer.Shard].Leader, transferCount = transfer.Leader, transferCount+1
		}
	}
	return transferCount
}

// converge applies plans until one changes nothing, and returns the number of their transfers.
func (c *testCluster) converge(t testing.TB) (transferCount int) {
	for range maxRoundCount {
		cluster := c.describe()
		plan := Compute(cluster, len(c.shards))
		transferCount += c.applyPlan(plan.Successors, plan.Reliefs)
		if slices.EqualFunc(cluster.Shards, c.shards, func(a, b Shard) bool { return a.Leader == b.Leader && a.Successor == b.Successor }) {
			return transferCount
		}
	}
	require.FailNow(t, "the plans do not converge")
	return 0
}

// sumLedLoads returns the load that each machine leads after the loss of lostZone, which may be -1.
func (c *testCluster) sumLedLoads(lostZone int) []float64 {
	loads := make([]float64, len(c.capacities))
	for _, shard := range c.shards {
		machine := shard.Replicas[shard.Leader].Machine
		if c.getZone(machine) == lostZone {
			machine = shard.Replicas[shard.Successor].Machine
		}
		loads[machine] += shard.Load
	}
	return loads
}

// findPeak returns the highest utilization of a machine that leads a shard.
func (c *testCluster) findPeak(lostZone int) (peak float64) {
	machines := c.describe().Machines
	for index, load := range c.sumLedLoads(lostZone) {
		if load > 0 {
			peak = max(peak, machines[index].ComputeUtilization(load))
		}
	}
	return peak
}

func (c *testCluster) starveAnEighth() (starved []int) {
	starved = c.random.Perm(len(c.capacities))[:len(c.capacities)/8]
	for _, machine := range starved {
		c.capacities[machine] *= 0.35
	}
	return starved
}

func (c *testCluster) skewLoads() {
	for index := range c.shards {
		c.shards[index].Load = math.Exp(0.4 * c.random.NormFloat64())
	}
}

func TestEqualShardsSpreadEvenlyNowAndAfterTheLossOfAnyZone(t *testing.T) {
	for seed := range uint64(50) {
		c := newTestCluster(seed, 4, 6)
		c.converge(t)
		require.Equal(t, 2.0, slices.Max(c.sumLedLoads(-1)), "seed %d", seed)
		for zone := range zoneCount {
			require.LessOrEqual(t, slices.Max(c.sumLedLoads(zone)), 4.0, "seed %d", seed)
		}
	}
}

func TestThousandShardsConvergeAndLeaveTheStarvedMachines(t *testing.T) {
	for seed := range uint64(3) {
		c := newTestCluster(seed, 167, 6)
		c.converge(t)
		require.LessOrEqual(t, slices.Max(c.sumLedLoads(-1)), 3.0)
		starved, leaderCount := c.starveAnEighth(), 0.0
		for _, machine := range starved {
			leaderCount += c.sumLedLoads(-1)[machine]
		}
		require.Less(t, float64(c.converge(t)), 2.5*leaderCount, "transfers beyond those of the starved machines")
		for _, shard := range c.shards {
			isStarved := func(replica Replica) bool { return slices.Contains(starved, replica.Machine) }
			healthyCount := len(slices.DeleteFunc(slices.Clone(shard.Replicas), isStarved))
			require.True(t, healthyCount < 1 || !isStarved(shard.Replicas[shard.Leader]))
			require.True(t, healthyCount < 2 || !isStarved(shard.Replicas[shard.Successor]))
		}
		healthyLoads := c.sumLedLoads(-1)
		require.LessOrEqual(t, slices.Max(healthyLoads), 4.0)
	}
}

// The search is local, so an exhaustive one on small clusters bounds what it misses.
func TestPeakIsNearTheOptimum(t *testing.T) {
	for seed := range uint64(30) {
		c := newTestCluster(seed, 2, 4)
		c.skewLoads()
		for index := range c.capacities {
			c.capacities[index] *= 0.5 + c.random.Float64()
		}
		c.converge(t)
		peak, optimum := c.findPeak(-1), math.Inf(1)
		for code := range int(math.Pow(zoneCount, float64(len(c.shards)))) {
			for index := range c.shards {
				c.shards[index].Leader, code = code%zoneCount, code/zoneCount
			}
			optimum = min(optimum, c.findPeak(-1))
		}
		require.Less(t, peak, 1.2*optimum, "seed %d", seed)
	}
}

// Machine 0 shares shards 0 and 1 with a starved machine, so it must lead them once zone 2 is lost. It had better lead those than the others.
func TestLeadersAreExchangedForTheLossOfAZone(t *testing.T) {
	c := newTestCluster(1, 2, 4)
	c.capacities[2] *= 0.3
	for index, machines := range [][]int{{0, 2, 4}, {0, 2, 4}, {0, 3, 4}, {0, 3, 4}, {1, 2, 5}, {1, 2, 5}, {1, 3, 5}, {1, 3, 5}} {
		for zone, machine := range machines {
			c.shards[index].Replicas[zone].Machine = machine
		}
		c.shards[index].Leader = []int{2, 2, 0, 0, 0, 2, 1, 1}[index]
	}
	c.converge(t)
	require.LessOrEqual(t, slices.Max(c.sumLedLoads(-1)), 2.0)
	require.LessOrEqual(t, slices.Max(c.sumLedLoads(2)), 3.0)
}

func TestLeadersAvoidABusyResourceThatFollowersUseAsMuch(t *testing.T) {
	c := newTestCluster(1, 2, 6)
	c.converge(t)
	cluster := c.describe()
	cluster.Machines[0].Resources = append(cluster.Machines[0].Resources, Resource{Base: 2})
	plan := Compute(cluster, len(c.shards))
	c.applyPlan(plan.Successors, plan.Reliefs)
	require.Zero(t, c.sumLedLoads(-1)[0])
}

func TestShardThatOverloadsAnyMachineStays(t *testing.T) {
	c := newTestCluster(1, 2, 6)
	c.converge(t)
	c.shards[0].Load = 30
	leader := c.shards[0].Leader
	c.converge(t)
	require.Equal(t, leader, c.shards[0].Leader)
}

func TestPlanRespectsTheRestrictions(t *testing.T) {
	c := newTestCluster(1, 1, 12)
	for index := range c.shards {
		c.shards[index].Leader = 0
	}
	c.shards[0].MustMove = true
	c.shards[1].Replicas = []Replica{{Machine: 0}, {Machine: 1}, {Machine: 2}}
	cluster := c.describe()
	cluster.Machines[1].MaxAddedCount, cluster.Machines[2].MaxAddedCount = 2, 1
	plan := Compute(cluster, len(c.shards))
	require.Equal(t, NoReplica, plan.Successors[1])
	require.Equal(t, 0, plan.Reliefs[0].Transfers[0].Shard)
	c.applyPlan(plan.Successors, plan.Reliefs)
	require.Equal(t, []float64{9, 2, 1}, c.sumLedLoads(-1))
	require.Equal(t, 0, c.shards[1].Leader)
	require.Len(t, Compute(c.describe(), 2).Reliefs, 2)
}

func TestReliefWaitsUnlessItIsUrgent(t *testing.T) {
	var schedule Schedule[string]
	reliefs, keys := []Relief{{Origin: 0, IsUrgent: true}, {Origin: 1, IsUrgent: true}, {Origin: 2}}, []string{"a", "b", "c"}
	countDue := func(age time.Duration, reliefs []Relief) int {
		return len(schedule.SelectDue(reliefs, keys, time.Unix(0, 0).Add(age)))
	}
	require.Equal(t, 2, countDue(0, reliefs))
	require.Equal(t, 2, countDue(delay/2, reliefs))
	require.Equal(t, 3, countDue(delay, reliefs))
	require.Zero(t, countDue(delay+time.Second, nil))
	require.Equal(t, 2, countDue(delay+2*time.Second, reliefs))
}

// BenchmarkCompute plans for 1,000 shards with skewed loads, of whose machines an eighth are starved.
func BenchmarkCompute(b *testing.B) {
	for _, size := range [][2]int{{167, 6}, {1000, 1}, {10, 100}, {1, 1000}} {
		for _, isConverged := range []bool{false, true} {
			b.Run(fmt.Sprintf("machines=%d/converged=%t", zoneCount*size[0], isConverged), func(b *testing.B) {
				c := newTestCluster(1, size[0], size[1])
				c.skewLoads()
				if c.starveAnEighth(); isConverged {
					c.converge(b)
				}
				cluster := c.describe()
				for b.Loop() {
					Compute(cluster, len(c.shards)/8)
				}
			})
		}
	}
}
