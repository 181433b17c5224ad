//go:build extended

package clients

import (
	"context"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func runValkeyTool(ctx context.Context, name, address string, args ...string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	output, err := exec.CommandContext(ctx, name, append([]string{"-h", host, "-p", port}, args...)...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func TestValkeyCLIFollowsRedirects(t *testing.T) {
	t.Parallel()
	runScenario(t, func(seed string) driver {
		callForInteger := func(args ...string) (int64, error) {
			output, err := runValkeyTool(t.Context(), "valkey-cli", seed, append([]string{"-c"}, args...)...)
			if err != nil {
				return 0, err
			}
			return strconv.ParseInt(output, 10, 64)
		}
		return startGoDriver(t.Context(), []incrementRequest{
			func(_ context.Context, key string) ([]int64, error) { return wrapReply(callForInteger("INCR", key)) },
			func(_ context.Context, key string) ([]int64, error) {
				return wrapReply(callForInteger("EVAL", incrementScript, "1", key))
			},
		}, func(key, token string) (int64, error) { return callForInteger("ONCE", token, "600", "INCR", key) })
	})
}

func TestValkeyClusterCheck(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	require.NoError(t, cluster.NewClient().Set(t.Context(), counterKeys[0], 1, 0).Err())
	requireHealthy := func() {
		t.Helper()
		var output []byte
		// The nodes learn of a change a moment apart.
		clustertest.WaitUntil(t, "the check passes", func() (err error) {
			output, err = exec.Command("valkey-cli", "--cluster", "check", cluster.GetSeed()).CombinedOutput()
			return err
		})
		require.Contains(t, string(output), "[OK] All nodes agree about slots configuration.")
		require.Contains(t, string(output), "[OK] All 16384 slots covered.")
		require.Contains(t, string(output), "[OK] 1 keys in 2 primaries.")
	}
	requireHealthy()
	cluster.Migrate(movingSlots, 1)
	requireHealthy()
	leader := cluster.FindLeader(1)
	cluster.Kill(leader)
	cluster.FindLeader(1)
	cluster.Start(leader)
	requireHealthy()
}

// valkey-benchmark never reconnects, so the failover falls between two runs.
func TestValkeyBenchmark(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	// The default suite also needs streams and functions.
	const supportedTests = "ping,set,get,incr,lpush,rpush,lpop,rpop,sadd,hset,spop,zadd,zpopmin,lrange,mset,mget"
	var output string
	runBenchmark := func() (err error) {
		output, err = runValkeyTool(t.Context(), "valkey-benchmark", cluster.GetSeed(), "--cluster", "-q", "-n", "5000", "-t", supportedTests)
		return err
	}
	var benchmark errgroup.Group
	benchmark.Go(runBenchmark)
	for index := range cutoverCount {
		cluster.Migrate("0-3999", (index+1)%2)
	}
	err := benchmark.Wait()
	require.NoError(t, err, output)
	require.Regexp(t, `MSET \(10 keys\): [0-9.]+ requests per second`, output)

	cluster.Kill(cluster.FindLeader(1))
	clustertest.WaitUntil(t, "the benchmark passes after the failover", runBenchmark)
}
