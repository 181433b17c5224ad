package clusterstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestAddShardSpreadsReplicasOverMachines(t *testing.T) {
	f := newFormedFixture(t, 1)
	f.requireRefusal(AddShard{}, "needs 3 running spares")
	for index, machine := range []int{0, 0, 0, 1, 2} {
		f.commit(newRegistration(10+index, machine, nil))
	}
	f.requireRefusal(AddShard{Nodes: []string{getPeerAddress(10), getPeerAddress(11), getPeerAddress(13)}}, "same machine or zone")
	f.requireRefusal(AddShard{Nodes: []string{getPeerAddress(10), getPeerAddress(10), getPeerAddress(13)}}, "named twice")
	f.requireRefusal(AddShard{Nodes: []string{getPeerAddress(0), getPeerAddress(13), getPeerAddress(14)}}, "not a running spare")
	require.Equal(t, []uint64{1}, f.commit(AddShard{}))
	require.Len(t, f.ListMachines(1), 3)
}

func TestRemovedShardIDIsNotReused(t *testing.T) {
	f := newFormedFixture(t, 2)
	f.requireRefusal(RemoveShard{Shard: 1}, "owns 8192 slots")
	f.finish(f.commit(newAdmit(8192, 16383, 0))[0], api.MigrationSucceeded)
	incoming := f.commit(newAdmit(0, 0, 1))[0]
	f.requireRefusal(RemoveShard{Shard: 1}, "takes part in migration")
	f.finish(incoming, api.MigrationFailed)
	f.commit(RemoveShard{Shard: 1})
	require.True(t, f.Nodes[getPeerAddress(3)].IsSpare())
	f.requireRefusal(newRegistration(10, 0, new(api.ShardID(1))), "not reused")
	require.Equal(t, []uint64{2}, f.commit(AddShard{}))
}

func TestReplacedReplicaStaysUntilTheLeaderReportsTheNewMembers(t *testing.T) {
	f := newFormedFixture(t, 1)
	old, spare := getPeerAddress(2), getPeerAddress(11)
	f.commit(newRegistration(10, 0, nil))
	f.commit(newRegistration(11, 2, nil))
	f.requireRefusal(ReplaceReplica{Node: old, Spare: getPeerAddress(10)}, "same machine or zone")
	staleVersion := f.Version
	f.commit(ReplaceReplica{Node: old})
	voters := []string{getPeerAddress(0), getPeerAddress(1), spare}
	require.Equal(t, voters, f.Shards[0].Replicas)
	f.requireRefusal(ReplaceReplica{Node: old}, "already being replaced")
	f.requireRefusal(ReplaceReplica{Node: getPeerAddress(0)}, "still replacing")

	f.commit(FinishReplacement{Voters: append(voters, old), MapVersion: f.Version})
	f.commit(FinishReplacement{Voters: []string{voters[0], voters[1], old}, MapVersion: f.Version})
	f.commit(FinishReplacement{Voters: voters, MapVersion: staleVersion})
	require.False(t, f.Nodes[old].IsSpare())
	f.commit(FinishReplacement{Voters: voters, MapVersion: f.Version})
	require.True(t, f.Nodes[old].IsSpare())
	require.Empty(t, f.Shards[0].Retiring)

	f.requireRefusal(ForgetNode{Node: spare}, "replace it first")
	f.requireRefusal(ForgetNode{Node: old}, "stop it first")
	f.commit(Observe{DownNodes: []string{old}})
	f.commit(ForgetNode{Node: old})
	require.NotContains(t, f.Nodes, old)
}

func TestReplacementThatEndangersTheQuorumIsRefused(t *testing.T) {
	f := newFormedFixture(t, 1)
	f.commit(newRegistration(10, 3, nil))
	f.commit(Observe{DownNodes: []string{getPeerAddress(1)}})
	f.requireRefusal(ReplaceReplica{Node: getPeerAddress(2)}, "is down; replace it before")
	f.commit(Observe{DownNodes: []string{getPeerAddress(2)}})
	f.requireRefusal(ReplaceReplica{Node: getPeerAddress(2)}, "needs a majority")
}
