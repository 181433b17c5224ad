package replica_test

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

func TestFirstPeerLeadsANewGroup(t *testing.T) {
	t.Parallel()
	const bootstrapDelay, firstTerm = 2 * time.Second, 2
	startedAt := time.Now()
	g := replicatest.Start(t, replicatest.Options{})
	leader, _ := g.WaitForLeaderTerm()
	// A stalled machine may elect another peer. TestFirstPeerWinsTheFirstElection has no such condition.
	if leader.Replica.GetStatus().Term == firstTerm && time.Since(startedAt) < bootstrapDelay {
		require.Equal(t, g.Peers[0], leader.Address)
	}
	requireReplicated(t, g, commitValues(t, g, 20, 10))
	for _, node := range g.Nodes {
		replicatest.WaitUntil(t, "the leader is observed", func() bool { return node.Machine.GetLeaderAddress() == g.WaitForLeader().Address })
	}
}

func TestSingleReplicaCommitsAndRestarts(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{ReplicaCount: 1})
	values := commitValues(t, g, 10, 10)
	g.Nodes[0].Close()
	require.NoError(t, replica.RemoveDurabilityMarkers(g.Nodes[0].Directory))
	g.Nodes[0].Open()
	requireReplicated(t, g, values)
}

func TestClosedReplicaReportsTheStartOfItsStoredLog(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{ReplicaCount: 1})
	commitValues(t, g, 10, 10)
	closed := g.Nodes[0].Replica
	expected := closed.GetStatus().FirstIndex
	g.Nodes[0].Close()
	require.Equal(t, expected, closed.GetStatus().FirstIndex)
}

func TestPipelinedProposalsCommitInOrderWithResults(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSlowTicks})
	_, leaderTerm := g.WaitForLeaderTerm()
	var pending sync.WaitGroup
	var values []string
	var results, expected []any
	for i := range 3000 {
		values, expected = append(values, makeValue(i%50*i%9000)), append(expected, i+1)
		pending.Add(2)
		leaderTerm.Propose([]byte(values[i]), func(_ replica.Outcome, result any) {
			results = append(results, result)
			pending.Done()
		})
		leaderTerm.Confirm(func(bool) { pending.Done() })
	}
	pending.Wait()
	require.Equal(t, expected, results)
	requireReplicated(t, g, values)
}

func TestCommitNoticeFollowsTheApplyOfAllEarlierEntries(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	leader, leaderTerm := g.WaitForLeaderTerm()
	var values []string
	var noticeCount, wrongNoticeCount atomic.Int32
	replicatest.WaitUntil(t, "five notices have arrived", func() bool {
		for range 50 {
			index, value := len(values), makeValue(100)
			values = append(values, value)
			leaderTerm.ProposeWithCommitNotice([]byte(value), func(data []byte) {
				if string(data) != value || len(leader.Machine.GetValues()) < index {
					wrongNoticeCount.Add(1)
				}
				noticeCount.Add(1)
			}, nil)
		}
		return noticeCount.Load() >= 5
	})
	requireReplicated(t, g, values)
	require.Zero(t, wrongNoticeCount.Load())
}

func TestLargeEntryIsReplicated(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	requireReplicated(t, g, commitValues(t, g, 1, 40<<20))
}

func TestOversizedProposalIsDroppedAndEndsTheLeaderTerm(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	_, leaderTerm := g.WaitForLeaderTerm()
	_, err := leaderTerm.ProposeAndWait(t.Context(), make([]byte, replica.MaxProposalBytes+1))
	require.ErrorIs(t, err, replica.ErrDropped)
	require.Equal(t, replica.Dropped, <-proposeValue(leaderTerm, "later"))
	require.ErrorIs(t, leaderTerm.ConfirmAndWait(t.Context()), replica.ErrNotLeader)
	requireReplicated(t, g)
	require.NotContains(t, g.Nodes[0].Machine.GetValues(), "later")
}

