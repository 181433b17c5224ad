package replica_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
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

func TestLeaderReportsWhichEntriesARebuildWillApply(t *testing.T) {
	t.Parallel()
	r := startSpooledRebuild(t)
	discardedIndex := r.leader.Replica.GetStatus().FirstIndex - 1
	require.True(t, r.leader.Replica.IsSendingSnapshotBefore(discardedIndex))
	require.False(t, r.leader.Replica.IsSendingSnapshotBefore(replica.GenesisIndex))
	close(r.release)
	requireReplicated(t, r.Group, r.values)
	replicatest.WaitUntil(t, "the transfer has ended", func() bool { return !r.leader.Replica.IsSendingSnapshotBefore(discardedIndex) })
}

// yieldingMachine has snapshots that are sent only after yieldLink has paused one.
type yieldingMachine struct {
	replica.StateMachine
	isMeasuring, hasPaused *atomic.Bool
}

type yieldingSnapshot struct {
	replica.Snapshot
	isMeasuring, hasPaused *atomic.Bool
}

func (m yieldingMachine) TakeSnapshot() (replica.Snapshot, error) {
	snapshot, err := m.StateMachine.TakeSnapshot()
	return yieldingSnapshot{snapshot, m.isMeasuring, m.hasPaused}, err
}

func (s yieldingSnapshot) SendTo(ctx context.Context, _ string, stream io.Writer, yieldLink func()) (int64, error) {
	for !s.hasPaused.Load() && clock.Sleep(ctx, time.Millisecond) == nil {
		start, isMeasuring := time.Now(), s.isMeasuring.Load()
		if yieldLink(); isMeasuring && time.Since(start) >= 60*time.Millisecond {
			s.hasPaused.Store(true)
		}
	}
	return s.WriteTo(stream)
}

func TestSnapshotYieldsToTheEntriesOfALogOnlyRecipient(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only virtual time ensures that the writes outrun the delayed link")
	}
	t.Parallel()
	var isMeasuring, hasPaused atomic.Bool
	g := replicatest.Start(t, replicatest.Options{UsesProxies: true, Configure: func(node *replicatest.Node, config *replica.Config) {
		config.CheckpointBytes, config.TickFactor, config.StateMachine = smallCheckpointBytes, 3, yieldingMachine{node.Machine, &isMeasuring, &hasPaused}
	}})
	g.WaitForVoters()
	values := commitValues(t, g, 5, 100)
	requireReplicated(t, g, values)
	leader, leaderTerm := g.WaitForLeaderTerm()
	follower := g.ListOthers(leader)[0]
	replicatest.WaitUntil(t, "the follower has discarded its log", func() bool {
		status := follower.Replica.GetStatus()
		follower.Replica.DiscardLog(status.AppliedIndex)
		return status.FirstIndex > replica.GenesisIndex+1
	})
	follower.Close()
	follower.Machine = &replicatest.ListMachine{}
	follower.Open()
	require.True(t, follower.Replica.GetStatus().IsLogOnly)
	writeValue := func() {
		values = append(values, fmt.Sprint(len(values), strings.Repeat("x", smallCheckpointBytes/4)))
		_, err := leaderTerm.ProposeAndWait(t.Context(), []byte(values[len(values)-1]))
		require.NoError(t, err)
	}
	replicatest.WaitUntil(t, "the transfer has started", func() bool { return leader.Replica.IsSendingSnapshotBefore(math.MaxUint64) })
	_, maxBytes := leader.Replica.MeasureRetainedLog(0)
	g.Network.SetDelay(replicatest.ListAddresses(leader, follower), 100*time.Millisecond)
	for burst := range 20 {
		isMeasuring.Store(burst >= 4) // The opening of the spool pauses the snapshot too.
		// Each burst stays within the retained log, so the recipient needs no second snapshot.
		for range maxBytes / 2 / (smallCheckpointBytes / 4) {
			writeValue()
		}
		replicatest.WaitUntil(t, "the follower has the entries", func() bool {
			return follower.Replica.GetStatus().LastIndex >= leader.Replica.GetStatus().LastIndex
		})
		if hasPaused.Load() {
			break
		}
	}
	require.True(t, hasPaused.Load())
	requireReplicated(t, g, values)
}
