package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func setImportLimit(t *testing.T, cluster *clustertest.Cluster, shard int, bytesPerSecond uint64) {
	request := api.ImportLimitRequest{Shard: api.ShardID(shard), BytesPerSecond: &bytesPerSecond}
	_, err := admin.CallNode(t.Context(), cluster.Admin, cluster.FindLeader(shard).ClientAddress, api.UpdateImportLimit, request)
	require.NoError(t, err)
}

func waitForMoves(t *testing.T, cluster *clustertest.Cluster, expected ...api.PlanState) (plan api.Plan) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprint("the moves are ", expected), func() (err error) {
		plan, err = admin.CallController(t.Context(), cluster.Admin, api.GetPlan, api.PlanSelector{})
		var states []api.PlanState
		for _, move := range plan.Moves {
			states = append(states, move.State)
		}
		return expectf(slices.Equal(expected, states), "moves are %v, error %v", states, err)
	})
	return plan
}

func TestPlanIsCancelledPausedAndResumedAcrossControllerFailover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	_, err := cluster.NewClient().Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for _, id := range listSlots(546, 10) {
			pipeline.Set(t.Context(), slot.MakeKey(id, "value"), strings.Repeat("v", 20_000), 0)
		}
		return nil
	})
	require.NoError(t, err)
	traffic := startTraffic(t, cluster, listSlots(54, 100))
	cluster.RunCLI("settings", "--moves-per-shard", "1")
	setImportLimits := func(bytesPerSecond uint64) {
		setImportLimit(t, cluster, 1, bytesPerSecond)
		setImportLimit(t, cluster, 2, bytesPerSecond)
	}
	traffic.retriesThrottledWrites.Store(true)
	setImportLimits(20_000)

	runJSON[api.Plan](t, cluster, "shard drain 0 --by slots --detach")
	waitForMoves(t, cluster, api.PlanRunning, api.PlanPending)
	requireRefusal(t, cluster, "rebalance", "plan 1 is running")
	cluster.RunCLI("rebalance", "cancel")
	waitForMoves(t, cluster, api.PlanCancelled, api.PlanCancelled)
	require.Equal(t, 5461, runJSON[api.ClusterStatus](t, cluster, "status").Shards[0].SlotCount)

	runJSON[api.Plan](t, cluster, "shard drain 0 --by slots --detach")
	waitForMoves(t, cluster, api.PlanRunning, api.PlanPending)
	cluster.RunCLI("rebalance", "pause")
	cluster.Kill(findControllerLeader(t, cluster))
	setImportLimits(0)
	require.Equal(t, api.PlanPaused, waitForMoves(t, cluster, api.PlanCompleted, api.PlanPending).State)
	cluster.RunCLI("rebalance", "resume")
	require.Equal(t, api.PlanCompleted, waitForMoves(t, cluster, api.PlanCompleted, api.PlanCompleted).State)
	traffic.verify()
	cluster.RunCLI("verify")
}

func TestAutomaticModeSpreadsHotSlots(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	// An operator's moves do not count toward the limit on the moves of a slot.
	cluster.Migrate("0-59", 1)
	cluster.Migrate("0-59", 0)
	traffic := startTraffic(t, cluster, listSlots(60, 1))
	waitForStatus(t, cluster, "the status shows the imbalance", func(status api.ClusterStatus) bool { return status.Imbalance.Load > 2.9 })
	// The first sample that shows the imbalance may hold only the first few writes.
	clustertest.WaitUntil(t, "the 60 written slots are the busiest, and no other slot has load", func() error {
		top := runJSON[api.LoadReport](t, cluster, "top --limit 65")
		require.Len(t, top.Slots, 65)
		writtenCount := 0
		for _, load := range top.Slots {
			if load.Slot >= 60 {
				require.Zero(t, load.Rates, "slot %d", load.Slot)
			}
		}
		for _, load := range top.Slots[:60] {
			if load.OperationsPerSecond > 0 && load.WriteBytesPerSecond > 0 {
				writtenCount++
			}
		}
		return expectf(writtenCount == 60, "%d slots show writes", writtenCount)
	})

	requireRefusal(t, cluster, "rebalance status", "no plan has been started")
	requireRefusal(t, cluster, "rebalance auto on --window 2-5", "not a period")
	cluster.RunCLI("rebalance", "auto", "on", "--min-ops", "10")
	waitForStatus(t, cluster, "the hot slots are spread", func(status api.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool {
			return shard.Slots.Intersect(slot.NewRangeSet(0, 59)).Len() > 24
		})
	})
	plan := runJSON[api.Plan](t, cluster, "rebalance status")
	require.Equal(t, api.OriginEvent, plan.Origin)
	require.True(t, plan.IsUrgent)
	traffic.verify()
}

func TestAutomaticModeWarnsOfASlotThatItCannotSplit(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	traffic := startTraffic(t, cluster, []slot.ID{7})
	cluster.RunCLI("rebalance", "auto", "on", "--min-ops", "1")
	waitForWarning(t, cluster, "2.00 times the mean load: shard 0 stays overloaded because slot 7 alone has 100% of the cluster's load")
	traffic.verify()
	cluster.RunCLI("rebalance", "auto", "off")
	waitForNoWarning(t, cluster)
}

func TestPlanAndItsMigrationHaveTheSameSize(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	_, err := cluster.NewClient().Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for _, id := range listSlots(2000, 1) {
			pipeline.Set(t.Context(), slot.MakeKey(id, "value"), "value", 0)
		}
		return nil
	})
	require.NoError(t, err)
	// A stop writes the keys to a table, in which many slots share each block.
	cluster.Stop(cluster.ListShardNodes(0)...)
	cluster.StartAll()
	plan := runJSON[api.Plan](t, cluster, "shard drain 0 --by slots")
	migrations := runJSON[[]api.Migration](t, cluster, "migrations")
	require.Len(t, migrations, 1)
	require.False(t, migrations[0].IsUrgent)
	require.InEpsilon(t, migrations[0].Progress.EstimatedBytes, plan.TotalBytes, 0.5)
}
