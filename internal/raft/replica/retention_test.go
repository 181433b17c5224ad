package replica_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

const estimatedSnapshotBytes = 12 * smallCheckpointBytes

// commitSlowly commits byteCount, and lets the logs be truncated meanwhile.
func commitSlowly(t *testing.T, g *replicatest.Group, byteCount int) (values []string) {
	const valueCount, valueBytes = 8, 8 << 10
	for range byteCount / (valueCount * valueBytes) {
		values = append(values, commitValues(t, g, valueCount, valueBytes)...)
		time.Sleep(50 * time.Millisecond)
	}
	return values
}

func TestReturningFollowerGetsTheLogWhileThatIsSmallerThanASnapshot(t *testing.T) {
	t.Parallel()
	for missedBytes, expectedRestoreCount := range map[int]int{estimatedSnapshotBytes * 2 / 3: 0, 2 * estimatedSnapshotBytes: 1} {
		g := replicatest.Start(t, replicatest.Options{Configure: func(_ *replicatest.Node, config *replica.Config) {
			config.CheckpointBytes, config.EstimateSnapshotBytes = smallCheckpointBytes, func() int64 { return estimatedSnapshotBytes }
		}})
		g.WaitForVoters()
		values := truncateLeaderLog(t, g, 20)
		leader := g.WaitForLeader()
		absent, successor := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
		requireReplicated(t, g, values)
		restoreCount := absent.Machine.GetRestoreCount()
		absent.Kill()
		values = append(values, commitSlowly(t, g, missedBytes/2)...)
		require.NoError(t, leader.Replica.TransferLeadership(t.Context(), replicatest.ListAddresses(successor)[0]))
		values = append(values, commitSlowly(t, g, missedBytes/2)...)
		absent.Open()
		requireReplicated(t, g, values)
		require.Equal(t, expectedRestoreCount, absent.Machine.GetRestoreCount()-restoreCount, "%d missed bytes", missedBytes)
		for _, node := range g.ListOthers() {
			replicatest.WaitUntil(t, "the log is short again", func() bool {
				commitValues(t, g, 1, 1<<10)
				return node.Replica.GetStatus().LogBytes < 3*smallCheckpointBytes
			})
		}
	}
}

// countingGate admits a snapshot only while isOpen.
type countingGate struct {
	isOpen                      atomic.Bool
	refusalCount, snapshotCount atomic.Int32
}

func (g *countingGate) Admit(context.Context, int) bool {
	g.refusalCount.Add(1)
	return g.isOpen.Load()
}

func (g *countingGate) BeginSnapshot() (end func()) {
	g.snapshotCount.Add(1)
	return func() {}
}

func TestAdmittedSnapshotOutlastsAChangeOfLeader(t *testing.T) {
	t.Parallel()
	var gate countingGate
	var hasStarted atomic.Bool
	release := make(chan struct{})
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		machine := node.Machine
		config.CheckpointBytes, config.SnapshotGate = smallCheckpointBytes, &gate
		config.EstimateSnapshotBytes = func() int64 { return 2 * smallCheckpointBytes }
		config.StateMachine = interruptedMachine{machine, func(index uint64, reader io.Reader) error {
			hasStarted.Store(true)
			select {
			case <-release:
			case <-t.Context().Done():
			}
			return machine.Restore(index, reader)
		}}
	}})
	g.WaitForVoters()
	leader := g.WaitForLeader()
	absent, successor := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
	absent.Kill()
	values := commitSlowly(t, g, 8*smallCheckpointBytes)
	absent.Open()
	replicatest.WaitUntil(t, "the gate has refused the snapshot", func() bool { return gate.refusalCount.Load() > 2 })
	require.False(t, hasStarted.Load())
	gate.isOpen.Store(true)
	replicatest.WaitUntil(t, "the transfer has started", hasStarted.Load)
	values = append(values, commitSlowly(t, g, smallCheckpointBytes/2)...)
	require.NoError(t, leader.Replica.TransferLeadership(t.Context(), replicatest.ListAddresses(successor)[0]))
	values = append(values, commitSlowly(t, g, smallCheckpointBytes)...)
	time.Sleep(time.Second)
	close(release)
	requireReplicated(t, g, values)
	require.EqualValues(t, 1, gate.snapshotCount.Load())
}
