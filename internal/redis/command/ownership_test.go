package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// leaderlessSourceHost leaves slot 7 unresolved in its first timeoutCount inquiries.
type leaderlessSourceHost struct {
	Host
	timeoutCount int
}

func (h *leaderlessSourceHost) ResolveOwnership(slots slot.Set) slot.Set {
	if h.timeoutCount--; h.timeoutCount < 0 {
		return slot.Set{}
	}
	return slots.Intersect(slot.NewSet(7))
}

func TestShardCommandsWaitForTheElectionOfASource(t *testing.T) {
	c := Context{Host: &leaderlessSourceHost{timeoutCount: 2}}
	require.NoError(t, c.RequireKnownOwnership(slot.NewFullSet()))
	c.Host = &leaderlessSourceHost{timeoutCount: 3}
	require.ErrorContains(t, c.RequireKnownOwnership(slot.NewFullSet()), "UNAVAILABLE the owner of slots 7 is unknown")
}
