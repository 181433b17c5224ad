package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// maxReactionTime is the time in which a machine loses the leaders that it cannot carry.
	maxReactionTime = 3 * time.Second
	// At halfLoad writes a second to each shard, a machine with six replicas uses about half of its core.
	halfLoad     = 100
	slowMachine  = "z1-m0"
	limitedNodes = 6
)

// scaleCosts makes commands expensive, so that few of them load a machine.
func scaleCosts(factor time.Duration) simulator.Costs {
	return simulator.Costs{Command: factor * 1500 * time.Microsecond, Apply: factor * 80 * time.Microsecond, Message: factor * 5 * time.Microsecond}
}

// limitedCluster has machines of one core in three zones, and a router on a host without limits.
type limitedCluster struct {
	*zonedCluster
	shardCount int
	// ratesByShard holds the writes a second. failureCount counts those that have failed.
	ratesByShard []int
	failureCount int
}

func startLimitedCluster(t *testing.T, machinesPerZone, rate int) *limitedCluster {
	requireVirtualTime(t)
	shardCount := limitedNodes * machinesPerZone
	options := clustertest.Options{ShardCount: shardCount, MachinesPerZone: machinesPerZone, Hardware: &simulator.Hardware{Cores: 1, Costs: scaleCosts(1)}}
	c := &limitedCluster{zonedCluster: &zonedCluster{t: t, Cluster: clustertest.Start(t, options)}, shardCount: shardCount}
	c.ratesByShard = slices.Repeat([]int{rate}, shardCount)
	router := c.StartRouter()
	c.AddHost(simulator.Hardware{}, router)
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	t.Cleanup(func() { cancel(); writers.Wait() })
	for shard := range shardCount {
		client := c.NewNodeClient(router)
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				time.Sleep(simulator.ChooseDuration(time.Second/2, 3*time.Second/2) / time.Duration(c.ratesByShard[shard]))
				key := slot.MakeKey(slot.ID(shard*slot.Count/shardCount+1+index%16), "key")
				writers.Go(func() {
					if client.Set(ctx, key, strings.Repeat("v", 200), 0).Err() != nil && ctx.Err() == nil {
						c.failureCount++
					}
				})
			}
		})
	}
	time.Sleep(6 * time.Second)
	return c
}

func (c *limitedCluster) getHost(machine string) *simulator.Host {
	return c.GetHost(c.listMachineNodes(machine)[0])
}

func (c *limitedCluster) getMachineLoad(machine string) api.MachineLoad {
	machines := c.getStatus().Machines
	return machines[slices.IndexFunc(machines, func(load api.MachineLoad) bool { return load.Machine == machine })]
}

func (c *zonedCluster) sumTerms() (sum uint64) {
	for _, shard := range c.getStatus().Shards {
		sum += shard.Term
	}
	return sum
}

// pauseRepeatedly stops the nodes of machine for 65 of every 100 ms, which no counter of the kernel shows.
func (c *limitedCluster) pauseRepeatedly(machine string) {
	ctx, cancel := context.WithCancel(context.Background())
	var pauses sync.WaitGroup
	c.t.Cleanup(func() { cancel(); pauses.Wait() })
	pauses.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(35 * time.Millisecond) {
			c.Pause(c.listMachineNodes(machine)...)
			time.Sleep(65 * time.Millisecond)
			c.Resume(c.listMachineNodes(machine)...)
		}
	})
}

func TestStarvedMachineLosesItsLeaders(t *testing.T) {
	for name, starve := range map[string]func(*limitedCluster){
		"stolen time": func(c *limitedCluster) { c.getHost(slowMachine).StolenShare = 0.65 },
		"neighbor":    func(c *limitedCluster) { c.getHost(slowMachine).NeighborShare = 0.65 },
		"quota":       func(c *limitedCluster) { c.getHost(slowMachine).QuotaCores = 0.35 },
		"pauses":      func(c *limitedCluster) { c.pauseRepeatedly(slowMachine) },
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			c := startLimitedCluster(t, 1, halfLoad)
			healthy := c.getMachineLoad(slowMachine)
			require.Equal(t, 2, healthy.LeaderCount)
			require.InDelta(t, 1, healthy.CPU.Capacity, 0.1)
			starve(c)
			time.Sleep(maxReactionTime)
			assert.Zero(t, c.countLeaders(slowMachine))
			time.Sleep(3 * time.Second)
			termSum := c.sumTerms()
			time.Sleep(6 * time.Second)
			require.Equal(t, termSum, c.sumTerms(), "the leaders still move")
			require.InDelta(t, 0.35, c.getMachineLoad(slowMachine).CPU.Capacity, 0.15)
			require.Zero(t, c.countLeaders(slowMachine))
			require.Zero(t, c.failureCount)
		})
	}
}

