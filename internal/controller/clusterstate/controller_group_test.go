package clusterstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLabelsOfAKnownControllerAreStored(t *testing.T) {
	state := New()
	observed := Controller{Address: "a:1", ProcessIdentity: api.ProcessIdentity{StartedAt: time.Unix(1, 0)}}
	state.observeController(observed)
	observed.Machine, observed.Zone = "m1", "z1"
	require.True(t, state.IsNewObservation(observed))
	state.observeController(observed)
	require.False(t, state.IsNewObservation(observed))
	state.observeController(Controller{Address: "a:1", IsDown: true})
	require.Equal(t, api.NodeIdentity{PeerAddress: "a:1", Machine: "m1", Zone: "z1"}, state.GetControllerIdentity("a:1"))
}

func TestControllersKeepAZoneWithoutNodes(t *testing.T) {
	state, addresses := New(), []string{"a:1", "b:1", "c:1"}
	for index, zone := range []string{"z1", "z2", "z3"} {
		state.observeController(Controller{Address: addresses[index], ProcessIdentity: api.ProcessIdentity{StartedAt: time.Unix(1, 0)}, Zone: zone})
	}
	for address, zone := range map[string]string{"a:2": "z1", "b:2": "z2"} {
		state.Nodes[address] = &Node{}
		state.Nodes[address].NodeIdentity = api.NodeIdentity{PeerAddress: address, Zone: zone}
	}
	request := api.ReplaceControllerRequest{Controller: "c:1"}
	_, err := state.PlaceController(addresses, []Standby{{NodeIdentity: api.NodeIdentity{PeerAddress: "d:1", Zone: "z1"}}}, request, time.Now())
	require.ErrorContains(t, err, "2 of 3 controllers in zone z1")
	_, err = state.PlaceController(addresses, []Standby{{NodeIdentity: api.NodeIdentity{PeerAddress: "d:1", Zone: "z3"}}}, request, time.Now())
	require.NoError(t, err)
}
