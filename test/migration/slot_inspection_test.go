package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestFollowerReportsNoEmptySlotBetweenHandoffAndActivate(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	require.NoError(t, cluster.NewClient().Set(ctx, slot.MakeKey(7, "key"), 1, 0).Err())
	point := enableFailpoint(t, cluster, cluster.FindLeader(sourceShard), driver.StepSend, protocol.KindActivate)
	defer point.disable()
	follower := cluster.NewNodeClient(cluster.FindFollowers(destinationShard)[0])
	cluster.StartMigration("7", destinationShard)
	point.waitUntilReached()
	if keyCount, err := follower.ClusterCountKeysInSlot(ctx, 7).Result(); err != nil {
		require.Regexp(t, "^(UNAVAILABLE|MOVED)", err.Error())
	} else {
		require.EqualValues(t, 1, keyCount)
	}
}
