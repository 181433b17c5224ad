package router_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// These tests start programs.
func init() {
	simulator.UseRealTime(TestReplacedProcessKeepsItsCluster, TestRouterWithoutAUserHandsOverOnlyWithinItsCluster, TestRouterWithoutAUserHandsOverAfterARevocation)
}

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

func TestRouterWithoutAUserHandsOverOnlyWithinItsCluster(t *testing.T) {
	own, _, password := startClusterWithUser(t)
	other, _, _ := startClusterWithUser(t)
	otherSeed := other.ListNodes()[0]
	other.Kill(otherSeed)
	running := own.StartRouter("--seed", otherSeed.ClientAddress, "--request-timeout", "1m")
	r := &testRouter{t: t, address: running.ClientAddress}
	client := r.connectClient()
	client.requireExchange("AUTH admin "+password, "+OK", "INCR k", ":1")
	own.ReplaceRouter(running)
	client.requireExchange("INCR k", ":2")

	// Only the other cluster answers the next process.
	other.Start(otherSeed)
	own.Kill(own.ListNodes()...)
	require.NoError(t, syscall.Kill(own.GetHandle(running).PID, syscall.SIGUSR2))
	r.waitUntil("the restart has failed", func() bool {
		return strings.Contains(process.ReadLogTail(own.GetLogPath(running), 50), "did not reach the same cluster")
	})
}

func TestRouterWithoutAUserHandsOverAfterARevocation(t *testing.T) {
	cluster, usersFile, passwords := startClusterWithUsers(t)
	running := cluster.StartRouter("--request-timeout", "1m")
	r := &testRouter{t: t, address: running.ClientAddress}
	client := r.connectClient()
	client.requireExchange("AUTH admin "+passwords["admin"], "+OK")
	// The revoked user is the router's latest. In some rounds its periodic report notices the revocation first.
	for index, user := range []string{"read-only", "application", "operator"} {
		r.connectClient().requireExchange("AUTH "+user+" "+passwords[user], "+OK", "QUIT", "+OK")
		require.NoError(t, auth.RemoveUser(usersFile, user))
		for _, node := range cluster.ListNodes() {
			cluster.GetHandle(node).Signal(syscall.SIGHUP)
		}
		cluster.ReplaceRouter(running)
		client.requireExchange("INCR k", fmt.Sprint(":", index+1))
	}
}
