package verify

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestOnlyNormalizedOwnershipRecordsAreCompared(t *testing.T) {
	require.False(t, hasDifferentOwnership(api.SlotChecksum{Checksum: 1}, api.SlotChecksum{Checksum: 2}))
	require.False(t, hasDifferentOwnership(api.SlotChecksum{Checksum: 1, OwnershipChecksum: 3}, api.SlotChecksum{Checksum: 2, OwnershipChecksum: 3}))
	require.True(t, hasDifferentOwnership(api.SlotChecksum{OwnershipChecksum: 3}, api.SlotChecksum{OwnershipChecksum: 4}))
}

func TestShardIsCheckedAgainAfterATimeoutOnARemovedReplica(t *testing.T) {
	// The first attempt fails at once. The replica is removed during the second, and never applies its marker.
	var describeCount atomic.Int32
	removed := api.NodeStatus{Role: api.RoleFollower}
	removed.ClientAddress = mockseed.StartServer(t, func(_, request string) string {
		if strings.Contains(request, api.DescribeSnapshot.Name()) && describeCount.Add(1) > 1 {
			<-t.Context().Done()
		}
		return "-ERR no snapshot\r\n"
	})
	getShard := func(leaderAddress string) api.ShardStatus {
		leader := api.NodeStatus{Role: api.RoleLeader}
		leader.ClientAddress = leaderAddress
		shard := api.ShardStatus{Leader: leaderAddress, Replicas: []api.NodeStatus{leader}}
		if describeCount.Load() <= 1 {
			shard.Replicas = append(shard.Replicas, removed)
		}
		return shard
	}
	seed := mockseed.StartServer(t, func(address, request string) string {
		if strings.Contains(request, api.GetClusterStatus.Name()) {
			return mockseed.EncodeReply(t, api.ClusterStatus{Shards: []api.ShardStatus{getShard(address)}})
		}
		return mockseed.EncodeReply(t, api.Empty{})
	})
	v := &verifier{client: admin.NewClient(seed), Options: Options{SettleTimeout: 5 * time.Second}}
	defer v.client.Close()
	report := v.checkShard(t.Context(), getShard(seed))
	require.Empty(t, report.Problems)
	require.Len(t, report.Replicas, 1)
}

func TestShardThatIsRemovedDuringItsCheckIsNoProblem(t *testing.T) {
	seed := mockseed.StartServer(t, func(_, request string) string {
		if strings.Contains(request, api.GetClusterStatus.Name()) {
			return mockseed.EncodeReply(t, api.ClusterStatus{Shards: []api.ShardStatus{{ID: 0}}})
		}
		return "-ERR this node is a spare\r\n"
	})
	v := &verifier{client: admin.NewClient(seed), Options: Options{SettleTimeout: time.Millisecond}}
	defer v.client.Close()
	require.Empty(t, v.checkShard(t.Context(), api.ShardStatus{ID: 1, Leader: seed}).Problems)
	require.NotEmpty(t, v.checkShard(t.Context(), api.ShardStatus{ID: 1, Leader: seed, Slots: slot.NewFullSet()}).Problems)
	require.NotEmpty(t, v.checkShard(t.Context(), api.ShardStatus{ID: 0, Leader: seed}).Problems)
}
