package router_test

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// This test starts programs.
func init() { simulator.UseRealTime(TestReplacedProcessKeepsItsCluster) }

func TestReplacedProcessKeepsItsCluster(t *testing.T) {
	own, other := clustertest.Start(t, clustertest.Options{ShardCount: 1}), clustertest.Start(t, clustertest.Options{ShardCount: 1})
	foreignNode := other.FindFollowers(0)[0]
	other.Kill(foreignNode)
	running := own.StartRouter("--seed", foreignNode.ClientAddress, "--request-timeout", "1m")
	client := (&testRouter{t: t, address: running.ClientAddress}).connectClient()
	client.requireExchange("INCRBY k 100", ":100")
	other.Start(foreignNode)
	other.WaitUntilReady()
	own.ReplaceRouter(running)
	client.requireExchange("INCR k", ":101")

	// A seed that a loaded machine delays is not compared, and the router then keeps running.
	clustertest.WaitUntil(t, "a router with seeds of two clusters exits", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout/4)
		defer cancel()
		seeds := own.ListSeeds()[0] + "," + foreignNode.ClientAddress
		output, err := exec.CommandContext(ctx, own.Binary, "router", "--seed", seeds, "--listen", "127.0.0.1:0").CombinedOutput()
		if ctx.Err() == nil {
			require.Error(t, err)
			require.Contains(t, string(output), "the seeds belong to different clusters")
		}
		return ctx.Err()
	})
}