func TestKilledLeadersLoseNoAcknowledgedEntry(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	var values []string
	for range 5 {
		values = append(values, commitValues(t, g, 10, 100)...)
		leader := g.WaitForLeader()
		leader.Kill()
		values = append(values, commitValues(t, g, 10, 100)...)
		leader.Open()
	}
	requireReplicated(t, g, values)
}

func TestRestartOfAllReplicasNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSmallLog})
	values := truncateLeaderLog(t, g, 10)
	for _, node := range g.Nodes {
		node.Kill()
	}
	g.Nodes[1].Open()
	g.Nodes[2].Open()
	requireReplicated(t, g, values)
}

func TestIsolatedLeaderNeitherConfirmsNorCommits(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{UsesProxies: true})
	g.WaitForVoters()
	leader, leaderTerm := g.WaitForLeaderTerm()
	replicatest.WaitUntil(t, "both followers have answered the leader", func() bool {
		return !slices.ContainsFunc(leader.Replica.GetStatus().Members, func(m replica.MemberStatus) bool { return m.MatchIndex == 0 })
	})
	g.Isolate(leader)
	outcomes := proposeValue(leaderTerm, "isolated")
	require.ErrorIs(t, leaderTerm.ConfirmAndWait(t.Context()), replica.ErrNotLeader)
	require.Error(t, leaderTerm.Context().Err())
	values := commitValues(t, g, 5, 10, leader)
	require.Equal(t, replica.Unknown, <-outcomes)
	replicatest.WaitUntil(t, "the leader points to its followers", func() bool { return len(leader.Replica.GetFallbackAddresses()) == 2 })
	g.Network.Heal()
	requireReplicated(t, g, values)
	require.NotContains(t, leader.Machine.GetValues(), "isolated")
	require.Empty(t, outcomes, "the callback ran twice")
}

func TestLaggingFollowerCatchesUpFromDisk(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	g.WaitForVoters()
	g.Nodes[2].Kill()
	values := commitValues(t, g, 200, 20<<10)
	// A restart empties the tail caches.
	for _, node := range g.Nodes[:2] {
		node.Kill()
		node.Open()
	}
	g.Nodes[2].Open()
	requireReplicated(t, g, values)
	require.Zero(t, g.Nodes[2].Machine.GetRestoreCount())
}

func TestLaggingFollowerCatchesUpBySnapshot(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSmallLog})
	g.WaitForVoters()
	follower := g.ListOthers(g.WaitForLeader())[0]
	follower.Kill()
	values := truncateLeaderLog(t, g, 20)
	follower.Open()
	requireReplicated(t, g, values)
	require.Positive(t, follower.Machine.GetRestoreCount())

	follower.Kill()
	follower.Open()
	g.ListOthers(follower)[0].Kill()
	requireReplicated(t, g, values)
}

func TestReadEntries(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSmallLog})
	values := commitValues(t, g, 5, 100)
	leader := g.WaitForLeader().Replica
	entries, err := leader.ReadEntries(&raftlog.ReadBuffer{}, 2, 1000, 1<<20)
	require.NoError(t, err)
	var read []string
	for i, entry := range entries {
		require.Equal(t, uint64(2+i), entry.Index)
		if len(entry.Data) > 0 {
			read = append(read, string(entry.Data))
		}
	}
	require.Equal(t, values, read)

	entries, err = leader.ReadEntries(&raftlog.ReadBuffer{}, 2, 1000, 1)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	entries, err = leader.ReadEntries(&raftlog.ReadBuffer{}, 1000, 2000, 1<<20)
	require.NoError(t, err)
	require.Empty(t, entries)

	truncateLeaderLog(t, g, 2)
	_, err = g.WaitForLeader().Replica.ReadEntries(&raftlog.ReadBuffer{}, 2, 3, 1<<20)
	require.ErrorIs(t, err, replica.ErrCompacted)
}

