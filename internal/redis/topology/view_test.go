package topology

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newIdentity(index int) api.NodeIdentity {
	return api.NodeIdentity{PeerAddress: fmt.Sprintf("127.0.0.1:%d", 2000+index), ClientAddress: fmt.Sprintf("127.0.0.1:%d", 1000+index)}
}

func getNodeID(index int) string { return DeriveNodeID(newIdentity(index).PeerAddress) }

// newMap deals rangeCount ranges to the shards in turn. Node 3s leads shard s.
func newMap(shardCount, rangeCount int) api.MapUpdate {
	update := api.MapUpdate{Version: 1, IsComplete: true}
	for shardIndex := range shardCount {
		shard := api.ShardRecord{ID: api.ShardID(shardIndex), Leader: newIdentity(3 * shardIndex).PeerAddress, Term: 1}
		for index := 3 * shardIndex; index < 3*shardIndex+3; index++ {
			shard.Replicas = append(shard.Replicas, newIdentity(index).PeerAddress)
			update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: newIdentity(index), Shard: new(shard.ID)})
		}
		update.Shards = append(update.Shards, shard)
	}
	for index := range rangeCount {
		slotRange := slot.Range{First: slot.ID(index * slot.Count / rangeCount), Last: slot.ID((index+1)*slot.Count/rangeCount - 1)}
		update.Slots = append(update.Slots, api.Ownership{Range: slotRange, Shard: api.ShardID(index % shardCount), Epoch: 1})
	}
	return update
}

func newTestView(shardCount, rangeCount int) *View {
	view := NewView(newIdentity(1))
	view.Merge(newMap(shardCount, rangeCount))
	return view
}

func markDown(view *View, index int) {
	node, _ := view.GetNode(newIdentity(index).PeerAddress)
	node.IsDown = true
	view.Merge(api.MapUpdate{Version: view.GetVersion() + 1, Nodes: []api.NodeRecord{node.NodeRecord}})
}

func TestOlderUpdateDoesNotUndoObservations(t *testing.T) {
	view := newTestView(2, 2)
	changed := view.GetChangeSignal()
	view.ObserveOwnership(slot.NewSet(5), 1, 7)
	require.NotEqual(t, changed, view.GetChangeSignal())
	view.ObserveLeader(1, newIdentity(4).PeerAddress, 3)
	view.ObserveLeader(1, "", 4)
	view.ObserveOwnership(slot.NewSet(5), 0, 6)
	update := newMap(2, 2)
	update.Version = 2
	view.Merge(update)
	require.Equal(t, newIdentity(4).ClientAddress, view.LocateSlot(5))
	require.Equal(t, newIdentity(0).ClientAddress, view.LocateSlot(6))

	restored := NewView(newIdentity(1))
	restored.Merge(view.Export())
	require.Equal(t, view.GetEncodedNodes(), restored.GetEncodedNodes())
	require.Zero(t, testing.AllocsPerRun(10, func() { view.LocateSlot(5) }))
}

func TestDeadLeaderIsNotThePrimary(t *testing.T) {
	view := newTestView(2, 2)
	markDown(view, 3)
	require.Equal(t, newIdentity(4).ClientAddress, view.LocateShard(1))
	require.NotContains(t, string(view.GetEncodedSlots(resp.Protocol2)), getNodeID(3))
	require.Contains(t, string(view.GetEncodedNodes()), getNodeID(3)+" 127.0.0.1:1003@2003 slave,fail "+getNodeID(4))
	markDown(view, 4)
	markDown(view, 5)
	require.Equal(t, newIdentity(3).ClientAddress, view.LocateShard(1), "every slot keeps a primary")
	markDown(view, 0)
	require.Equal(t, newIdentity(0).ClientAddress, view.LocateShard(0), "a node trusts its own replica")
}

func TestEmptyViewStillAnswers(t *testing.T) {
	view := NewView(newIdentity(1))
	require.Empty(t, view.LocateSlot(0))
	require.Equal(t, "*0\r\n", string(view.GetEncodedSlots(resp.Protocol3)))
	require.Equal(t, getNodeID(1)+" 127.0.0.1:1001@2001 myself,master - 0 0 0 connected\n", string(view.GetEncodedNodes()))
	require.Contains(t, string(view.GetClusterInfo()), "cluster_state:fail\r\n")
}

