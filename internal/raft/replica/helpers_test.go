package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

const smallCheckpointBytes = 256 << 10

var valueCounter atomic.Uint64

func useSmallLog(_ *replicatest.Node, config *replica.Config) {
	config.CheckpointBytes = smallCheckpointBytes
}

// useSlowTicks keeps a stall of the machine from changing the leader of a test that needs one leader term.
func useSlowTicks(_ *replicatest.Node, config *replica.Config) { config.TickFactor = 10 }

func makeValue(byteCount int) string {
	return fmt.Sprintf("%d:%s", valueCounter.Add(1), strings.Repeat("v", byteCount))
}

// commitValues commits count distinct values on any leader but excluded, and returns them.
func commitValues(t testing.TB, g *replicatest.Group, count, byteCount int, excluded ...*replicatest.Node) (values []string) {
	t.Helper()
	for termCount := 0; len(values) < count; termCount++ {
		require.Less(t, termCount, 1000, "every leader term ends before %d values have committed", count)
		_, leaderTerm := g.WaitForLeaderTerm(excluded...)
		for len(values) < count {
			value := makeValue(byteCount)
			if _, err := leaderTerm.ProposeAndWait(t.Context(), []byte(value)); err != nil {
				break
			}
			values = append(values, value)
		}
	}
	return values
}

// requireReplicated checks that all open nodes converge on one list, which has the acknowledged
// values in order.
func requireReplicated(t testing.TB, g *replicatest.Group, acknowledged ...[]string) {
	t.Helper()
	last := commitValues(t, g, 1, 0)[0]
	var first []string
	for _, node := range g.ListOthers() {
		replicatest.WaitUntil(t, fmt.Sprintf("node %d has applied the last value", node.Index), func() bool {
			return slices.Contains(node.Machine.GetValues(), last)
		})
		values := node.Machine.GetValues()
		values = values[:slices.Index(values, last)]
		if first == nil {
			first = values
		}
		require.True(t, slices.Equal(first, values), "node %d has another list", node.Index)
	}
	remaining := first
	for _, value := range slices.Concat(acknowledged...) {
		i := slices.Index(remaining, value)
		require.GreaterOrEqual(t, i, 0, "the acknowledged value %.20q is lost or out of order", value)
		remaining = remaining[i+1:]
	}
}

// proposeValue returns a channel for the outcome.
func proposeValue(leaderTerm *replica.LeaderTerm, value string) <-chan replica.Outcome {
	outcomes := make(chan replica.Outcome, 2)
	leaderTerm.Propose([]byte(value), func(outcome replica.Outcome, _ any) { outcomes <- outcome })
	return outcomes
}

// truncateLeaderLog commits values until the leader has discarded the entry at index.
func truncateLeaderLog(t testing.TB, g *replicatest.Group, index uint64) (values []string) {
	t.Helper()
	replicatest.WaitUntil(t, "the leader has truncated its log", func() bool {
		values = append(values, commitValues(t, g, 4, 8<<10)...)
		return g.WaitForLeader().Replica.GetStatus().FirstIndex > index
	})
	return values
}
