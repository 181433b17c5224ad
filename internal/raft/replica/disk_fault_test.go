package replica_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// faultyDisk is the real file system with switchable faults.
type faultyDisk struct {
	vfs.FS
	isSyncFailing, isReadFailing, isOutOfSpace, isInReserve atomic.Bool
	// stall blocks every sync while it is locked.
	stall       sync.RWMutex
	fatalErrors chan error
}

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isInReserve.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func (d *faultyDisk) injectFault(op errorfs.Op) error {
	switch {
	case op.Kind == errorfs.OpFileWriteAt && d.isOutOfSpace.Load():
		return syscall.ENOSPC
	case op.Kind == errorfs.OpFileReadAt && d.isReadFailing.Load():
		return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
	case op.Kind != errorfs.OpFileSyncData:
		return nil
	case d.isSyncFailing.Load():
		return syscall.EIO
	}
	d.stall.RLock()
	defer d.stall.RUnlock()
	return nil
}

func startWithFaultyDisks(t *testing.T) (*replicatest.Group, []*faultyDisk) {
	var disks []*faultyDisk
	for range 3 {
		disk := &faultyDisk{fatalErrors: make(chan error, 1)}
		disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(disk.injectFault))
		disks = append(disks, disk)
	}
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		disk := disks[node.Index]
		config.FS, config.OnFatal = disk, func(err error) { disk.fatalErrors <- err }
	}})
	g.WaitForVoters()
	return g, disks
}

func TestUnreadableLogIsSetAsideOnlyWhileTheGroupHasALeader(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	values := commitValues(t, g, 5, 100)
	for _, node := range g.Nodes {
		node.Kill()
	}
	damaged := g.Nodes[0]
	disks[0].isReadFailing.Store(true)
	_, err := replica.Open(damaged.MakeConfig())
	require.ErrorIs(t, err, syscall.EIO)
	require.NoDirExists(t, damaged.Directory+".damaged")

	g.Nodes[1].Open()
	g.Nodes[2].Open()
	g.WaitForLeader()
	// As under a supervisor, the start is repeated if the leader has not answered its probe in time.
	replicatest.WaitUntil(t, "the replica opens", func() bool {
		opened, err := replica.Open(damaged.MakeConfig())
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			return false
		}
		require.NoError(t, opened.Abort())
		return true
	})
	disks[0].isReadFailing.Store(false)
	damaged.Open()
	require.DirExists(t, damaged.Directory+".damaged")
	g.WaitForVoters()
	requireReplicated(t, g, values)
}

func TestFailedSyncStopsTheReplicaWithoutAcknowledging(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	values := commitValues(t, g, 5, 100)
	leader, leaderTerm := g.WaitForLeaderTerm()
	followers := g.ListOthers(leader)
	for _, follower := range followers {
		disks[follower.Index].isSyncFailing.Store(true)
	}
	require.Equal(t, replica.Unknown, <-proposeValue(leaderTerm, "on one disk"))
	for _, follower := range followers {
		require.ErrorIs(t, <-disks[follower.Index].fatalErrors, syscall.EIO)
		require.Equal(t, replica.RoleRecovering, follower.Replica.GetStatus().Role)
		follower.Kill()
		disks[follower.Index].isSyncFailing.Store(false)
		follower.Open()
	}
	requireReplicated(t, g, values)
}

func TestStalledLeaderHandsOverLeadership(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	leader, leaderTerm := g.WaitForLeaderTerm()
	disks[leader.Index].stall.Lock()
	outcomes := proposeValue(leaderTerm, "stalled")
	values := commitValues(t, g, 20, 100, leader)
	require.Equal(t, replica.Unknown, <-outcomes)
	disks[leader.Index].stall.Unlock()
	requireReplicated(t, g, []string{"stalled"}, values)
}

func TestStalledFollowerDelaysNoCommit(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	follower := g.ListOthers(g.WaitForLeader())[0]
	disks[follower.Index].stall.Lock()
	values := commitValues(t, g, 1500, 100)
	require.Empty(t, follower.Machine.GetValues())
	disks[follower.Index].stall.Unlock()
	requireReplicated(t, g, values)
}

