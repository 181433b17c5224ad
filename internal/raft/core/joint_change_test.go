package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// beginMove replaces moved by the returned spare.
func (s scenario) beginMove(moved *server) (spare *server) {
	index := slices.Index(s.addresses, moved.address)
	s.addresses = sortAddresses(slices.Replace(slices.Clone(s.addresses), index, index+1, "d"))
	s.leader.process.requestMembers()
	return s.findServer("d")
}

// hasVote reports whether v is a voter in the membership of s.leader.
func (s scenario) hasVote(v *server) bool {
	member := s.leader.process.node.metadata.Membership.findAddress(v.address)
	return member != nil && member.IsVoter
}

func (s scenario) waitForPromotion(v *server) {
	s.require(s.runUntilStep(10*time.Second, func() bool { return s.hasVote(v) }), "the learner is promoted")
}

func (s scenario) requireCommit() {
	index := s.getLastCommitted().Index
	s.waitUntil(5*time.Second, "the group commits", func() bool { return s.getLastCommitted().Index > index+10 })
}

func TestLossOfTheZoneOfAMoveLeavesAQuorum(t *testing.T) {
	for _, movesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("movesLeader=", movesLeader), func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				moved := s.second
				if movesLeader {
					moved = s.leader
				}
				spare := s.beginMove(moved)
				s.waitForPromotion(spare)
				s.runFor(s.drawDuration(s.networkDelay))
				moved.losePower()
				spare.losePower()
				s.requireCommit()
				s.waitUntil(time.Second, "the joint change ends", func() bool {
					leader := s.findLeader()
					return leader != nil && leader.process.node.metadata.Membership.isSettled()
				})
			})
		})
	}
}

func TestMoveWaitsForARebuildThatDoesNotWaitForIt(t *testing.T) {
	for _, isSpareLast := range []bool{false, true} {
		t.Run(fmt.Sprint("isSpareLast=", isSpareLast), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s scenario) {
				spare, rebuilt := s.findServer("d"), s.first
				spare.kill(0)
				s.beginMove(s.second)
				s.eraseDisk(rebuilt)
				s.requestJoin(rebuilt)
				s.waitUntil(3*time.Second, "the lost member is removed", func() bool { return s.countVoters() == 2 })
				if isSpareLast {
					rebuilt.start()
					s.waitForPromotion(rebuilt)
					return
				}
				spare.start()
				require.False(t, s.runUntil(10*time.Second, func() bool { return s.hasVote(spare) }), "the zone of the move would have a quorum")
			})
		})
	}
}

func TestSuccessorEndsAJointChange(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		spare := s.beginMove(s.second)
		s.waitForPromotion(spare)
		require.True(t, s.leader.process.node.metadata.Membership.isJoint())
		s.leader.kill(0)
		s.waitUntil(5*time.Second, "a successor removes the outgoing voter", func() bool {
			current := s.first.process.node.metadata.Membership
			return current.isSettled() && slices.Equal(current.Addresses, s.addresses)
		})
	})
}

// jointMembership replaces member 1 by member 4.
var jointMembership = Membership{
	GroupID: 1, Index: 5, Addresses: []string{"b", "c", "d"}, IncomingIDs: []uint64{4}, OutgoingIDs: []uint64{1},
	Members: []Member{{1, "a", true}, {2, "b", true}, {3, "c", true}, {4, "d", true}},
}

func makeJointReport(address string) Report {
	return Report{Address: address, MemberID: jointMembership.findAddress(address).ID, Membership: jointMembership, Last: raftlog.Position{Term: 2, Index: 9}}
}

func TestQuorumOfAJointChangeIsAMajorityOfBothSets(t *testing.T) {
	status := Status{Members: []MemberStatus{
		{Address: "a", IsVoter: true, IsOutgoing: true}, {Address: "b", IsVoter: true}, {Address: "c", IsVoter: true},
		{Address: "d", IsVoter: true, IsIncoming: true}, {Address: "e"},
	}}
	for _, test := range []struct {
		addresses []string
		isQuorum  bool
	}{
		{[]string{"b", "c"}, true}, {[]string{"a", "b", "d"}, true}, {[]string{"a", "b"}, false}, {[]string{"b", "d"}, false}, {[]string{"a", "d"}, false},
	} {
		require.Equal(t, test.isQuorum, status.HasQuorum(test.addresses), test.addresses)
		peers := map[string]Report{}
		for _, address := range test.addresses[1:] {
			peers[address] = makeJointReport(address)
		}
		_, err := PlanForcedRecovery(makeJointReport(test.addresses[0]), peers)
		require.Equal(t, test.isQuorum, err != nil, "%v: %v", test.addresses, err)
	}
}

func TestResumptionDuringAJointChangeUsesBothSets(t *testing.T) {
	for _, test := range []struct {
		silentAddress  string
		lostAddresses  []string
		expectedDetail string
	}{
		{"", nil, ""},
		{"a", nil, "waiting for a"},
		{"d", nil, "waiting for d"},
		{"", []string{"a", "d"}, ""},
		{"", []string{"a", "c"}, "a majority of the voters has lost its log"},
		{"", []string{"c", "d"}, "a majority of the voters has lost its log"},
	} {
		peers := map[string]Report{"a": makeJointReport("a"), "c": makeJointReport("c"), "d": makeJointReport("d")}
		delete(peers, test.silentAddress)
		for _, address := range test.lostAddresses {
			peers[address] = Report{Address: address}
		}
		plan := planRecovery(recoveryInput{own: makeJointReport("b"), peers: peers})
		require.Equal(t, test.expectedDetail == "", plan.action == actionResume, "%+v", test)
		require.Contains(t, plan.detail, test.expectedDetail)
	}
}

func TestInvalidJointChangeIsRefused(t *testing.T) {
	for _, ids := range [][2][]uint64{{{4}, nil}, {nil, {1}}, {{4}, {4}}, {{5}, {1}}} {
		invalid := jointMembership
		invalid.IncomingIDs, invalid.OutgoingIDs = ids[0], ids[1]
		require.ErrorContains(t, invalid.validateJointChange(), "invalid joint change", ids)
	}
	require.NoError(t, jointMembership.validateJointChange())
}

// The survivor "a" was being replaced by "d", which is dead. "e" and "f" replace the other dead replicas.
func TestSurvivorOfAForcedRecoveryPromotesSparesBesideItsOwnMove(t *testing.T) {
	current := Membership{
		Version: clusterversion.Latest, GroupID: 1, Generation: 1, Addresses: []string{"a", "b", "c", "d"}, Members: []Member{{1, "a", true}},
	}
	isRunning := func(uint64) bool { return true }
	health := memberHealth{isActive: isRunning, isCaughtUp: isRunning, hasStoppedConverging: func(uint64) bool { return false }}
	applyNextChange := func(requests membershipRequests) {
		change, isNeeded := planMembershipChange(current, requests, health, 1, 1)
		require.True(t, isNeeded, "%+v", current)
		current = change.next
	}
	applyNextChange(membershipRequests{addresses: []string{"b", "c", "d"}})
	applyNextChange(membershipRequests{addresses: []string{"d", "e", "f"}})
	for index, address := range []string{"e", "f", "d"} {
		applyNextChange(membershipRequests{joins: map[string]uint64{address: uint64(index + 2)}})
		applyNextChange(membershipRequests{})
		require.True(t, current.findAddress(address).IsVoter, address)
		require.Equal(t, address == "d", current.isJoint(), address)
	}
}
