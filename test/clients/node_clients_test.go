//go:build extended

package clients

import (
	"cmp"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func installNodePackages(t *testing.T) {
	npm := exec.Command("npm", "install", "--no-save", "--no-audit", "--no-fund")
	npm.Dir = "node"
	output, err := npm.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestNodeClients(t *testing.T) {
	installNodePackages(t)
	for library, args := range map[string][]string{
		"ioredis": {"node/counters.js", "ioredis"}, "node-redis": {"node/counters.js", "node-redis"}, "BullMQ": {"node/purchases.js"},
		"ioredis with replicas": {"node/counters.js", "ioredis-replicas"}, "node-redis with replicas": {"node/counters.js", "node-redis-replicas"},
	} {
		t.Run(library, func(t *testing.T) {
			runScenario(t, func(seed string) driver { return startNodeDriver(t, args, seed) })
		})
	}
	for _, library := range []string{"node-redis", "node-redis-replicas"} {
		t.Run(library+" leaves a paused leader", func(t *testing.T) { testNodeRedisLeavesAPausedLeader(t, library) })
	}
}

// node-redis has no timeout for a reply, so only the other shard's notice ends its wait.
func testNodeRedisLeavesAPausedLeader(t *testing.T, library string) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	d := startNodeDriver(t, []string{"node/counters.js", library}, cluster.GetSeed())
	defer func() { require.NoError(t, d.stop()) }()
	d.tolerateFaults()
	waitForProgress(t, cluster.NewClient())
	paused := cluster.FindLeader(0)
	cluster.Pause(paused)
	defer cluster.Resume(paused)
	var firstValue int64
	clustertest.WaitUntil(t, "a counter advances on the new leader", func() error {
		for _, node := range cluster.ListShardNodes(0) {
			if node == paused {
				continue
			}
			if value, err := cluster.ConnectNode(node.ClientAddress).Get(t.Context(), counterKeys[0]).Int64(); err == nil {
				if firstValue = cmp.Or(firstValue, value); value >= firstValue+progressCount {
					return nil
				}
			}
		}
		return fmt.Errorf("the counter has not reached %d", firstValue+progressCount)
	})
}
