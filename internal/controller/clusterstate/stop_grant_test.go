package clusterstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestFirstAnswerOfAStartingProcessEndsNoReservation(t *testing.T) {
	f, address := newFormedFixture(t, 1), getPeerAddress(0)
	f.commit(Observe{GrantedStops: map[string]StopGrant{address: {Duration: time.Minute}}})
	f.Nodes[address].Process = api.ProcessIdentity{Version: "1", StartedAt: f.now.Add(time.Second)}
	require.True(t, f.IsStopReserved(address, f.now))
}