func TestDiscardLogTruncatesAnIdleLog(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	values := commitValues(t, g, 5, 100)
	index := g.WaitForLeader().Replica.GetStatus().AppliedIndex
	for _, node := range g.Nodes {
		node.Replica.DiscardLog(index)
	}
	for _, node := range g.Nodes {
		replicatest.WaitUntil(t, "the log is truncated", func() bool { return node.Replica.GetStatus().FirstIndex > index })
	}
	g.Nodes[0].Kill()
	g.Nodes[0].Open()
	requireReplicated(t, g, values)
}

func TestDiscardedIdleLogSurvivesTheLossOfTheStateMachine(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{})
	requireReplicated(t, g, commitValues(t, g, 5, 100))
	node := g.WaitForLeader()
	index := node.Replica.GetStatus().LastIndex
	node.Replica.DiscardLog(index)
	replicatest.WaitUntil(t, "the log is truncated", func() bool { return node.Replica.GetStatus().FirstIndex > index })
	for _, node := range g.Nodes {
		node.Kill()
	}
	node.Machine = &replicatest.ListMachine{}
	node.Open()
	require.True(t, node.Replica.GetStatus().IsLogOnly)
}

func TestTransferLeadership(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{Configure: useSlowTicks})
	// A follower cannot campaign while it applies the membership change that ends the bootstrap.
	requireReplicated(t, g)
	leader, leaderTerm := g.WaitForLeaderTerm()
	target := g.ListOthers(leader)[1]
	require.ErrorIs(t, target.Replica.TransferLeadership(t.Context(), ""), replica.ErrNotLeader)
	require.ErrorContains(t, leader.Replica.TransferLeadership(t.Context(), "127.0.0.1:1"), "no voter")

	outcomes := proposeValue(leaderTerm, "in flight")
	require.NoError(t, leader.Replica.TransferLeadership(t.Context(), target.Address))
	require.Error(t, leaderTerm.Context().Err())
	require.Equal(t, replica.Committed, <-outcomes)
	require.Equal(t, target, g.WaitForLeader())
	requireReplicated(t, g, []string{"in flight"})
}

func TestSetMembersReplacesTheLeaderAndADeadReplica(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{SpareCount: 2})
	values := commitValues(t, g, 10, 100)
	g.Nodes[2].Kill()
	g.Nodes[3].Open()
	g.Nodes[4].Open()
	addresses := replicatest.ListAddresses(g.Nodes[1], g.Nodes[3], g.Nodes[4])
	require.ErrorContains(t, g.WaitForLeader().Replica.SetMembers(t.Context(), []string{"a", "a"}), "distinct")
	replicatest.WaitUntil(t, "the members have changed", func() bool {
		return g.WaitForLeader().Replica.SetMembers(t.Context(), addresses) == nil
	})
	var voters []string
	for _, m := range g.WaitForLeader().Replica.GetStatus().Members {
		require.True(t, m.IsVoter)
		voters = append(voters, m.Address)
	}
	require.ElementsMatch(t, addresses, voters)

	replicatest.WaitUntil(t, "the removed replica is refused", func() bool {
		return strings.Contains(g.Nodes[0].Replica.GetStatus().Detail, "does not include")
	})
	g.Nodes[0].Kill()
	g.WaitForVoters()
	g.Nodes[1].Kill()
	requireReplicated(t, g, values)
}

func TestOpenRefusesBadInput(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{ReplicaCount: 1})
	node := g.Nodes[0]
	node.Close()
	config := node.MakeConfig()
	config.Group = "other"
	_, err := replica.Open(config)
	require.ErrorContains(t, err, `belongs to group "test"`)

	config = node.MakeConfig()
	config.Peers = []string{"127.0.0.1:1"}
	_, err = replica.Open(config)
	require.ErrorContains(t, err, "do not include")

	require.NoError(t, replica.Destroy(node.Directory, node.Endpoint))
	require.NoDirExists(t, node.Directory)
}
