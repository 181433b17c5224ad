package replica_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

// interceptedMachine runs and clears beforeApply, if it is set, before the next Apply.
type interceptedMachine struct {
	*replicatest.ListMachine
	beforeApply *atomic.Pointer[func()]
}

func (m interceptedMachine) Apply(index uint64, data []byte) any {
	if callback := m.beforeApply.Swap(nil); callback != nil {
		(*callback)()
	}
	return m.ListMachine.Apply(index, data)
}

// The next leader removes a retiring one, which may then never hear that its proposal was committed.
func TestRetiringLeaderLearnsTheOutcomeOfItsProposals(t *testing.T) {
	t.Parallel()
	var disks [4]faultyDisk
	var beforeApply [4]atomic.Pointer[func()]
	g := replicatest.Start(t, replicatest.Options{ReplicaCount: 4, Configure: func(node *replicatest.Node, config *replica.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(disks[node.Index].injectFault))
		config.StateMachine = interceptedMachine{node.Machine, &beforeApply[node.Index]}
	}})
	requireReplicated(t, g, commitValues(t, g, 3, 10))
	g.WaitForVoters()
	leader, leaderTerm := g.WaitForLeaderTerm()
	followers := g.ListOthers(leader)

	// The leader retires as soon as it has applied the new list of addresses.
	isApplying, mayApply := make(chan struct{}), make(chan struct{})
	resumeApply := sync.OnceFunc(func() { close(mayApply) })
	defer resumeApply()
	beforeApply[leader.Index].Store(new(func() {
		close(isApplying)
		<-mayApply
	}))
	retiring := leader.Replica
	go func() { _ = retiring.SetMembers(t.Context(), replicatest.ListAddresses(followers...)) }() // It ends with ErrNotLeader.
	<-isApplying

	// The transferee stores the proposal, but two of four voters cannot commit it.
	disks[followers[1].Index].stall.Lock()
	disks[followers[2].Index].stall.Lock()
	resumeDisks := sync.OnceFunc(func() {
		disks[followers[1].Index].stall.Unlock()
		disks[followers[2].Index].stall.Unlock()
	})
	defer resumeDisks()
	outcomes := proposeValue(leaderTerm, "open at the retirement")
	replicatest.WaitUntil(t, "the transferee has stored the proposal", func() bool {
		status := retiring.GetStatus()
		return slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool {
			return m.Address == followers[0].Address && m.MatchIndex == status.LastIndex
		})
	})
	resumeApply()
	<-leaderTerm.Context().Done()
	if !retiring.IsRaftTransferring() && retiring.GetStatus().Role == replica.RoleLeader {
		resumeDisks() // After a premature transfer the disks stay stalled, and the outcome is unknown.
	}
	require.Equal(t, replica.Committed, <-outcomes)

	replicatest.WaitUntil(t, "the leader is removed", func() bool { return len(g.WaitForLeader(leader).Replica.GetStatus().Members) == 3 })
}
