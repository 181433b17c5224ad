package replica_test

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// leaderTermCounter counts the leader terms of a ListMachine.
type leaderTermCounter struct {
	*replicatest.ListMachine
	count *atomic.Int64
}

func (c leaderTermCounter) StartLeaderTerm(leaderTerm *replica.LeaderTerm) {
	c.count.Add(1)
	c.ListMachine.StartLeaderTerm(leaderTerm)
}

// recoveryFixture is a group of three replicas and one registry.
type recoveryFixture struct {
	*replicatest.Group
	t            *testing.T
	registry     *replicatest.Node
	registryPath string
	survivor     *replicatest.Node
	// oldNodes are the replicas that the forced recovery leaves out. The first was the leader.
	oldNodes         []*replicatest.Node
	leaderTermCounts [3]atomic.Int64
	values           []string
}

func startRecoveryFixture(t *testing.T) *recoveryFixture {
	t.Parallel()
	f := &recoveryFixture{t: t, registryPath: filepath.Join(t.TempDir(), "generations.json")}
	f.Group = replicatest.Create(t, replicatest.Options{SpareCount: 1, UsesProxies: true, Configure: func(node *replicatest.Node, config *replica.Config) {
		config.ListRegistries = func() []string { return []string{f.registry.Address} }
		config.StateMachine = leaderTermCounter{node.Machine, &f.leaderTermCounts[node.Index]}
	}})
	f.registry = f.Nodes[3]
	f.restartRegistry()
	for _, node := range f.Nodes[:3] {
		node.Open()
	}
	f.values = commitValues(t, f.Group, 3, 100)
	requireReplicated(t, f.Group, f.values)
	leader := f.WaitForLeader()
	f.survivor, f.oldNodes = f.ListOthers(leader)[0], []*replicatest.Node{leader, f.ListOthers(leader)[1]}
	return f
}

func (f *recoveryFixture) restartRegistry() {
	require.NoError(f.t, replica.ServeGenerationRegistry(f.registry.Endpoint, f.registryPath, slog.Default()))
}

// partitionOldNodes separates the old nodes from peer.
func (f *recoveryFixture) partitionOldNodes(peer *replicatest.Node) (unblock func()) {
	return f.Network.Partition(replicatest.ListAddresses(f.oldNodes...), []string{peer.Address})
}

func (f *recoveryFixture) killOldNodes() {
	for _, node := range f.oldNodes {
		node.Kill()
		f.leaderTermCounts[node.Index].Store(0)
	}
}

func (f *recoveryFixture) openOldNodes() {
	for _, node := range f.oldNodes {
		node.Open()
	}
}

func (f *recoveryFixture) forceRecovery() {
	replicatest.WaitUntil(f.t, "the recovery is accepted", func() bool { return f.survivor.Replica.ForceRecovery(f.t.Context()) == nil })
	f.values = append(f.values, commitValues(f.t, f.Group, 3, 100, f.oldNodes...)...)
}

func (f *recoveryFixture) waitUntilFenced() {
	for _, node := range f.oldNodes {
		replicatest.WaitUntil(f.t, "the old replica is fenced", func() bool {
			return strings.Contains(node.Replica.GetStatus().Detail, "a forced recovery has superseded")
		})
		require.Nil(f.t, node.Machine.GetLeaderTerm())
	}
}

func (f *recoveryFixture) requireNoOldLeaderTerm() {
	for _, node := range f.oldNodes {
		require.Zero(f.t, f.leaderTermCounts[node.Index].Load(), "node %d has served", node.Index)
	}
}

func (f *recoveryFixture) requireRejoined() {
	f.WaitForVoters()
	requireReplicated(f.t, f.Group, f.values)
}

func TestRestartedOldReplicasAskTheSurvivor(t *testing.T) {
	f := startRecoveryFixture(t)
	f.killOldNodes()
	f.forceRecovery()
	f.partitionOldNodes(f.registry)
	f.openOldNodes()
	f.requireRejoined()
}

func TestRestartedOldReplicasAskTheRegistryAndStayFenced(t *testing.T) {
	f := startRecoveryFixture(t)
	f.killOldNodes()
	f.forceRecovery()
	f.restartRegistry()
	f.partitionOldNodes(f.survivor)
	f.openOldNodes()
	f.waitUntilFenced()
	f.requireNoOldLeaderTerm()

	f.killOldNodes()
	f.partitionOldNodes(f.registry)
	f.openOldNodes()
	f.waitUntilFenced()
	f.requireNoOldLeaderTerm()
	f.Network.Heal()
	f.requireRejoined()
}

