package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// countMachinePairs returns the number of pairs of machines that share a shard.
func (c *zonedCluster) countMachinePairs() int {
	pairs := map[[2]string]bool{}
	for _, shard := range c.getStatus().Shards {
		for _, first := range shard.Replicas {
			for _, second := range shard.Replicas {
				if first.Machine < second.Machine {
					pairs[[2]string{first.Machine, second.Machine}] = true
				}
			}
		}
	}
	return len(pairs)
}

func TestTriplesOfMachinesAreScatteredUnderTraffic(t *testing.T) {
	requireVirtualTime(t)
	const shardCount = 8
	c := &zonedCluster{t: t, Cluster: clustertest.Create(t, clustertest.Options{ShardCount: shardCount, SpareCount: 3})}
	for index, node := range c.ListNodes() {
		node.Zone = fmt.Sprint("z", index%3)
		node.Machine = fmt.Sprint(node.Zone, "-m", index/3%2)
	}
	c.StartAll()
	waitForNoWarning(t, c.Cluster)
	require.Equal(t, 6, c.countMachinePairs())
	runLoad := c.newRoutedLoad("z0", shardCount, 0, 1, 2, 3, 4, 5, 6, 7)
	c.RunCLI("settings", "--repair-delay", "2s")
	require.Less(t, runLoad(20*time.Second), time.Second)
	require.Equal(t, 12, c.countMachinePairs())
	mapVersion := c.getStatus().MapVersion
	time.Sleep(20 * time.Second)
	require.Equal(t, mapVersion, c.getStatus().MapVersion, "the replicas still move")
}
