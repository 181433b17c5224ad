package core

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// The cluster version is Membership.Version. So it is ordered in the log before every entry that relies on it,
// travels with snapshots and joins, and makes an earlier binary refuse each of those.

// versionState holds what the peers have reported while the committed version is not the latest.
type versionState struct {
	// supported holds the last report of each address, which may be that of a stopped process.
	supported map[string]clusterversion.Version
	// hasRunRelease020 is set by AssumeRelease020, and hasSeenRelease020 once a peer has reported that release.
	hasRunRelease020, hasSeenRelease020 bool
	// upgradedIndex is the index of a membership whose members all reported upgradedVersion or a later one to one probe.
	upgradedIndex   uint64
	upgradedVersion clusterversion.Version
}

// UnmarshalJSON infers SupportedVersion for the releases that omit it. Release 0.1.0 omits SupersededBy too.
func (p *Report) UnmarshalJSON(encoded []byte) error {
	type plainReport Report
	var optional struct {
		SupersededBy *uint64 `json:"superseded_by"`
	}
	if err := json.Unmarshal(encoded, &optional); err != nil {
		return err
	}
	if p.SupportedVersion = clusterversion.Release010; optional.SupersededBy != nil {
		p.SupportedVersion = clusterversion.Release020
	}
	return json.Unmarshal(encoded, (*plainReport)(p))
}

// FindCommonVersion returns the latest version that this binary and all of peers support.
func FindCommonVersion(peers map[string]Report) clusterversion.Version {
	common := clusterversion.Latest
	for _, peer := range peers {
		common = min(common, peer.SupportedVersion)
	}
	return common
}

// NeedsVersionProbe reports whether the host must keep passing the reports of the peers to ObserveVersions.
func (n *Node) NeedsVersionProbe() bool { return n.metadata.Membership.Version < clusterversion.Latest }

// ObserveVersions takes the result of one probe. If every member has answered, a leader raises the version to the
// latest that they all support.
func (n *Node) ObserveVersions(peers map[string]Report) {
	s, current := &n.versions, &n.metadata.Membership
	if s.supported == nil {
		s.supported = map[string]clusterversion.Version{n.config.Address: clusterversion.Latest}
	}
	for address, peer := range peers {
		s.supported[address] = peer.SupportedVersion
		s.hasSeenRelease020 = s.hasSeenRelease020 || peer.SupportedVersion == clusterversion.Release020
	}
	isSilent := func(m Member) bool { return m.ID != n.metadata.MemberID && peers[m.Address].MemberID != m.ID }
	if s.upgradedIndex = 0; current.isSettled() && !slices.ContainsFunc(current.Members, isSilent) {
		s.upgradedIndex, s.upgradedVersion = current.Index, clusterversion.Latest
		for _, member := range current.Members {
			s.upgradedVersion = min(s.upgradedVersion, s.supported[member.Address])
		}
	}
	n.publishView()
	n.reconcileMembership()
}

func (n *Node) isVersionRaiseDue() bool {
	s, current := &n.versions, &n.metadata.Membership
	return s.upgradedIndex == current.Index && s.upgradedVersion > current.Version && isCommittable(s.upgradedVersion)
}

// isCommittable reports whether the release of version accepts it in a membership.
func isCommittable(version clusterversion.Version) bool { return version >= clusterversion.Release030 }

// AssumeRelease020 states that this replica has run that release, which used its formats beside any silent member.
func (n *Node) AssumeRelease020() {
	n.versions.hasRunRelease020 = true
	n.publishView()
}

// getClusterVersion returns the committed version, or Release020 if a member has run that release and none is known or
// assumed to be older. A report of a later release is no evidence, because that member may still return to 0.1.0.
func (n *Node) getClusterVersion() clusterversion.Version {
	s, current := &n.versions, &n.metadata.Membership
	mayBeFirstRelease := func(m Member) bool {
		supported, hasAnswered := s.supported[m.Address]
		return supported < clusterversion.Release020 && (hasAnswered || !s.hasRunRelease020)
	}
	if current.Version == clusterversion.Release010 && (s.hasRunRelease020 || s.hasSeenRelease020) && !slices.ContainsFunc(current.Members, mayBeFirstRelease) {
		return clusterversion.Release020
	}
	return current.Version
}

func validateVersion(version clusterversion.Version) error {
	if version < clusterversion.Release010 || version > clusterversion.Latest {
		return fmt.Errorf("the group has cluster version %d, and this binary supports 1 to %d; run a later release", version, clusterversion.Latest)
	}
	return nil
}

// ListVersionWarnings tells the operator of an upgrade that the group has not completed.
func (s Status) ListVersionWarnings() []string {
	if s.ClusterVersion == 0 || s.ClusterVersion == clusterversion.Latest {
		return nil
	}
	return []string{"the upgrade is incomplete until every member of the same Raft group runs the new release"}
}
