package replica_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// diskCopy is a node's log and state machine at some moment.
type diskCopy struct {
	directory string
	machine   *replicatest.ListMachine
}

func copyDisk(t *testing.T, node *replicatest.Node) diskCopy {
	copied := diskCopy{directory: filepath.Join(t.TempDir(), "copy"), machine: node.Machine.CloneCheckpoint()}
	// A running replica may rename a file during the copy.
	replicatest.WaitUntil(t, "the directory is copied", func() bool {
		return os.RemoveAll(copied.directory) == nil && os.CopyFS(copied.directory, os.DirFS(node.Directory)) == nil
	})
	return copied
}

func (c diskCopy) restoreTo(t *testing.T, node *replicatest.Node) {
	require.NoError(t, os.RemoveAll(node.Directory))
	require.NoError(t, os.CopyFS(node.Directory, os.DirFS(c.directory)))
	node.Machine = c.machine.CloneCheckpoint()
}

func eraseDisk(t *testing.T, node *replicatest.Node) {
	require.NoError(t, os.RemoveAll(node.Directory))
	node.Machine = &replicatest.ListMachine{}
}

func losePower(t *testing.T, nodes ...*replicatest.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, replica.RemoveDurabilityMarkers(node.Directory))
	}
}

func waitForDetail(t *testing.T, node *replicatest.Node, expected string) {
	t.Helper()
	replicatest.WaitUntil(t, "the status says "+expected, func() bool { return strings.Contains(node.Replica.GetStatus().Detail, expected) })
}

type diskLoss struct {
	name string
	// prepare runs before the values are committed. It returns what damages the stopped node.
	prepare func(t *testing.T, node *replicatest.Node) (damage func(values []string))
}

var diskLosses = []diskLoss{
	{"empty disk", func(t *testing.T, node *replicatest.Node) func([]string) {
		return func([]string) { eraseDisk(t, node) }
	}},
	{"copy from an earlier run", func(t *testing.T, node *replicatest.Node) func([]string) {
		node.Kill()
		copied := copyDisk(t, node)
		node.Open()
		return func([]string) { copied.restoreTo(t, node) }
	}},
	{"copy taken while running", func(t *testing.T, node *replicatest.Node) func([]string) {
		copied := copyDisk(t, node)
		return func([]string) { copied.restoreTo(t, node) }
	}},
	{"old log under a newer state machine", func(t *testing.T, node *replicatest.Node) func([]string) {
		copied := copyDisk(t, node)
		machine := node.Machine
		return func([]string) {
			machine.RequestCheckpoint()
			diskCopy{copied.directory, machine}.restoreTo(t, node)
		}
	}},
	{"flipped bit", func(t *testing.T, node *replicatest.Node) func([]string) {
		return func(values []string) { flipBitInValue(t, node.Directory, values[0]) }
	}},
	{"torn tail", func(t *testing.T, node *replicatest.Node) func([]string) {
		return func(values []string) {
			path, _, offset := findValue(t, node.Directory, values[len(values)-1])
			require.NoError(t, os.Truncate(path, int64(offset+3)))
		}
	}},
}

// The damaged replica and the leader hold the only copies of some values. The leader dies as the
// damaged replica returns, and that replica's vote would elect the third one. Package core checks
// that no election follows; this test checks that each kind of damage to real files is noticed.
func TestDamagedReplicaDoesNotElectALaggingOne(t *testing.T) {
	t.Parallel()
	for _, loss := range diskLosses {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rebooted=%t", loss.name, isRebooted), func(t *testing.T) {
				t.Parallel()
				g := replicatest.Start(t, replicatest.Options{})
				early := commitValues(t, g, 3, 100)
				g.WaitForVoters()
				leader := g.WaitForLeader()
				damaged, lagging := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
				damage := loss.prepare(t, damaged)
				g.WaitForVoters()
				lagging.Kill()
				values := commitValues(t, g, 10, 100)

				leader.Kill()
				damaged.Kill()
				damage(values)
				if isRebooted {
					losePower(t, damaged)
				}
				damaged.Open()
				lagging.Open()
				waitForDetail(t, damaged, "waiting for")
				waitForDetail(t, lagging, "waiting for an election")
				require.Equal(t, replica.RoleRecovering, damaged.Replica.GetStatus().Role)

				leader.Open()
				requireReplicated(t, g, early, values)
				g.WaitForVoters()
				leader.Kill()
				requireReplicated(t, g, early, values)
			})
		}
	}
}

