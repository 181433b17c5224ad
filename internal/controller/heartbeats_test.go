package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
)

func TestHeartbeatsRefusedBeforeARebuildDoNotCountAsSilence(t *testing.T) {
	now := time.Unix(1000, 0)
	state := clusterstate.New()
	state.Nodes["node:1"] = &clusterstate.Node{}
	l := &leader{controller: &controller{machine: &machine{state: state}}, heartbeats: newHeartbeatTable(now)}
	requireNoSilentNodes := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(failureCheckInterval)
			require.Empty(t, l.listSilentNodes(now))
		}
	}
	l.staleness.Store(&staleness{})
	requireNoSilentNodes(2 * nodeTimeout)
	l.clearStaleness(now)
	requireNoSilentNodes(nodeTimeout)
	require.Equal(t, []string{"node:1"}, l.listSilentNodes(now.Add(failureCheckInterval)))
}
