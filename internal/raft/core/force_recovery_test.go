package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

func TestForcedRecoveryIsRefusedWhileAnIntactQuorumAnswers(t *testing.T) {
	makeMembership := func(index uint64, voterIDs ...uint64) Membership {
		m := Membership{GroupID: 1, Index: index}
		for _, id := range voterIDs {
			m.Members = append(m.Members, Member{ID: id, IsVoter: true})
		}
		return m
	}
	first, replaced, otherGroup := makeMembership(1, 1, 2, 3), makeMembership(9, 1, 4, 5), makeMembership(1, 1, 2, 3)
	otherGroup.GroupID++
	for name, test := range map[string]struct {
		ownMembership  Membership
		peers          []Report
		expectedQuorum string
	}{
		"no peer":              {first, nil, ""},
		"intact peer":          {first, []Report{{Address: "b", MemberID: 2, Membership: first}}, "[a b]"},
		"log-only peer":        {first, []Report{{Address: "b", MemberID: 2, Membership: first, IsLogOnly: true}}, "[a b]"},
		"stale peer":           {first, []Report{{Address: "b", MemberID: 2, Membership: first, IsStale: true}}, ""},
		"fenced peer":          {first, []Report{{Address: "b", MemberID: 2, Membership: first, SupersededBy: 1}}, ""},
		"empty peer":           {first, []Report{{Address: "b"}}, ""},
		"peer of other group":  {first, []Report{{Address: "b", MemberID: 2, Membership: otherGroup}}, ""},
		"outdated membership":  {first, []Report{{Address: "b", MemberID: 4, Membership: replaced}}, "[a b]"},
		"replaced peer":        {replaced, []Report{{Address: "b", MemberID: 2, Membership: first}}, ""},
		"only voter, unproven": {makeMembership(1, 1), nil, ""},
	} {
		peers := map[string]Report{}
		for _, peer := range test.peers {
			peers[peer.Address] = peer
		}
		_, err := PlanForcedRecovery(Report{Address: "a", MemberID: 1, Membership: test.ownMembership, Last: raftlog.Position{Term: 2, Index: 9}}, peers)
		if test.expectedQuorum == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedQuorum+" are a quorum", name)
		}
	}
}

func TestForcedRecoveryNeedsTheNewestCompleteData(t *testing.T) {
	empty, older, newer := Report{}, Report{Last: raftlog.Position{Term: 2, Index: 5}}, Report{Last: raftlog.Position{Term: 2, Index: 9}}
	storeOnly, incomplete := Report{StoreIndex: 7}, Report{Last: newer.Last, IsIncomplete: true}
	for name, test := range map[string]struct {
		own           Report
		peers         []Report
		expectedError string
	}{
		"empty beside a silent peer":   {empty, []Report{empty}, "has no data, and c does not answer"},
		"empty beside incomplete data": {empty, []Report{empty, incomplete}, "has no data, and c has some"},
		"all empty":                    {empty, []Report{empty, {Last: genesis}}, ""},
		"incomplete":                   {incomplete, nil, "lacks imported tables"},
		"older than incomplete data":   {older, []Report{incomplete}, ""},
		"older than a store":           {older, []Report{storeOnly}, "b has a later store"},
		"store after an older log":     {storeOnly, []Report{older}, ""},
		"store before a newer log":     {storeOnly, []Report{newer}, "b has a later log"},
	} {
		test.own.Address, test.own.Peers = "a", []string{"a", "b", "c"}
		peers := map[string]Report{}
		for i, peer := range test.peers {
			peer.Address = test.own.Peers[i+1]
			peers[peer.Address] = peer
		}
		if _, err := PlanForcedRecovery(test.own, peers); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestReportDescribesMissingTablesAndAStoreWithoutALog(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		index := s.first.process.machine.index
		s.first.kill(0)
		s.first.disk = diskContent{checkpointIndex: index}
		s.first.start()
		n := s.first.process.node
		require.Equal(t, index, n.MakeReport(0).StoreIndex)
		n.SetIncomplete(true)
		require.True(t, n.MakeReport(0).IsIncomplete)
		n.SetIncomplete(false)
	})
}

func TestLaterForcedRecoveryHasAHigherGeneration(t *testing.T) {
	const now = (generationEpochSeconds + 1000) * 1000
	first := chooseGeneration(0, 2, now)
	require.Greater(t, chooseGeneration(0, 0, now+1000), first)
	require.NotEqual(t, first, chooseGeneration(0, 1, now))
	require.Greater(t, chooseGeneration(first, 0, 0), first, "the clock is behind")
}

func TestOnlyATimedGenerationRepairsOwnership(t *testing.T) {
	for _, recoveryCount := range []uint64{0, 1, 4, 1000} {
		require.False(t, isTimedGeneration(recoveryCount), "%d recoveries by release 0.3.0", recoveryCount)
		require.True(t, isTimedGeneration(chooseGeneration(recoveryCount, 0, 0)), "the next recovery, with an unset clock")
	}
}