// The leader still counts the damaged replica's earlier acknowledgements.
func TestDamagedReplicaRejoinsUnderARunningLeader(t *testing.T) {
	t.Parallel()
	for _, loss := range diskLosses {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rebooted=%t", loss.name, isRebooted), func(t *testing.T) {
				t.Parallel()
				g := replicatest.Start(t, replicatest.Options{})
				g.WaitForVoters()
				leader := g.WaitForLeader()
				damaged := g.ListOthers(leader)[0]
				damage := loss.prepare(t, damaged)
				values := commitValues(t, g, 10, 100)
				requireReplicated(t, g, values)
				damaged.Kill()
				damage(values)
				if isRebooted {
					losePower(t, damaged)
				}
				damaged.Open()
				g.WaitForVoters()
				leader.Kill()
				requireReplicated(t, g, values)
			})
		}
	}
}

func TestPowerLossOfAllReplicasWithOneDamagedDisk(t *testing.T) {
	t.Parallel()
	intact := diskLoss{"no damage", func(*testing.T, *replicatest.Node) func([]string) { return func([]string) {} }}
	for _, loss := range append([]diskLoss{intact}, diskLosses...) {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			g := replicatest.Start(t, replicatest.Options{})
			g.WaitForVoters()
			holder := g.WaitForLeader()
			damaged, lagging := g.ListOthers(holder)[0], g.ListOthers(holder)[1]
			damage := loss.prepare(t, damaged)
			g.WaitForVoters()
			lagging.Kill()
			values := commitValues(t, g, 10, 100)
			losePower(t, g.Nodes...)
			damage(values)
			for _, node := range []*replicatest.Node{damaged, lagging, holder} {
				node.Open()
			}
			requireReplicated(t, g, values)
			g.WaitForVoters()

			replicatest.WaitUntil(t, "the replicas have durability markers again", func() bool {
				return damaged.Replica.GetStatus().IsDiskProven && lagging.Replica.GetStatus().IsDiskProven
			})
			for _, node := range g.Nodes {
				node.Kill()
			}
			damaged.Open()
			lagging.Open()
			requireReplicated(t, g, values)
		})
	}
}

func TestLostStateMachineIsRebuiltFromASnapshot(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSmallLog})
	values := truncateLeaderLog(t, g, 20)
	node := g.WaitForLeader()
	node.Kill()
	node.Machine = &replicatest.ListMachine{}
	node.Open()
	require.NoDirExists(t, node.Directory+".damaged")
	g.WaitForVoters()
	requireReplicated(t, g, values)
}

func TestEmptyReplicasNeverBootstrapBesideASilentPeer(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 10, 100)
	requireReplicated(t, g, values)
	survivor := g.Nodes[2]
	require.ErrorContains(t, survivor.Replica.ForceRecovery(t.Context()), "needs no recovery")
	losePower(t, g.Nodes...)
	for _, node := range g.Nodes[:2] {
		eraseDisk(t, node)
		node.Open()
	}
	for _, node := range g.Nodes[:2] {
		waitForDetail(t, node, "the replica has no log; waiting for "+survivor.Address)
	}
	survivor.Open()
	waitForDetail(t, survivor, "a majority of the voters has lost its log")

	require.ErrorContains(t, g.Nodes[0].Replica.ForceRecovery(t.Context()), "has a later log")
	require.NoError(t, survivor.Replica.ForceRecovery(t.Context()))
	g.WaitForVoters()
	requireReplicated(t, g, values)
}

func TestForceRecoveryIsRefusedDuringAnElection(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 3, 100)
	g.WaitForVoters()
	for _, node := range g.Nodes {
		node.Kill()
	}
	g.Nodes[1].Open()
	g.Nodes[2].Open()
	require.ErrorContains(t, g.Nodes[2].Replica.ForceRecovery(t.Context()), "needs no recovery")
	requireReplicated(t, g, values)
}

func TestForceRecoveryIsRefusedWhileAStalledDiskDelaysTheElection(t *testing.T) {
	t.Parallel()
	g, disks := startWithFaultyDisks(t)
	values := commitValues(t, g, 3, 100)
	leader := g.WaitForLeader()
	followers := g.ListOthers(leader)
	requireReplicated(t, g, values)
	stall := &disks[followers[1].Index].stall
	stall.Lock() // No vote becomes durable.
	leader.Kill()
	replicatest.WaitUntil(t, "the follower has no leader", func() bool { return followers[0].Replica.GetStatus().Leader == "" })
	err := followers[0].Replica.ForceRecovery(t.Context())
	stall.Unlock()
	require.ErrorContains(t, err, "are a quorum of intact voters")
	requireReplicated(t, g, values)
}

