package controllerclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func TestLogHolderIsKnownOnlyInTheTermOfItsCheck(t *testing.T) {
	deferral := &api.DeferredReplacement{LogHolder: "holder"}
	for check, expected := range map[*deferralCheck]api.MemberHealth{
		nil:                           {Term: 2, IsLogHolderUnknown: true},
		{term: 1}:                     {Term: 2, IsLogHolderUnknown: true},
		{term: 2}:                     {Term: 2},
		{term: 2, deferral: deferral}: {Term: 2, LogHolder: "holder"},
	} {
		actual := api.MemberHealth{Term: 2}
		check.describeLogHolder(&actual)
		require.Equal(t, expected, actual)
	}
}

// deposedShard passes IsLeader although its replica does not lead, as after a concurrent transfer.
type deposedShard struct{ Shard }

func (deposedShard) IsLeader() bool                           { return true }
func (deposedShard) PrepareFollowers(context.Context, string) {}

func TestTransferOnADeposedLeaderIsRetryable(t *testing.T) {
	node := replicatest.Create(t, replicatest.Options{ReplicaCount: 3}).Nodes[0]
	node.Open()
	a := &agent{config: Config{Endpoint: node.Endpoint}, shard: &openShard{Shard: deposedShard{}, replica: node.Replica}}
	_, err := a.yieldLeadership(t.Context(), api.TransferLeadershipRequest{})
	require.True(t, transport.HasCode(err, transport.CodeNotLeader), "error: %v", err)
}

func TestRevertedAddressesAreRestoredOnlyForTheCurrentVoters(t *testing.T) {
	status := replica.Status{Role: replica.RoleLeader, Addresses: []string{"a", "b", "d"}}
	for _, address := range []string{"a", "b", "c"} {
		status.Members = append(status.Members, replica.MemberStatus{Address: address, IsVoter: true})
	}
	require.True(t, hasRevertedAddresses(status, api.ShardRecord{Replicas: []string{"c", "a", "b"}}))
	require.False(t, hasRevertedAddresses(status, api.ShardRecord{Replicas: []string{"d", "a", "b"}}))
	require.False(t, hasRevertedAddresses(status, api.ShardRecord{Replicas: []string{"e", "a", "b"}}))
}
