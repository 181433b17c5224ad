package core

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// startVersionOneGroup returns a group whose members have created it with an earlier release.
func startVersionOneGroup(t *testing.T) scenario {
	return startGroupWithVersion(t, clusterversion.Release010)
}

func startGroupWithVersion(t *testing.T, supportedVersion clusterversion.Version) scenario {
	s := newSimulation(t, 1, 3, 1)
	for _, v := range s.servers {
		v.supportedVersion = supportedVersion
		v.start()
	}
	leader := s.waitUntilIntact()
	return scenario{s, leader, s.listOthers(leader)[0], s.listOthers(leader)[1]}
}

// requireVersionAfterProbe lets the leader probe its peers once.
func (s scenario) requireVersionAfterProbe(committed, usable clusterversion.Version) {
	s.t.Helper()
	p := s.leader.process
	own := p.node.MakeReport(0)
	p.probePeers(own.MakeProbe(), p.node.ObserveVersions)
	s.runFor(2 * time.Second)
	require.Equal(s.t, committed, p.node.metadata.Membership.Version)
	require.Equal(s.t, usable, p.view.ClusterVersion)
}

func TestVersionIsRaisedOnlyWhenEveryMemberReportsIt(t *testing.T) {
	s := startVersionOneGroup(t)
	s.first.supportedVersion = clusterversion.Latest
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release010)
	s.second.supportedVersion = clusterversion.Release020
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release020)

	// A stopped member may come back with an earlier binary.
	s.second.supportedVersion = clusterversion.Latest
	s.first.kill(0)
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release020)
	s.first.start()
	s.requireVersionAfterProbe(clusterversion.Latest, clusterversion.Latest)

	for _, v := range s.listOthers() {
		v.losePower()
		v.start()
	}
	s.waitUntilIntact()
	for _, v := range s.listOthers() {
		require.Equal(t, clusterversion.Latest, v.process.view.ClusterVersion)
	}
}

func TestVersionIsRaisedToTheLatestThatAllMembersSupport(t *testing.T) {
	s := startVersionOneGroup(t)
	s.first.supportedVersion, s.second.supportedVersion = clusterversion.Latest, clusterversion.Release030
	s.requireVersionAfterProbe(clusterversion.Release030, clusterversion.Release030)
	s.second.supportedVersion = clusterversion.Latest
	s.requireVersionAfterProbe(clusterversion.Latest, clusterversion.Latest)
}

func TestNewGroupWithMembersOfRelease030HasTheirVersion(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release030)
	require.Equal(t, clusterversion.Release030, s.leader.process.node.metadata.Membership.Version)
}

// Below Release040, the first leader term could not suspend the slots that were migrating.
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
	s := startVersionOneGroup(t)
	spare := s.servers[3]
	spare.kill(0)
	s.first.supportedVersion, s.second.supportedVersion = clusterversion.Latest, clusterversion.Latest
	s.addresses = sortAddresses([]string{s.leader.address, s.first.address, spare.address})
	s.leader.process.requestMembers()
	s.runFor(time.Second)
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release010)
}

func TestStoppedMemberMayReturnToTheFirstRelease(t *testing.T) {
	s := startVersionOneGroup(t)
	s.first.supportedVersion = clusterversion.Latest
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release010)
	s.first.kill(0)
	s.second.supportedVersion = clusterversion.Latest
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release010)
}

func TestMemberThatHasRunRelease020KeepsItsVersionBesideASilentOne(t *testing.T) {
	s := startVersionOneGroup(t)
	s.first.kill(0)
	s.second.supportedVersion = clusterversion.Latest
	s.leader.process.node.AssumeRelease020()
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release020)
	s.first.start()
	s.requireVersionAfterProbe(clusterversion.Release010, clusterversion.Release010)
}

func TestNewGroupHasTheLatestVersionAndAdmitsNoEarlierBinary(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		require.Equal(t, clusterversion.Latest, s.first.process.view.ClusterVersion)
		_, _, err := s.leader.process.node.PollJoin(&JoinRequest{MemberID: 77, Address: s.first.address})
		require.ErrorContains(t, err, "does not support cluster version 4")
	})
}

func TestLaterVersionIsRefused(t *testing.T) {
	stored := metadata{Version: metadataVersion, Group: "g", MemberID: 1, Membership: makeFirstMembership([]string{"a"})}
	stored.Membership.Version = clusterversion.Latest + 1
	_, err := decodeMetadata(stored.encode(), "g")
	require.ErrorContains(t, err, "run a later release")
}

func TestReportsShowTheirRelease(t *testing.T) {
	for encoded, expected := range map[string]clusterversion.Version{
		`{"member_id":1}`:                           clusterversion.Release010,
		`{"member_id":1,"superseded_by":0}`:         clusterversion.Release020,
		`{"superseded_by":0,"supported_version":4}`: 4,
	} {
		var report Report
		require.NoError(t, json.Unmarshal([]byte(encoded), &report))
		require.Equal(t, expected, report.SupportedVersion, encoded)
	}
}
