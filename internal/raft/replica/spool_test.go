package replica_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

func TestOneSnapshotSufficesWhileWritesExceedTheRetainedLog(t *testing.T) {
	t.Parallel()
	var snapshotIndex atomic.Uint64
	release := make(chan struct{})
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		machine := node.Machine
		config.CheckpointBytes, config.TickFactor = smallCheckpointBytes, 3
		config.StateMachine = interruptedMachine{machine, func(index uint64, reader io.Reader) error {
			snapshotIndex.CompareAndSwap(0, index)
			select {
			case <-release:
			case <-t.Context().Done():
			}
			return machine.Restore(index, reader)
		}}
	}})
	g.WaitForVoters()
	leader, leaderTerm := g.WaitForLeaderTerm()
	follower := g.ListOthers(leader)[0]
	follower.Kill()
	values := truncateLeaderLog(t, g, 20)
	follower.Open()
	replicatest.WaitUntil(t, "the transfer has started", func() bool { return snapshotIndex.Load() != 0 })
	replicatest.WaitUntil(t, "the leader has discarded the entries after the snapshot", func() bool {
		values = append(values, fmt.Sprint(len(values), strings.Repeat("x", smallCheckpointBytes/4)))
		_, err := leaderTerm.ProposeAndWait(t.Context(), []byte(values[len(values)-1]))
		require.NoError(t, err)
		return leader.Replica.GetStatus().FirstIndex > snapshotIndex.Load()+1
	})
	close(release)
	requireReplicated(t, g, values)
	require.Equal(t, 1, follower.Machine.GetRestoreCount())
	replicatest.WaitUntil(t, "the spool is deleted", func() bool {
		entries, err := os.ReadDir(follower.Directory + ".spool")
		return err == nil && len(entries) == 0
	})
}
