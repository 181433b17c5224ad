package replica_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

func TestIdleFollowersPollForSlowReads(t *testing.T) {
	t.Parallel()
	var pollCounts sync.Map
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		pollCount := new(atomic.Int64)
		pollCounts.Store(node, pollCount)
		config.PollSlowRead = func() bool {
			pollCount.Add(1)
			return false
		}
	}})
	// A follower of an idle group has fewer ticks than this before they are postponed.
	const expectedPollCount = 40
	for _, node := range g.Nodes {
		pollCount, _ := pollCounts.Load(node)
		replicatest.WaitUntil(t, "the replica polls while its group is idle", func() bool {
			return pollCount.(*atomic.Int64).Load() >= expectedPollCount
		})
	}
}
