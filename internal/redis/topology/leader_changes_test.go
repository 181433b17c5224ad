package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestNodeAnnouncesLeaderChangesOfTheTwoPrecedingShardsWithSlots(t *testing.T) {
	view, tracker := newTestView(5, 4), LeaderTracker{}
	require.Empty(t, tracker.ListChanges(view))
	for shardIndex := range 5 {
		view.ObserveLeader(api.ShardID(shardIndex), newIdentity(3*shardIndex+1).PeerAddress, 2)
	}
	slotsByShard := view.slots.GroupByShard()
	require.ElementsMatch(t, []LeaderChange{
		{Shard: 2, Term: 2, PreviousAddress: "127.0.0.1:1006", NewAddress: "127.0.0.1:1007", PreviousPeerAddress: newIdentity(6).PeerAddress, Slots: *slotsByShard[2]},
		{Shard: 3, Term: 2, PreviousAddress: "127.0.0.1:1009", NewAddress: "127.0.0.1:1010", PreviousPeerAddress: newIdentity(9).PeerAddress, Slots: *slotsByShard[3]},
	}, tracker.ListChanges(view))

	view.ObserveLeader(3, newIdentity(10).PeerAddress, 3)
	require.Empty(t, tracker.ListChanges(view), "the same node has won another term")
}
