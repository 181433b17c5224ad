package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestListLeadersOnMachines(t *testing.T) {
	update := api.MapUpdate{Version: 1, IsComplete: true}
	for address, machine := range map[string]string{"a:1": "first", "b:1": "first", "c:1": "", "c:2": "", "d:1": "second"} {
		update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: address, Machine: machine}})
	}
	for id, leader := range []string{"a:1", "b:1", "c:1", "d:1", ""} {
		update.Shards = append(update.Shards, api.ShardRecord{ID: api.ShardID(id), Leader: leader, Term: 1})
	}
	view := NewView(api.NodeIdentity{PeerAddress: "a:1", Machine: "first"})
	view.Merge(update)
	require.ElementsMatch(t, []string{"b:1"}, view.ListLeadersOnMachines(nil, ""))
	require.ElementsMatch(t, []string{"b:1", "c:1"}, view.ListLeadersOnMachines([]string{"c:2"}, ""))
	require.ElementsMatch(t, []string{"b:1"}, view.ListLeadersOnMachines([]string{"c:2"}, "c:1"))
}

func TestAllNodesOfAMachineListTheSameFewLeaders(t *testing.T) {
	update := api.MapUpdate{Version: 1, IsComplete: true}
	var addresses []string
	for id := range 5 * maxLeadersPerMachine {
		addresses = append(addresses, fmt.Sprint("a:", id))
		update.Shards = append(update.Shards, api.ShardRecord{ID: api.ShardID(id), Leader: addresses[id], Term: 1})
	}
	for self, expected := range map[string][]string{"a:0": addresses[1:maxLeadersPerMachine], "a:30": addresses[:maxLeadersPerMachine]} {
		view := NewView(api.NodeIdentity{PeerAddress: self})
		view.Merge(update)
		require.Equal(t, expected, view.ListLeadersOnMachines(nil, ""))
	}
}
