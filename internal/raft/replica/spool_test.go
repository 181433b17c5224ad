package replica_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// spooledRebuild is a transfer whose recipient has spooled entries that the leader has discarded. Closing release installs the snapshot.
type spooledRebuild struct {
	*replicatest.Group
	leader, follower *replicatest.Node
	release          chan struct{}
	values           []string
	writeValue       func()
}

func startSpooledRebuild(t *testing.T) *spooledRebuild {
	var snapshotIndex atomic.Uint64
	release := make(chan struct{})
	g := replicatest.Start(t, replicatest.Options{UsesProxies: true, Configure: func(node *replicatest.Node, config *replica.Config) {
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
	r := &spooledRebuild{Group: g, leader: leader, follower: follower, release: release, values: truncateLeaderLog(t, g, 20)}
	r.writeValue = func() {
		r.values = append(r.values, fmt.Sprint(len(r.values), strings.Repeat("x", smallCheckpointBytes/4)))
		_, err := leaderTerm.ProposeAndWait(t.Context(), []byte(r.values[len(r.values)-1]))
		require.NoError(t, err)
	}
	follower.Open()
	replicatest.WaitUntil(t, "the transfer has started", func() bool { return snapshotIndex.Load() != 0 })
	replicatest.WaitUntil(t, "the leader has discarded the entries after the snapshot", func() bool {
		r.writeValue()
		return leader.Replica.GetStatus().FirstIndex > snapshotIndex.Load()+1
	})
	return r
}

// listSpoolFiles fails unless the recipient has had a spool.
func (r *spooledRebuild) listSpoolFiles(t *testing.T) []os.DirEntry {
	entries, err := os.ReadDir(r.follower.Directory + ".spool")
	require.NoError(t, err)
	return entries
}

func TestOneSnapshotSufficesWhileWritesExceedTheRetainedLog(t *testing.T) {
	t.Parallel()
	r := startSpooledRebuild(t)
	close(r.release)
	requireReplicated(t, r.Group, r.values)
	require.Equal(t, 1, r.follower.Machine.GetRestoreCount())
	replicatest.WaitUntil(t, "the spool is deleted", func() bool { return len(r.listSpoolFiles(t)) == 0 })
}

func TestSpoolEndsAlthoughTheRecipientKeepsLagging(t *testing.T) {
	t.Parallel()
	r := startSpooledRebuild(t)
	_, maxBytes := r.leader.Replica.MeasureRetainedLog(0)
	lagEntryCount := uint64(maxBytes / 3 / (smallCheckpointBytes / 4))
	r.Network.SetDelay(replicatest.ListAddresses(r.leader, r.follower), 5*time.Millisecond)
	close(r.release)
	replicatest.WaitUntil(t, "the spool is deleted", func() bool {
		for len(r.listSpoolFiles(t)) > 0 && r.leader.Replica.GetStatus().LastIndex < r.follower.Replica.GetStatus().LastIndex+lagEntryCount {
			require.Less(t, len(r.values), 2000, "the spool outlasts the writes")
			r.writeValue()
		}
		return len(r.listSpoolFiles(t)) == 0
	})
	requireReplicated(t, r.Group, r.values)
}
