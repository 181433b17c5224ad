package capacity

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestDeliveredTimeUnderEachKindOfLoss(t *testing.T) {
	twice := func(report api.UsageReport) []api.UsageReport { return []api.UsageReport{report, report} }
	for name, c := range map[string]struct {
		// Each report has 4 cores, of which its node uses 0.5.
		reports            []api.UsageReport
		nominal, delivered float64
	}{
		"healthy":              {twice(api.UsageReport{IdleMillicores: 3000}), 4, 4},
		"neighbor":             {twice(api.UsageReport{IdleMillicores: 400, PausedShare: 500}), 4, 1.4},
		"neighbor that yields": {twice(api.UsageReport{RunningShare: 950}), 4, 3.45},
		"stolen time":          {twice(api.UsageReport{IdleMillicores: 2000, StolenShare: 500, PausedShare: 300}), 4, 2},
		"pauses":               {twice(api.UsageReport{IdleMillicores: 3000, PausedShare: 600}), 4, 1.6},
		"saturated by itself":  {twice(api.UsageReport{PausedShare: 900}), 4, 1},
		"shared quota":         {twice(api.UsageReport{IdleMillicores: 3000, QuotaMillicores: 1500, UnusedQuotaMillicores: 500}), 1.5, 1.5},
		"a quota for each node": {[]api.UsageReport{
			{IdleMillicores: 3000, QuotaGroup: 1, QuotaMillicores: 1500, UnusedQuotaMillicores: 1000},
			{IdleMillicores: 3000, QuotaGroup: 2, QuotaMillicores: 1500, UnusedQuotaMillicores: 1000},
		}, 3, 3},
		"processors for each node": {[]api.UsageReport{{CPUSet: 1, IdleMillicores: 3500}, {CPUSet: 2, IdleMillicores: 1500}}, 8, 6},
	} {
		nodes := []Node{{}}
		for _, report := range c.reports {
			report.TotalMillicores, report.OwnMillicores = 4000, 500
			nodes = append(nodes, Node{Usage: report})
		}
		measured := measureProcessors(nodes)
		require.InDelta(t, c.nominal, measured.nominal, 0.001, name)
		require.InDelta(t, c.delivered, measured.delivered, 0.05, name)
	}
}

func TestLimitHoldsGrowsAndBacksOff(t *testing.T) {
	now := time.Unix(1e9, 0)
	limit := Limit{}.recordQueue(50, now)
	require.Equal(t, 50.0, limit.computeCapacity(now.Add(minHoldTime)))
	require.Equal(t, 100.0, limit.computeCapacity(now.Add(minHoldTime+doublingTime)))
	require.True(t, math.IsInf(limit.computeCapacity(now.Add(minHoldTime+growthTime)), 1))
	require.Equal(t, minHoldTime, limit.recordQueue(100, now.Add(time.Second)).GetHoldTime())
	for count := 1; count < 10; count++ {
		now = now.Add(limit.GetHoldTime() + growthTime)
		limit = limit.recordQueue(100, now)
		require.Equal(t, min(minHoldTime<<count, 64*time.Minute), limit.GetHoldTime())
	}
	require.Equal(t, minHoldTime, limit.recordQueue(100, now.Add(limit.GetHoldTime()+growthTime+retention)).GetHoldTime())
}

const (
	nodesPerMachine = 6
	roundInterval   = 500 * time.Millisecond
	// Six replicas with a load of meanLoad use half of a core.
	meanLoad, leaderCost, followerCost = 6000, 24e-6, 9e-6
)

// loop feeds the estimates of machines with one core to the leader planner, and applies its plans.
type loop struct {
	random    *rand.Rand
	estimator *Estimator
	schedule  leaderplan.Schedule[int]
	now       time.Time
	interval  time.Duration
	// shares has the CPU time that a neighbor leaves to each machine.
	shares []float64
	shards []leaderplan.Shard
	// transferCounts has an element for each shard.
	transferCounts []int
	// Each reported load and share is within noise of the true one.
	noise float64
	// change edits the report of a node before the estimator gets it.
	change func(machine int, node *Node)
}

