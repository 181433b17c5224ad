package core

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// The cluster version is Membership.Version. So it is ordered in the log before every entry that relies on it,
// travels with snapshots and joins, and makes an earlier binary refuse each of those.

// versionState holds the result of the last probe while the committed version is not the latest.
type versionState struct {
	// The membership at upgradedIndex may be raised to upgradedVersion.
	upgradedIndex   uint64
	upgradedVersion clusterversion.Version
	// limit is 0 until SetVersionLimit.
	limit clusterversion.Version
}

// HasAppliedAsLeader reports whether the node is in a leader term.
func (n *Node) HasAppliedAsLeader() bool { return n.leadership.leaderTerm != nil }

// SetVersionLimit bounds the version that ObserveVersions or a forced recovery chooses next. Config.MinVersion takes precedence.
func (n *Node) SetVersionLimit(limit clusterversion.Version) { n.versions.limit = limit }

func (n *Node) getVersionLimit() clusterversion.Version {
	return max(cmp.Or(n.versions.limit, clusterversion.Latest), n.config.MinVersion)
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
// latest that they all support. A quorum suffices for Config.MinVersion. The host must stop the replica after an error,
// which leaves its data to the earlier release.
func (n *Node) ObserveVersions(peers map[string]Report) error {
	s, current := &n.versions, &n.metadata.Membership
	answers := map[string]Report{}
	for _, member := range current.Members {
		if peer := peers[member.Address]; peer.MemberID == member.ID {
			answers[member.Address] = peer
			if n.isBelowMinVersion() && peer.SupportedVersion < n.config.MinVersion {
				return fmt.Errorf("peer %s %w", member.Address, clusterversion.ErrOldPeer)
			}
		}
	}
	hasAnswered := func(id uint64) bool {
		return id == n.metadata.MemberID || answers[current.findMember(id).Address].MemberID == id
	}
	s.upgradedIndex, s.upgradedVersion = current.Index, 0
	if current.isSettled() && !slices.ContainsFunc(current.Members, func(m Member) bool { return !hasAnswered(m.ID) }) {
		s.upgradedVersion = min(FindCommonVersion(answers), n.getVersionLimit())
	} else if current.hasQuorum(hasAnswered) {
		s.upgradedVersion = n.config.MinVersion
	}
	n.reconcileMembership()
	return nil
}

// isBelowMinVersion defers every leader term, so that an earlier binary refuses the data before it holds a new record.
func (n *Node) isBelowMinVersion() bool { return n.metadata.Membership.Version < n.config.MinVersion }

func (n *Node) raiseVersionIfDue() {
	if s, next := &n.versions, n.metadata.Membership; s.upgradedIndex == next.Index && s.upgradedVersion > next.Version {
		next.Version = s.upgradedVersion
		n.proposeMembership(membershipChange{raftpb.ConfChangeUpdateNode, 0, next})
	}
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
	return []string{"the upgrade is incomplete until every member of the same Raft group runs the new release, and 'slotkv upgrade release' has ended any hold"}
}