func TestLargerMachineLeadsMore(t *testing.T) {
	c := startLimitedCluster(t, 1, halfLoad)
	c.getHost("z0-m0").Cores = 2
	time.Sleep(10 * time.Second)
	require.InDelta(t, 2, c.getMachineLoad("z0-m0").CPU.Capacity, 0.2)
	require.GreaterOrEqual(t, c.countLeaders("z0-m0"), 4)
}

func TestMachineWithSlowProcessorsLosesLeaders(t *testing.T) {
	c := startLimitedCluster(t, 1, halfLoad)
	c.getHost(slowMachine).Costs = scaleCosts(3)
	time.Sleep(10 * time.Second)
	require.Zero(t, c.countLeaders(slowMachine))
}

func TestBusyLeadersSeparate(t *testing.T) {
	c := startLimitedCluster(t, 1, 2)
	var busyShards []int
	for shard := range c.shardCount {
		if c.FindLeader(shard).Machine == slowMachine {
			busyShards, c.ratesByShard[shard] = append(busyShards, shard), 3*halfLoad
		}
	}
	time.Sleep(12 * time.Second)
	require.NotEqual(t, c.FindLeader(busyShards[0]).Machine, c.FindLeader(busyShards[1]).Machine)
}

func TestEqualMachinesCauseNoTransfer(t *testing.T) {
	for _, rate := range []int{halfLoad, 3 * halfLoad} {
		simulator.RunSubtest(t, fmt.Sprint(rate), func(t *testing.T) {
			c := startLimitedCluster(t, 1, rate)
			time.Sleep(20 * time.Second)
			require.Equal(t, 2*uint64(c.shardCount), c.sumTerms())
			for _, loss := range c.getStatus().ZoneLosses {
				require.Equal(t, rate == halfLoad, loss.IsTolerated, "%+v", loss)
			}
		})
	}
}

func TestLeadersOfALostZoneAvoidAStarvedMachineAndReturnGradually(t *testing.T) {
	const lostMachine = "z0-m0"
	c := startLimitedCluster(t, 1, halfLoad/2)
	c.getHost(slowMachine).NeighborShare = 0.85
	time.Sleep(8 * time.Second)
	c.failureCount = 0 // The machine has refused writes until it lost its leaders.
	c.Kill(c.ListControllers()...)
	c.Pause(c.listMachineNodes(lostMachine)...)
	time.Sleep(3 * time.Second)
	c.Restart(c.ListControllers()...)
	c.Admin.Close()
	c.Admin = admin.NewClient(c.listMachineNodes("z2-m0")[0].ClientAddress)
	require.Equal(t, c.shardCount, c.countLeaders("z2-m0"))
	termSum := c.sumTerms()
	time.Sleep(8 * time.Second)
	require.Contains(t, clustertest.RunCommand(t, "status", "--seed", c.listMachineNodes("z2-m0")[0].ClientAddress).Stdout, "without zone z1:  not tolerated: 6 shards would lack a majority")

	c.Resume(c.listMachineNodes(lostMachine)...)
	time.Sleep(9 * time.Second)
	require.Equal(t, termSum, c.sumTerms())
	var leaderCounts []int
	for range 12 {
		time.Sleep(time.Second)
		leaderCounts = append(leaderCounts, c.countLeaders(lostMachine))
	}
	require.Equal(t, []int{1, 2, 3}, slices.Compact(slices.DeleteFunc(leaderCounts, func(count int) bool { return count == 0 })))
	require.Zero(t, c.failureCount)
}
