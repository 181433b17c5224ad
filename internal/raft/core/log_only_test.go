package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

func restartLogOnly(servers ...*server) {
	for _, v := range servers {
		v.discardStore(true)
		v.start()
		v.simulation.require(v.process.node.IsLogOnly(), "a replica without a state machine is log-only")
	}
}

func (s scenario) waitForRepair(v *server) {
	s.waitUntil(5*time.Second, "the log-only replica has a snapshot", func() bool { return !v.process.node.IsLogOnly() })
	require.Zero(s.t, s.counts["joined the group as a learner"])
}

func TestLogOnlyReplicaKeepsTheQuorum(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.leader.kill(0)
		restartLogOnly(s.first)
		s.waitUntil(2*time.Second, "the intact replica serves", s.second.isServing)
		s.waitForRepair(s.first)
	})
}

// runWithoutFollower commits entries that only the leader and the first follower store.
func (s scenario) runWithoutFollower() (request *writeRequest) {
	s.requestInterval = 0
	s.runFor(time.Second)
	s.second.kill(0)
	request = s.leader.propose()
	s.waitUntil(50*time.Millisecond, "the entry commits", func() bool { return request.outcome == Committed })
	return request
}

func TestLogOnlyReplicaPassesItsLogToALaggingOne(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		request := s.runWithoutFollower()
		s.leader.kill(0)
		restartLogOnly(s.first)
		s.second.start()
		s.waitUntil(3*time.Second, "the intact replica serves", s.second.isServing)
		require.Greater(t, s.second.process.machine.index, request.position.Index)
		require.Equal(t, map[Cause]uint64{CauseMissingData: 1}, s.second.process.node.GetStatus().ElectionCounts)
		s.waitForRepair(s.first)
	})
}

func TestSilentLeaderIsReplacedDuringARepair(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		request := s.runWithoutFollower()
		s.first.snapshotStalledUntil = forever
		restartLogOnly(s.first)
		s.waitUntil(5*time.Second, "the repair begins", func() bool { return s.first.process.node.recovery.isRestoring })
		s.isolate(s.leader, forever)
		s.second.start()
		s.waitUntil(3*time.Second, "the intact replica serves", s.second.isServing)
		require.Greater(t, s.second.process.machine.index, request.position.Index)
		s.first.snapshotStalledUntil = 0
		s.waitForRepair(s.first)
	})
}

func TestTwoLogOnlyReplicasAreRepairedFromTheThird(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.runWithoutFollower()
		restartLogOnly(s.leader, s.first)
		s.runFor(3 * time.Second)
		require.False(t, s.leader.isServing() || s.first.isServing())
		s.second.start()
		s.waitForRepair(s.leader)
		s.waitForRepair(s.first)
	})
}

func TestOneSalvagedReplicaRepairsTheOthers(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.waitUntil(time.Minute, "a checkpoint exists", func() bool { return s.first.disk.checkpointIndex > genesis.Index })
		restartLogOnly(s.leader, s.first, s.second)
		s.runFor(3 * time.Second)
		s.first.process.salvageStore()
		for _, v := range s.listOthers() {
			s.waitForRepair(v)
		}
	})
}

func TestLogOnlyLeaderAdmitsTheOnlyReplicaWithData(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.second.kill(0)
		s.second.markedVersion++
		restartLogOnly(s.leader, s.first)
		s.second.start()
		s.waitUntil(10*time.Second, "the rejoined replica serves", s.second.isServing)
	})
}

// Installing it would discard acknowledged entries.
func TestLogOnlyReplicaRefusesASnapshotBeforeItsLog(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		descriptor, err := s.leader.process.node.DescribeSnapshot()
		require.NoError(t, err)
		s.waitUntil(time.Minute, "the log is truncated", func() bool { return s.first.disk.base.Index > descriptor.Position.Index })
		restartLogOnly(s.first)
		node := s.first.process.node
		_, err = node.BeginRestore(node.metadata.MemberID, descriptor)
		require.ErrorContains(t, err, "precedes the log")
	})
}

func TestIncompleteLeaderHandsOver(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.leader.process.node.SetIncomplete(true)
		s.waitForSuccessor(time.Second, CauseMissingData)
		s.leader.process.node.SetIncomplete(false)
	})
}

func TestForcedRecoveryNeedsAReplicaWithData(t *testing.T) {
	logOnly, intact := Report{IsLogOnly: true, Last: raftlog.Position{Term: 2, Index: 9}}, Report{Last: raftlog.Position{Term: 2, Index: 5}}
	_, err := PlanForcedRecovery(logOnly, map[string]Report{"intact": intact})
	require.ErrorContains(t, err, "has lost its store")
	_, err = PlanForcedRecovery(intact, map[string]Report{"log-only": logOnly})
	require.NoError(t, err)
}