func TestDiskWithoutSpaceCostsOnlyTime(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	leader, leaderTerm := g.WaitForLeaderTerm()
	disks[leader.Index].isOutOfSpace.Store(true)
	proposeValue(leaderTerm, "without space")
	values := commitValues(t, g, 20, 100, leader)
	disks[leader.Index].isOutOfSpace.Store(false)
	requireReplicated(t, g, values)
	require.Empty(t, disks[leader.Index].fatalErrors)
}

func TestGroupIsFullOnlyWithoutAQuorumThatHasSpace(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	first := g.WaitForLeader()
	disks[first.Index].isInReserve.Store(true)
	second, _ := g.WaitForLeaderTerm(first)
	require.False(t, second.Replica.IsDiskFull())

	third := g.ListOthers(first, second)[0]
	disks[third.Index].isInReserve.Store(true)
	replicatest.WaitUntil(t, "the leader reports a full group", second.Replica.IsDiskFull)
	requireReplicated(t, g, commitValues(t, g, 5, 100))
	disks[third.Index].isInReserve.Store(false)
	replicatest.WaitUntil(t, "the leader reports space", func() bool { return !second.Replica.IsDiskFull() })
}

func TestBitFlippedWhileRunningStopsTheReplica(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	values := commitValues(t, g, 5, 1000)
	leader := g.WaitForLeader()
	flipBitInValue(t, leader.Directory, values[2])
	replicatest.WaitUntil(t, "the entry is read from the disk", func() bool {
		entries, err := leader.Replica.ReadEntries(&raftlog.ReadBuffer{}, 2, 100, 1<<20)
		require.True(t, err != nil || slices.ContainsFunc(entries, func(e replica.Entry) bool { return string(e.Data) == values[2] }))
		return err != nil
	})
	require.ErrorContains(t, <-disks[leader.Index].fatalErrors, "corrupt")
	leader.Kill()
	leader.Open()
	g.WaitForVoters()
	requireReplicated(t, g, values)
}

// interruptedMachine calls its hook in place of Restore.
type interruptedMachine struct {
	*replicatest.ListMachine
	restore func(index uint64, reader io.Reader) error
}

func (m interruptedMachine) Restore(index uint64, reader io.Reader) error {
	return m.restore(index, reader)
}

func TestSnapshotSurvivesABrokenTransferAndACrashAfterRestore(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int32
	fatalErrors, errCrash := make(chan error, 1), errors.New("crash")
	g := replicatest.Start(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		machine := node.Machine
		config.CheckpointBytes, config.OnFatal = smallCheckpointBytes, func(err error) { fatalErrors <- err }
		config.StateMachine = interruptedMachine{machine, func(index uint64, reader io.Reader) error {
			if attemptCount.Add(1) == 1 {
				return machine.Restore(index, io.LimitReader(reader, 100))
			}
			return errors.Join(machine.Restore(index, reader), errCrash)
		}}
	}})
	g.WaitForVoters()
	follower := g.ListOthers(g.WaitForLeader())[0]
	follower.Kill()
	values := truncateLeaderLog(t, g, 20)
	follower.Open()
	require.ErrorIs(t, <-fatalErrors, errCrash)
	follower.Kill()
	// With the leader gone, only a follower that kept its vote lets the group continue.
	g.WaitForLeader().Kill()
	follower.Open()
	requireReplicated(t, g, values)
	require.Equal(t, int32(2), attemptCount.Load())
	require.NoDirExists(t, follower.Directory+".damaged")
}

// findValue returns the segment and the offset at which value is stored.
func findValue(t *testing.T, directory, value string) (path string, content []byte, offset int) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte(value)); offset >= 0 {
			return path, content, offset
		}
	}
	require.FailNow(t, "the value is not in the log")
	return "", nil, 0
}

func flipBitInValue(t *testing.T, directory, value string) {
	path, content, offset := findValue(t, directory, value)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}