func newLoop(machinesPerZone int, noise float64) *loop {
	l := &loop{random: rand.New(rand.NewPCG(1, 1)), estimator: NewEstimator(nil), now: time.Unix(1e9, 0), interval: roundInterval, noise: noise, change: func(int, *Node) {}}
	l.shares, l.shards = slices.Repeat([]float64{1}, 3*machinesPerZone), make([]leaderplan.Shard, nodesPerMachine*machinesPerZone)
	l.transferCounts = make([]int, len(l.shards))
	for zone := range 3 {
		for index, position := range l.random.Perm(len(l.shards)) {
			replica := leaderplan.Replica{Machine: zone*machinesPerZone + position%machinesPerZone, CanLead: true, CanSucceed: true}
			l.shards[index] = leaderplan.Shard{Load: meanLoad, Replicas: append(l.shards[index].Replicas, replica), Leader: index % 3, Successor: leaderplan.NoReplica}
		}
	}
	return l
}

func (l *loop) addNoise(value float64) float64 { return value * (1 + l.noise*(2*l.random.Float64()-1)) }

func (l *loop) listReports() []Shard {
	computeDemand := func(shard leaderplan.Shard, index int) float64 {
		if index == shard.Leader {
			return leaderCost * shard.Load
		}
		return followerCost * shard.Load
	}
	demands, shares := make([]float64, len(l.shares)), make([]float64, len(l.shares))
	for _, shard := range l.shards {
		for index, replica := range shard.Replicas {
			demands[replica.Machine] += computeDemand(shard, index)
		}
	}
	for index, share := range l.shares {
		shares[index] = min(l.addNoise(share), 1)
	}
	reports := make([]Shard, len(l.shards))
	for id, shard := range l.shards {
		reports[id] = Shard{ID: api.ShardID(id), Leader: shard.Leader, Load: &api.ShardLoad{MeasuredSeconds: 5, Rates: api.Rates{CostPerSecond: l.addNoise(shard.Load)}}}
		for index, replica := range shard.Replicas {
			demand, share := demands[replica.Machine], shares[replica.Machine]
			node := Node{Machine: fmt.Sprintf("%04d", replica.Machine), Usage: api.UsageReport{
				TotalMillicores: 1000, IdleMillicores: int64(1000 * max(share-demand, 0)), OwnMillicores: int64(1000 * computeDemand(shard, index) * min(share/demand, 1)),
				LinkDelayMicros: 200, LogWriteMicros: 1000, LongestPauseMicros: 2000 + l.random.Int64N(1000),
			}}
			if index == shard.Leader {
				node.Usage.Load = int64(reports[id].Load.GetLoad())
			}
			l.change(replica.Machine, &node)
			reports[id].Replicas = append(reports[id].Replicas, node)
		}
	}
	return reports
}

func (l *loop) run(duration time.Duration) (transferCount int) {
	for range duration / l.interval {
		l.now = l.now.Add(l.interval)
		estimate, cluster := l.estimator.Update(l.listReports(), l.now), leaderplan.Cluster{Shards: slices.Clone(l.shards)}
		var keys []int
		for index, machine := range estimate.Machines {
			keys = append(keys, index)
			cluster.Machines = append(cluster.Machines, leaderplan.Machine{Domain: 3 * index / len(l.shares), Resources: machine.Resources, MaxAddedCount: nodesPerMachine})
		}
		for index, load := range estimate.Loads {
			cluster.Shards[index].Load = load + estimate.IdleLoad
		}
		plan := leaderplan.Compute(cluster, max(len(l.shards)/4, 16))
		for index, successor := range plan.Successors {
			l.shards[index].Successor = successor
		}
		for _, relief := range l.schedule.SelectDue(plan.Reliefs, keys, l.now) {
			for _, transfer := range relief.Transfers {
				l.shards[transfer.Shard].Leader, transferCount = transfer.Leader, transferCount+1
				l.transferCounts[transfer.Shard]++
			}
		}
	}
	return transferCount
}