func TestRepliesJoinRangesOfDifferentEpochs(t *testing.T) {
	view := newTestView(2, 2)
	require.Same(t, &view.GetEncodedNodes()[0], &view.GetEncodedNodes()[0])
	view.ObserveOwnership(slot.NewSet(8192, 9000), 0, 4)
	lines := strings.Split(string(view.GetEncodedNodes()), "\n")
	require.Equal(t, getNodeID(0)+" 127.0.0.1:1000@2000 master - 0 0 4 connected 0-8192 9000", lines[0])
	require.Equal(t, getNodeID(1)+" 127.0.0.1:1001@2001 myself,slave "+getNodeID(0)+" 0 0 4 connected", lines[1])
	require.True(t, strings.HasSuffix(lines[3], "connected 8193-8999 9001-16383"))
	require.Contains(t, string(view.GetClusterInfo()), "cluster_state:ok\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:16384\r\n")
	require.Contains(t, string(view.GetClusterInfo()), "cluster_known_nodes:6\r\ncluster_size:2\r\ncluster_current_epoch:4\r\n")

	firstNode := "*4\r\n$9\r\n127.0.0.1\r\n:1000\r\n$40\r\n" + getNodeID(0) + "\r\n"
	require.True(t, strings.HasPrefix(string(view.GetEncodedSlots(resp.Protocol2)), "*4\r\n*5\r\n:0\r\n:8192\r\n"+firstNode+"*0\r\n"))
	require.True(t, strings.HasPrefix(string(view.GetEncodedSlots(resp.Protocol3)), "*4\r\n*5\r\n:0\r\n:8192\r\n"+firstNode+"%0\r\n"))
	require.True(t, strings.HasPrefix(string(view.GetEncodedShards(resp.Protocol3)),
		"*2\r\n%2\r\n$5\r\nslots\r\n*4\r\n:0\r\n:8192\r\n:9000\r\n:9000\r\n$5\r\nnodes\r\n*3\r\n%7\r\n$2\r\nid\r\n"))
}

// BenchmarkEncode measures a cutover followed by the first request for a reply.
func BenchmarkEncode(b *testing.B) {
	for _, size := range [][2]int{{3, 3}, {24, 24}, {240, 240}, {240, 4096}} {
		view, epoch := newTestView(size[0], size[1]), api.InitialEpoch
		for name, encode := range map[string]func() []byte{
			"slots":  func() []byte { return view.GetEncodedSlots(resp.Protocol3) },
			"shards": func() []byte { return view.GetEncodedShards(resp.Protocol3) },
			"nodes":  view.GetEncodedNodes,
		} {
			b.Run(fmt.Sprintf("%s/%d-shards/%d-ranges", name, size[0], size[1]), func(b *testing.B) {
				for b.Loop() {
					epoch++
					view.ObserveOwnership(slot.NewSet(0), api.ShardID(epoch%2), epoch)
					encode()
				}
				b.ReportMetric(float64(len(encode())), "reply-bytes")
			})
		}
	}
}

func TestIsolatedLeaderSendsClientsToAFallback(t *testing.T) {
	view := NewView(newIdentity(0))
	view.Merge(newMap(1, 1))
	require.False(t, view.HasRemotePrimary(0))

	view.ObserveIsolation([]string{newIdentity(1).PeerAddress, newIdentity(2).PeerAddress})
	require.True(t, view.HasRemotePrimary(0))
	require.Equal(t, newIdentity(1).ClientAddress, view.LocateShard(0))
	markDown(view, 1)
	require.Equal(t, newIdentity(2).ClientAddress, view.LocateShard(0))
	markDown(view, 2)
	require.False(t, view.HasRemotePrimary(0))
	require.Equal(t, newIdentity(0).ClientAddress, view.LocateShard(0))
}

func TestMovedSlotsDoNotSignalAMemberChange(t *testing.T) {
	view := NewView(api.NodeIdentity{})
	changed, membersChanged := view.GetChangeSignal(), view.GetMemberChangeSignal()
	view.Merge(api.MapUpdate{Version: 1, Slots: []api.Ownership{{Shard: 1, Epoch: 2}}})
	<-changed
	require.Equal(t, membersChanged, view.GetMemberChangeSignal())
	view.Merge(api.MapUpdate{Version: 2, Shards: []api.ShardRecord{{ID: 1}}})
	<-membersChanged
}

func TestNewGroupDoesNotInheritTheLeaderOfItsShardID(t *testing.T) {
	view := NewView(api.NodeIdentity{PeerAddress: "d"})
	view.Merge(api.MapUpdate{Version: 1, Shards: []api.ShardRecord{{Replicas: []string{"a", "b", "c"}, Leader: "a", Term: 2}}})
	view.Merge(api.MapUpdate{Version: 2, Shards: []api.ShardRecord{{Replicas: []string{"d", "e", "f"}}}})
	shard, _ := view.GetShard(0)
	require.True(t, api.NewAssignment(shard.ShardRecord).MayBootstrap)
}
