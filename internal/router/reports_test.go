package router_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestStatusListsTheRunningRouters(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	running, stopped, killed := cluster.StartRouter("--zone", "east"), cluster.StartRouter(), cluster.StartRouter()
	(&testRouter{t: t, address: running.ClientAddress}).connectClient().requireExchange("PING", "+PONG")
	time.Sleep(api.RouterReportInterval + 2*time.Second)
	require.Regexp(t, `routers: +3 \(connections 1,`, cluster.RunCLI("status"))
	info := (&testRouter{t: t, address: running.ClientAddress}).connectClient()
	runID := regexp.MustCompile(`run_id:(\w+)`).FindStringSubmatch(info.callCommand("INFO server"))[1]
	require.NoError(t, info.conn.Close())
	require.Contains(t, cluster.RunCLI("status", "--json"), runID, "the status must have the hash of the secret ID")
	cluster.Stop(stopped)
	cluster.Kill(killed)
	time.Sleep(2 * time.Second)
	require.Regexp(t, `routers: +2 `, cluster.RunCLI("status"))
	time.Sleep(4 * api.RouterReportInterval)
	require.Regexp(t, `routers: +1 .*\n +`+running.ClientAddress+` .* east .*reported by default@127`, cluster.RunCLI("status"))
}
