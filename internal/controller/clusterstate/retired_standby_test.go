package clusterstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestRefusalNamesAStandbyAtARetiredAddress(t *testing.T) {
	state := &State{RetiredControllers: map[string]string{"a:1": "d:1"}}
	_, err := state.PlaceController([]string{"b:1", "c:1", "d:1"}, []Standby{{NodeIdentity: api.NodeIdentity{PeerAddress: "a:1"}}}, api.ReplaceControllerRequest{Controller: "b:1"}, time.Time{})
	require.ErrorContains(t, err, "slotkv controller replace b:1 --with a:1")
}
