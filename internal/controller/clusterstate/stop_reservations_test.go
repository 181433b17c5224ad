package clusterstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestStopReservationEndsAtExpiryOrRestart(t *testing.T) {
	now := time.Unix(1000, 0)
	state := State{Nodes: map[string]*Node{"a": {Process: api.ProcessIdentity{StartedAt: now}}}}
	state.reserveStop("a", now.Add(time.Minute), now)
	state.reserveStop("a", now.Add(time.Second), now)
	require.True(t, state.IsStopReserved("a", now.Add(59*time.Second)))
	require.False(t, state.IsStopReserved("a", now.Add(time.Minute)))
	require.False(t, state.IsStopReserved("b", now))
	state.Nodes["a"].Process.StartedAt = now.Add(time.Second)
	require.False(t, state.IsStopReserved("a", now.Add(2*time.Second)))
}