func TestCancelledForceRecoveryChangesNothing(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 3, 100)
	g.WaitForVoters()
	for _, node := range g.Nodes {
		node.Kill()
	}
	g.Nodes[0].Open()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 20 { // A select may prefer another ready case to the cancellation.
		require.ErrorIs(t, g.Nodes[0].Replica.ForceRecovery(ctx), context.Canceled)
	}
	require.Len(t, g.Nodes[0].Replica.GetStatus().Members, len(g.Nodes))
	g.Nodes[1].Open()
	requireReplicated(t, g, values)
}

func TestReplicaOfAnEarlierGenerationDiscardsItsState(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	kept := commitValues(t, g, 3, 100)
	requireReplicated(t, g, kept)
	leader := g.WaitForLeader()
	survivor, other := g.ListOthers(leader)[0], g.ListOthers(leader)[1]
	survivor.Kill()
	lost := commitValues(t, g, 50, 100)
	leader.Machine.RequestCheckpoint()
	leader.Kill()
	other.Kill()
	survivor.Open()
	require.NoError(t, survivor.Replica.ForceRecovery(t.Context()))
	later := commitValues(t, g, 3, 100)
	leader.Open()
	g.WaitForVoters()
	requireReplicated(t, g, kept, later)
	require.NotContains(t, leader.Machine.GetValues(), lost[0])
}

func TestDirectoryOfAnEarlierGroupIsRefused(t *testing.T) {
	t.Parallel()
	fatalErrors := make(chan error, 1)
	g := replicatest.Start(t, replicatest.Options{Configure: func(_ *replicatest.Node, config *replica.Config) {
		config.OnFatal = func(err error) { fatalErrors <- err }
	}})
	requireReplicated(t, g, commitValues(t, g, 30, 100))
	node := g.Nodes[2]
	node.Kill()
	foreign := copyDisk(t, node)
	losePower(t, g.Nodes...)
	for _, node := range g.Nodes {
		eraseDisk(t, node)
		node.Open()
	}
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	losePower(t, node)
	foreign.restoreTo(t, node)
	node.Open()
	refusal := <-fatalErrors
	require.ErrorContains(t, refusal, "belongs to another cluster")
	require.ErrorContains(t, refusal, "empty it if it predates a recovery")
	node.Kill()
	requireReplicated(t, g, values)
}

func TestReplicasWithDifferentPeersDoNotBootstrap(t *testing.T) {
	t.Parallel()
	g := replicatest.Create(t, replicatest.Options{Configure: func(node *replicatest.Node, config *replica.Config) {
		if node.Index == 1 {
			config.Peers = config.Peers[:2]
		}
	}})
	for _, node := range g.Nodes {
		node.Open()
	}
	for _, node := range g.Nodes {
		waitForDetail(t, node, "has the peers")
	}
}

// rejoinCounter counts the log records of rejoins.
type rejoinCounter struct{ atomic.Int64 }

func (c *rejoinCounter) Write(line []byte) (int, error) {
	c.Add(int64(strings.Count(string(line), "joined the group as a learner")))
	return len(line), nil
}

func TestLeaderRelaysTheProbeOfARebootedReplica(t *testing.T) {
	t.Parallel()
	var rejoins rejoinCounter
	g := replicatest.Start(t, replicatest.Options{UsesProxies: true, Configure: func(node *replicatest.Node, config *replica.Config) {
		useSlowTicks(node, config)
		config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(&rejoins, t.Output()), nil)).With("node", node.Index)
	}})
	// A replica that misses the bootstrap joins as a learner too.
	g.WaitForVoters()
	requireReplicated(t, g)
	rejoins.Store(0)
	followers := g.ListOthers(g.WaitForLeader())
	losePower(t, followers[0])
	leader, _ := g.WaitForLeaderTerm()
	g.Network.Partition([]string{followers[0].Address}, replicatest.ListAddresses(g.ListOthers(leader)...))
	followers[0].Open()
	replicatest.WaitUntil(t, "the disk is proven", func() bool {
		if current := g.WaitForLeader(); current != leader {
			_ = current.Replica.TransferLeadership(t.Context(), leader.Address) // The next poll repeats it.
		}
		return followers[0].Replica.GetStatus().IsDiskProven
	})
	followers[0].Kill()
	require.Zero(t, rejoins.Load())
}
