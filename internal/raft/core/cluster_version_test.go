package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// startGroupWithVersion returns a group whose members have created it with an earlier release.
func startGroupWithVersion(t *testing.T, supportedVersion clusterversion.Version) scenario {
	s := newSimulation(t, 1, 3, 1)
	for _, v := range s.servers {
		v.supportedVersion = supportedVersion
		v.start()
	}
	leader := s.waitUntilIntact()
	return scenario{s, leader, s.listOthers(leader)[0], s.listOthers(leader)[1]}
}

// probeVersions lets v probe its peers once.
func (s scenario) probeVersions(v *server) (err error) {
	own := v.process.node.MakeReport(0)
	v.process.probePeers(own.MakeProbe(), func(peers map[string]Report) { err = v.process.node.ObserveVersions(peers) })
	s.runFor(2 * time.Second)
	return err
}

func (s scenario) requireVersionAfterProbe(expected clusterversion.Version) {
	s.t.Helper()
	require.NoError(s.t, s.probeVersions(s.leader))
	require.Equal(s.t, expected, s.leader.process.view.ClusterVersion)
}

func upgradeServers(servers ...*server) {
	for _, v := range servers {
		v.kill(0)
		v.supportedVersion = clusterversion.Latest
		v.start()
	}
}

func TestVersionIsRaisedOnlyWhenEveryMemberReportsIt(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.MinPeer)
	s.first.supportedVersion = clusterversion.Latest
	s.requireVersionAfterProbe(clusterversion.MinPeer)

	// A stopped member may come back with an earlier binary.
	s.second.supportedVersion = clusterversion.Latest
	s.first.kill(0)
	s.requireVersionAfterProbe(clusterversion.MinPeer)
	s.first.start()
	s.requireVersionAfterProbe(clusterversion.Latest)

	for _, v := range s.listOthers() {
		v.losePower()
		v.start()
	}
	s.waitUntilIntact()
	for _, v := range s.listOthers() {
		require.Equal(t, clusterversion.Latest, v.process.view.ClusterVersion)
	}
}

func TestOldGroupServesOnlyAfterAQuorumHasRaisedItsVersion(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release010)
	s.leader.kill(0)
	upgradeServers(s.first, s.second)
	s.runFor(10 * time.Second)
	first, second := s.first.process.node, s.second.process.node
	isServing := func() bool { return first.leadership.leaderTerm != nil || second.leadership.leaderTerm != nil }
	require.True(t, first.isLeader() || second.isLeader())
	require.False(t, isServing())

	require.NoError(t, s.probeVersions(s.first))
	require.NoError(t, s.probeVersions(s.second))
	require.True(t, isServing())
	require.Equal(t, clusterversion.MinPeer, first.metadata.Membership.Version)
	require.Equal(t, clusterversion.MinPeer, second.metadata.Membership.Version)
}

func TestMemberOfAnOldGroupRefusesAPeerBelowTheMinimumVersion(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release030)
	upgradeServers(s.first, s.second)
	s.runFor(time.Second)
	require.ErrorContains(t, s.probeVersions(s.first), "peer "+s.leader.address+" runs a release before 0.6.0")
	require.Equal(t, clusterversion.Release030, s.first.process.node.metadata.Membership.Version)
}

func TestForcedRecoveryStartsAtTheLatestVersion(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release030)
	s.leader.kill(0)
	s.second.kill(0)
	s.runFor(5 * time.Second)
	s.generations.isForcing = true
	s.first.process.forceRecovery()
	s.runFor(5 * time.Second)
	recovered := s.first.process.node.metadata.Membership
	require.Positive(t, recovered.Generation)
	require.Equal(t, clusterversion.Latest, recovered.Version)
}

func TestVersionWaitsForAReplacementThatHasNotJoined(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.MinPeer)
	spare := s.servers[3]
	spare.kill(0)
	s.first.supportedVersion, s.second.supportedVersion = clusterversion.Latest, clusterversion.Latest
	s.addresses = sortAddresses([]string{s.leader.address, s.first.address, spare.address})
	s.leader.process.requestMembers()
	s.runFor(time.Second)
	s.requireVersionAfterProbe(clusterversion.MinPeer)
}

func TestNewGroupHasTheLatestVersionAndAdmitsNoEarlierBinary(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		require.Equal(t, clusterversion.Latest, s.first.process.view.ClusterVersion)
		_, _, err := s.leader.process.node.PollJoin(&JoinRequest{MemberID: 77, Address: s.first.address, SupportedVersion: clusterversion.MinPeer})
		require.ErrorContains(t, err, fmt.Sprint("does not support cluster version ", clusterversion.Latest))
	})
}

func TestLaterVersionIsRefused(t *testing.T) {
	stored := metadata{Version: metadataVersion, Group: "g", MemberID: 1, Membership: makeFirstMembership([]string{"a"})}
	stored.Membership.Version = clusterversion.Latest + 1
	_, err := decodeMetadata(stored.encode(), "g")
	require.ErrorContains(t, err, "run a later release")
}

func TestMoveOfAnEarlierReleaseEndsWithTheRemovalOfItsLeader(t *testing.T) {
	stored := Membership{GroupID: 1, Addresses: []string{"b", "c", "d"}}
	for index, address := range []string{"a", "b", "c", "d"} {
		stored.Members = append(stored.Members, Member{ID: uint64(index + 1), Address: address, IsVoter: true})
	}
	isHealthy := func(uint64) bool { return true }
	health := memberHealth{isActive: isHealthy, isCaughtUp: isHealthy, hasStoppedConverging: isHealthy}
	change, isNeeded := planMembershipChange(stored, membershipRequests{}, health, 1, 1)
	require.True(t, isNeeded)
	require.Equal(t, stored.Members[1:], change.next.Members)
}
