//go:build extended

package clients

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// getPython returns an interpreter that has redis-py.
func getPython() string { return cmp.Or(os.Getenv("PYTHON"), "python3") }

func TestRedisPy(t *testing.T) {
	t.Parallel()
	runScenario(t, func(seed string) driver {
		return startProcessDriver(t, getPython(), append([]string{"python/counters.py", seed}, counterKeys...)...)
	})
}

// These clients send nothing but transactions, so no other command corrects their map.
func TestTransactionsOfRedisPyAndPHPRedisGetNoRedirect(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	router := cluster.StartRouter().ClientAddress
	drivers := map[string]*processDriver{
		"redis-py": startProcessDriver(t, getPython(), "python/transactions.py", router, counterKeys[0]),
		"phpredis": startProcessDriver(t, "php", "php/transactions.php", router, counterKeys[1]),
	}
	for round, change := range []func(){
		func() {},
		func() { cluster.Migrate(movingSlots, 1) },
		func() { cluster.RunCLI("shard", "transfer-leadership", "1") },
		func() { cluster.Migrate(movingSlots, 0) },
		func() { cluster.RunCLI("shard", "transfer-leadership", "0") },
	} {
		change()
		cluster.WaitUntilReady()
		for name, d := range drivers {
			require.Equal(t, fmt.Sprint(2*(round+1), " 0"), d.exchangeLine(), "%s in round %d", name, round)
		}
	}
	for _, d := range drivers {
		require.NoError(t, d.stop())
	}
}

func TestPHPRedisThrowsForRefusedCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	leader, followers := cluster.FindLeader(0), cluster.FindFollowers(0)
	client := startProcessDriver(t, "php", "php/refusals.php", leader.ClientAddress, counterKeys[0])
	require.Equal(t, `true 70 71 "71"`, client.exchangeLine())
	cluster.Kill(followers...)
	probe := cluster.NewNodeClient(leader)
	clustertest.WaitUntil(t, "the leader refuses writes", func() error {
		if err := probe.Incr(t.Context(), counterKeys[0]).Err(); !redis.HasErrorPrefix(err, "UNAVAILABLE") {
			return fmt.Errorf("INCR returned %w", err)
		}
		return nil
	})
	require.Equal(t, "failed failed failed failed", client.exchangeLine())
	require.NoError(t, client.stop())
}

func TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes(t *testing.T) {
	t.Parallel()
	for _, isRouted := range []bool{false, true} {
		// Only the first request after the pause has an unknown outcome. The second is refused.
		for _, requests := range [][]string{{"cluster write", "transaction"}, {"transaction"}, {"write"}} {
			t.Run(fmt.Sprint(requests[0], " isRouted=", isRouted), func(t *testing.T) {
				t.Parallel()
				checkPHPRedisFailures(t, isRouted, requests)
			})
		}
	}
}

func checkPHPRedisFailures(t *testing.T, isRouted bool, requestsWithoutQuorum []string) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	server, followers := cluster.FindLeader(0), cluster.FindFollowers(0)
	if isRouted {
		server = cluster.StartRouter()
	}
	// The pool's default check sends an ECHO before it reuses a connection. The client below omits that.
	checkingClient := startProcessDriver(t, "php", "php/failures.php", server.ClientAddress, counterKeys[0], "1")
	require.Equal(t, "exception Error", checkingClient.exchangeLine("pooled cluster rollback"))
	require.NoError(t, checkingClient.stop())
	client := startProcessDriver(t, "php", "php/failures.php", server.ClientAddress, counterKeys[0], "0")
	require.Equal(t, `[[],"next"]`, client.exchangeLine("pipelined long error"))
	require.Equal(t, "exception Connection", client.exchangeLine("rollback"))
	require.Equal(t, "exception Error", client.exchangeLine("cluster rollback"))
	require.Equal(t, "exception Error", client.exchangeLine("cluster rollback of mset"))
	require.Equal(t, "exception Error", client.exchangeLine("pooled cluster rollback"))
	require.Equal(t, "exception Error", client.exchangeLine("cluster long error"))
	// The server still runs, and no rolled-back SET has taken effect.
	require.Equal(t, "[1]", client.exchangeLine("transaction"))
	require.Equal(t, "2", client.exchangeLine("cluster write"))
	for _, follower := range followers {
		cluster.Pause(follower)
		defer cluster.Resume(follower)
		// The other threads keep acknowledging entries until one has been scheduled to receive the signal.
		process, err := procfs.NewProc(cluster.GetHandle(follower).PID)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			statistics, err := process.Stat()
			return err == nil && statistics.State == "T"
		}, clustertest.WaitTimeout, time.Millisecond)
	}
	for _, request := range requestsWithoutQuorum {
		require.Contains(t, client.exchangeLine(request), "exception", request)
	}
	require.NoError(t, client.stop())
}