func TestRunningOldReplicasAreFenced(t *testing.T) {
	t.Parallel()
	for _, reachedPeer := range []string{"survivor", "registry", "registry from the follower only"} {
		t.Run(reachedPeer, func(t *testing.T) {
			f := startRecoveryFixture(t)
			reachSurvivor, reachRegistry := f.partitionOldNodes(f.survivor), f.partitionOldNodes(f.registry)
			f.forceRecovery()
			discarded := commitValues(t, f.Group, 1, 100, f.survivor)[0]
			if reachedPeer == "survivor" {
				reachSurvivor()
			} else {
				if reachedPeer != "registry" {
					f.Network.Partition([]string{f.WaitForLeader(f.survivor).Address}, []string{f.registry.Address})
				}
				reachRegistry()
				f.waitUntilFenced()
				f.Network.Heal()
			}
			f.requireRejoined()
			require.NotContains(t, f.oldNodes[0].Machine.GetValues(), discarded)
		})
	}
}

func TestRegistryLearnsOfARecoveryThatItMissed(t *testing.T) {
	f := startRecoveryFixture(t)
	f.killOldNodes()
	reachRegistry := f.Network.Partition([]string{f.survivor.Address}, []string{f.registry.Address})
	f.forceRecovery()
	f.partitionOldNodes(f.survivor)
	f.openOldNodes()
	f.Network.Disconnect(f.registry.Address)
	reachRegistry()
	f.waitUntilFenced()
}

func TestFencedReplicaCanBeForcedAfterTheSurvivorIsLost(t *testing.T) {
	f := startRecoveryFixture(t)
	initialValues := f.values
	f.killOldNodes()
	f.forceRecovery()
	f.survivor.Kill()
	f.openOldNodes()
	f.waitUntilFenced()

	f.oldNodes[1].Kill()
	f.survivor, f.oldNodes, f.values = f.oldNodes[0], []*replicatest.Node{f.survivor, f.oldNodes[1]}, initialValues
	f.forceRecovery()
	f.openOldNodes()
	f.requireRejoined()
}

func TestLaterOfTwoIsolatedSurvivorsFencesTheEarlier(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	for _, node := range g.Nodes {
		node.Kill()
	}
	var latestValues []string
	for _, survivor := range g.Nodes[:2] {
		time.Sleep(time.Second) // Generations have a resolution of one second.
		survivor.Open()
		require.NoError(t, survivor.Replica.ForceRecovery(t.Context()))
		latestValues = commitValues(t, g, 3, 100)
		survivor.Kill()
	}
	for _, node := range g.Nodes {
		node.Open()
	}
	g.WaitForVoters()
	requireReplicated(t, g, values, latestValues)
}

func TestFormerDirectoryDoesNotVoteAfterATrustedRunOnAnotherHost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// The source of the resumption count is the registry or else the current replica. It reaches only one of the others.
		isRegistrySource, reachesFormerDirectory bool
	}{
		{"the former directory asks a registry", true, true},
		{"the lagging replica asks a registry", true, false},
		{"the former directory asks the current replica", false, true},
		{"the lagging replica asks the current replica", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startRecoveryFixture(t)
			current, moved, lagging := f.survivor, f.oldNodes[0], f.oldNodes[1]
			formerDirectory := moved.Directory
			f.killOldNodes()
			restoreMarker := hideDurabilityMarker(t, formerDirectory)
			moveDirectory(t, moved, makeLogDirectory(t))
			moved.Open()
			replicatest.WaitUntil(t, "the copy is trusted", func() bool { return moved.Replica.TrustDisk(false) })
			f.values = append(f.values, commitValues(t, f.Group, 3, 100)...)
			moved.Kill()

			restoreMarker()
			moved.Directory, moved.Machine = formerDirectory, &replicatest.ListMachine{}
			f.restartRegistry()
			source, unreachable, uninformed := current, f.registry, moved
			if test.isRegistrySource {
				source, unreachable = unreachable, source
			}
			if test.reachesFormerDirectory {
				uninformed = lagging
			}
			unblockUnreachable := f.partitionOldNodes(unreachable)
			unblockSource := f.Network.Partition([]string{uninformed.Address}, []string{source.Address})
			f.leaderTermCounts[moved.Index].Store(0)
			f.openOldNodes()
			require.Never(t, func() bool {
				return f.leaderTermCounts[moved.Index].Load() > 0 ||
					f.leaderTermCounts[lagging.Index].Load() > 0 && !slices.Contains(lagging.Machine.GetValues(), f.values[len(f.values)-1])
			}, 6*time.Second, 10*time.Millisecond, "a leader lacks acknowledged values")
			unblockUnreachable()
			unblockSource()
			requireReplicated(t, f.Group, f.values)
		})
	}
}
