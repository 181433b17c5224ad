package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// runCutovers requires cutoverCount cutovers under player traffic without a wrong answer or failed operation.
func runCutovers(t *testing.T, cluster *clustertest.Cluster, cutoverCount int, flags string) bench.Report {
	t.Helper()
	output := cluster.RunCLI(strings.Fields(fmt.Sprintf("bench --json --cutovers %d %s", cutoverCount, flags))...)
	report := decodeJSON[bench.Report](t, output)
	require.True(t, report.IsPassed)
	require.Zero(t, report.WrongAnswerCount+report.FailedCount)
	require.Equal(t, report.Load.RecordCount, report.ReadBack.RecordCount)
	require.Positive(t, report.FindPhase(bench.PhaseEvent).Moving.Count)
	require.EqualValues(t, cutoverCount, report.Scenarios[0].Result.(map[string]any)["completed"])
	cluster.RunCLI("verify")
	return report
}

func TestPlayersSurviveCutoversAndCancels(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	runCutovers(t, cluster, 10, "--cancel-every 3 --rate 1000 --load-rate 0 --players 2000 --zipf 1 --connections 16 "+
		"--moving-slots 0-1999,3000-3999 --bulk 1MB --warmup 0 --duration 0 --cutover-interval 10ms")
}

var buyScript = redis.NewScript(`
redis.call('DECRBY', KEYS[1], 10)
return redis.call('HINCRBY', KEYS[2], 'sword', 1)`)

func TestGoRedisBuysItemsWhileItsSlotMoves(t *testing.T) {
	t.Parallel()
	const buyerCount, movingSlot = 4, 7
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	client, ctx := cluster.NewClient(), t.Context()
	wallet, inventory := slot.MakeKey(movingSlot, ":wallet"), slot.MakeKey(movingSlot, ":inventory")
	require.NoError(t, buyScript.Load(ctx, client).Err())

	var buyers errgroup.Group
	var purchaseCounts [buyerCount]int64
	stop := make(chan struct{})
	for index := range buyerCount {
		buyers.Go(func() (err error) {
			for isStopped := false; err == nil && !isStopped; purchaseCounts[index]++ {
				select {
				case <-stop:
					isStopped = true
				default:
				}
				if index%2 == 0 {
					err = buyScript.EvalSha(ctx, client, []string{wallet, inventory}).Err()
					continue
				}
				_, err = client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
					pipeline.DecrBy(ctx, wallet, 10)
					return pipeline.HIncrBy(ctx, inventory, "sword", 1).Err()
				})
			}
			return err
		})
	}
	for _, destination := range []string{"1", "2", "0", "2"} {
		require.Contains(t, cluster.RunCLI("migrate", "--slots", "0-99,200", "--to", destination), "success")
	}
	close(stop)
	require.NoError(t, buyers.Wait())

	var total int64
	for _, count := range purchaseCounts {
		total += count
	}
	require.Equal(t, fmt.Sprint(total), client.HGet(ctx, inventory, "sword").Val())
	require.Equal(t, fmt.Sprint(-10*total), client.Get(ctx, wallet).Val())

	migrations := decodeJSON[[]api.Migration](t, cluster.RunCLI("migrations", "--json"))
	require.Len(t, migrations, 4)
	require.Equal(t, "0-99,200", migrations[0].Slots.String())
	require.Equal(t, "[]\n", cluster.RunCLI("migrations", "--json", "--active"))
	status := decodeJSON[api.ClusterStatus](t, cluster.RunCLI("status", "--json"))
	require.True(t, status.Shards[2].Slots.ContainsAll(migrations[0].Slots))
	require.Contains(t, cluster.RunCLI("status"), status.Shards[2].Leader)

	if path, err := exec.LookPath("valkey-cli"); err == nil {
		host, port, _ := net.SplitHostPort(cluster.GetSeed())
		output, err := exec.Command(path, "-c", "-h", host, "-p", port, "HGET", inventory, "sword").Output()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln(total), string(output))
	}
}

// The destination is paused, so the migration cannot reach its handoff before the cancel.
func TestCancelRollsBackAMigration(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	key := slot.MakeKey(5, "")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "kept", 0).Err())
	cluster.Pause(cluster.ListShardNodes(1)...)
	started := decodeJSON[[]api.Migration](t, cluster.RunCLI("migrate", "--slots", "0-9", "--to", "1", "--detach", "--json"))
	clustertest.RequireFailure(t, "migrat", "migrate", "--slots", "9-20", "--to", "1", "--seed", cluster.GetSeed())

	cancelled := decodeJSON[api.Migration](t, cluster.RunCLI("cancel", fmt.Sprint(started[0].ID), "--json"))
	require.Equal(t, api.MigrationCancelled, cancelled.State)
	cluster.Resume(cluster.ListShardNodes(1)...)
	owner := cluster.FindOwner(5)
	require.Zero(t, owner.Shard)
	require.Equal(t, "kept", cluster.NewNodeClient(owner).Get(t.Context(), key).Val())

	finished := cluster.Migrate("0-9", 1)
	clustertest.RequireFailure(t, fmt.Sprint(finished.ID), "cancel", fmt.Sprint(finished.ID), "--seed", cluster.GetSeed())
	require.Equal(t, 1, cluster.FindOwner(5).Shard)
}