func (l *loop) countLeaders(machine int) (count int) {
	for _, shard := range l.shards {
		if shard.Replicas[shard.Leader].Machine == machine {
			count++
		}
	}
	return count
}

func TestNoisyReportsOfThousandShardsCauseNoOscillation(t *testing.T) {
	for name, prepare := range map[string]func(*loop){
		"equal machines beyond their capacity": func(l *loop) {
			for index := range l.shards {
				l.shards[index].Load *= 3
			}
		},
		"uneven machines and shards": func(l *loop) {
			for index := range l.shards {
				l.shards[index].Load *= math.Exp(0.4 * l.random.NormFloat64())
			}
			for index := range l.shares {
				l.shares[index] = min(0.35+1.5*l.random.Float64(), 1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoop(167, 0.1)
			prepare(l)
			l.interval = time.Second
			l.run(time.Minute)
			// The search finds a few further chains when the noise reorders the machines. No leader may return.
			clear(l.transferCounts)
			require.LessOrEqual(t, l.run(20*time.Second), len(l.shards)/100)
			require.LessOrEqual(t, slices.Max(l.transferCounts), 1)
		})
	}
}

func TestEqualMachinesSeeNoTransferInTenMinutes(t *testing.T) {
	for _, loadFactor := range []float64{0.01, 1, 3} {
		l := newLoop(4, 0.1)
		for index := range l.shards {
			l.shards[index].Load *= loadFactor
		}
		l.run(20 * time.Second)
		require.Zero(t, l.run(10*time.Minute), "load factor %g", loadFactor)
	}
}

func TestEachKindOfSlownessMovesTheLeadersWithinThreeSeconds(t *testing.T) {
	for name, change := range map[string]func(*Node){
		"pauses":      func(node *Node) { node.Usage.PausedShare, node.Usage.OwnMillicores = 650, node.Usage.OwnMillicores/2 },
		"long pauses": func(node *Node) { node.Usage.LongestPauseMicros = 300_000 + node.Usage.LongestPauseMicros },
		"link":        func(node *Node) { node.Usage.LinkDelayMicros = 30_000 },
		"disk":        func(node *Node) { node.Usage.LogWriteMicros = 20_000 },
		"packet loss": func(node *Node) { node.Fault = api.PacketLoss },
	} {
		l := newLoop(4, 0.05)
		l.run(20 * time.Second)
		l.change = func(machine int, node *Node) {
			if machine == 0 {
				change(node)
			}
		}
		l.run(2500 * time.Millisecond)
		require.Zero(t, l.countLeaders(0), name)
		l.change = func(int, *Node) {}
		l.run(minHoldTime + growthTime + 10*time.Second)
		require.Equal(t, 2, l.countLeaders(0), name)
	}
}

func TestSharedOrBriefDelaysSetNoLimit(t *testing.T) {
	l := newLoop(4, 0.05)
	l.change = func(_ int, node *Node) { node.Usage.LogWriteMicros, node.Usage.LinkDelayMicros = 50_000, 50_000 }
	l.run(20 * time.Second)
	for range 10 {
		l.change = func(machine int, node *Node) { node.Usage.LogWriteMicros = 1000 + int64(max(1-machine, 0))*100_000 }
		l.run(time.Second)
		l.change = func(int, *Node) {}
		l.run(time.Second)
	}
	require.Empty(t, l.estimator.GetLimits())
}

func TestMachineWithoutReportsEqualsTheMedian(t *testing.T) {
	l := newLoop(4, 0)
	l.run(20 * time.Second)
	l.change = func(machine int, node *Node) {
		if machine%3 == 0 {
			node.Usage = api.UsageReport{}
		}
	}
	require.Zero(t, l.run(20*time.Second))
}

func BenchmarkUpdate(b *testing.B) {
	l := newLoop(167, 0.1)
	reports := l.listReports()
	for b.Loop() {
		l.estimator.Update(reports, l.now)
	}
}

func TestTrendFollowsOnlyALastingChange(t *testing.T) {
	measure := func(values ...float64) float64 {
		var average trend
		for _, value := range append(slices.Repeat([]float64{1}, 30), values...) {
			for range 5 {
				average.addMeasurement(value, capacitySensitivity, 200*time.Millisecond)
			}
		}
		return average.average
	}
	require.InDelta(t, 0.35, measure(0.35), 0.001)
	require.InDelta(t, 1, measure(0.6), 0.05)
	require.InDelta(t, 1, measure(0.1, 1, 1), 0.001)
	require.InDelta(t, 0.8, measure(slices.Repeat([]float64{0.6, 1}, 15)...), 0.03)
}

func TestOnlyALastingLossCostsSlotsAndReplicas(t *testing.T) {
	l := newLoop(2, 0.05)
	l.interval = time.Second
	runAndEstimate := func(duration time.Duration) (*Machine, ShardEstimate) {
		l.run(duration)
		reports := l.listReports()
		estimate := l.estimator.Update(reports, l.now)
		return &estimate.Machines[0], estimate.EstimateShard(reports[slices.IndexFunc(reports, func(s Shard) bool { return s.Replicas[0].Machine == "0000" })])
	}
	_, healthy := runAndEstimate(20 * time.Second)
	require.InEpsilon(t, 2.0/nodesPerMachine/(leaderCost+followerCost), healthy.LoadCapacity, 0.05)
	l.shares[0] = 0.2
	machine, shard := runAndEstimate(10 * time.Second)
	require.True(t, shard.HasSlowMachine && !machine.IsLastinglySlow)
	require.InEpsilon(t, healthy.LoadCapacity, shard.LoadCapacity, 0.05)
	machine, shard = runAndEstimate(20 * time.Minute)
	require.True(t, !shard.HasSlowMachine && machine.IsLastinglySlow && machine.HasTooManyReplicas)
	require.Less(t, shard.LoadCapacity, 0.6*healthy.LoadCapacity)
}

func TestBriefBurstMovesNoLeaderAndALastingOneDoes(t *testing.T) {
	l := newLoop(2, 0.05)
	l.run(20 * time.Second)
	setLoads := func(load float64) {
		for index, shard := range l.shards {
			if shard.Replicas[shard.Leader].Machine == 0 {
				l.shards[index].Load = load
			}
		}
	}
	setLoads(3 * meanLoad)
	transferCount := l.run(2 * time.Second)
	setLoads(meanLoad)
	require.Zero(t, transferCount+l.run(20*time.Second))
	setLoads(3 * meanLoad)
	l.run(8 * time.Second)
	require.Equal(t, 1, l.countLeaders(0))
}

func TestNewControllerKeepsTheLeadersOfUnevenShards(t *testing.T) {
	l := newLoop(4, 0.02)
	for index := range 4 {
		l.shards[index].Load *= 3
	}
	require.NotZero(t, l.run(time.Minute))
	l.estimator = NewEstimator(nil)
	require.Zero(t, l.run(20*time.Second))
}

func TestSlowLinkIsFoundWhenAllMachinesLackCPUTime(t *testing.T) {
	l := newLoop(2, 0.05)
	l.shares = slices.Repeat([]float64{0.5}, len(l.shares))
	l.run(20 * time.Second)
	l.change = func(machine int, node *Node) { node.Usage.LinkDelayMicros += int64(max(1-machine, 0)) * 50_000 }
	l.run(2500 * time.Millisecond)
	require.Zero(t, l.countLeaders(0))
}
