package replica_test

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// endlessTransfers makes snapshots write bytes while isEnabled is set, so that no read timeout ends a restore.
type endlessTransfers struct {
	isEnabled, isRestoring, hasClosedOwnSocket atomic.Bool
}

type endlessMachine struct {
	*replicatest.ListMachine
	transfers *endlessTransfers
}

func (m endlessMachine) TakeSnapshot() (replica.Snapshot, error) {
	snapshot, err := m.ListMachine.TakeSnapshot()
	if m.transfers.isEnabled.Load() {
		snapshot = endlessSnapshot{snapshot, m.transfers}
	}
	return snapshot, err
}

func (m endlessMachine) Restore(index uint64, reader io.Reader) error {
	if !m.transfers.isEnabled.Load() {
		return m.ListMachine.Restore(index, reader)
	}
	m.transfers.isRestoring.Store(true)
	_, err := io.Copy(io.Discard, reader)
	if errors.Is(err, net.ErrClosed) {
		m.transfers.hasClosedOwnSocket.Store(true)
	}
	return err
}

type endlessSnapshot struct {
	replica.Snapshot
	transfers *endlessTransfers
}

func (s endlessSnapshot) WriteTo(stream io.Writer) (byteCount int64, err error) {
	for ; err == nil && s.transfers.isEnabled.Load(); byteCount++ {
		time.Sleep(10 * time.Millisecond)
		_, err = stream.Write([]byte{0})
	}
	return byteCount, cmp.Or(err, io.ErrUnexpectedEOF)
}

func TestCanceledRestoreClosesItsSocketAndIsRepeated(t *testing.T) {
	t.Parallel()
	var transfers endlessTransfers
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		useSmallLog(node, config)
		useSlowTicks(node, config)
		config.StateMachine = endlessMachine{node.Machine, &transfers}
	}})
	g.WaitForVoters()
	follower := g.ListOthers(g.WaitForLeader())[0]
	lastIndex := follower.Replica.GetStatus().LastIndex
	follower.Kill()
	values := truncateLeaderLog(t, g, lastIndex+10)
	transfers.isEnabled.Store(true)
	defer transfers.isEnabled.Store(false)
	follower.Open()
	replicatest.WaitUntil(t, "the restore begins", transfers.isRestoring.Load)
	replicatest.WaitUntil(t, "the follower closes the socket", func() bool {
		follower.Replica.CancelRestore()
		return transfers.hasClosedOwnSocket.Load()
	})
	transfers.isEnabled.Store(false)
	requireReplicated(t, g, values)
	require.Positive(t, follower.Machine.GetRestoreCount())
}
