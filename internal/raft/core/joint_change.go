package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The group does not know its machines and zones, only that each value of Addresses is a safe placement. A mix of two
// values may give one zone a quorum, or need one zone for it. So each set of voters stays within Membership.SourceAddresses
// or within Addresses, and one joint change leads from the former to the latter.

func (m *Membership) isJoint() bool { return len(m.OutgoingIDs) > 0 }

func (m *Membership) validateJointChange() error {
	changedIDs := slices.Sorted(slices.Values(slices.Concat(m.IncomingIDs, m.OutgoingIDs)))
	if m.isJoint() != (len(m.IncomingIDs) > 0) || slices.ContainsFunc(changedIDs, func(id uint64) bool { return !m.isVoter(id) }) ||
		len(slices.Compact(changedIDs)) != len(m.IncomingIDs)+len(m.OutgoingIDs) {
		return fmt.Errorf("the membership at index %d has the invalid joint change from members %v to %v", m.Index, m.OutgoingIDs, m.IncomingIDs)
	}
	return nil
}

// listVoterSets returns the IDs of the voters, or during a joint change those after and those before it.
func (m *Membership) listVoterSets() [][]uint64 {
	listIDsWithout := func(excludedIDs []uint64) (ids []uint64) {
		for _, voter := range m.listVoters() {
			if !slices.Contains(excludedIDs, voter.ID) {
				ids = append(ids, voter.ID)
			}
		}
		return ids
	}
	if !m.isJoint() {
		return [][]uint64{listIDsWithout(nil)}
	}
	return [][]uint64{listIDsWithout(m.OutgoingIDs), listIDsWithout(m.IncomingIDs)}
}

func (m *Membership) isRetiring(member Member) bool {
	return member.IsVoter && !slices.Contains(m.Addresses, member.Address)
}

func (m *Membership) hasRetiringVoter() bool { return m.findMemberBy(m.isRetiring) != nil }

func (m *Membership) hasActiveRetiringVoter(health memberHealth) bool {
	return m.findMemberBy(func(member Member) bool { return m.isRetiring(member) && health.isActive(member.ID) }) != nil
}

// mayPromoteAlone reports whether member is a listed learner that can get its vote without a joint change.
func (m *Membership) mayPromoteAlone(member Member) bool {
	return !member.IsVoter && slices.Contains(m.Addresses, member.Address) &&
		(!m.hasRetiringVoter() || slices.Contains(m.SourceAddresses, member.Address) || m.isRegainingVoters())
}

// isRegainingVoters reports whether a move started from the survivor of a forced recovery, which has no safe placement
// to preserve, and the group still has fewer voters than Addresses.
func (m *Membership) isRegainingVoters() bool {
	return m.Generation > 0 && len(m.SourceAddresses) == 0 && len(m.listVoters()) < len(m.Addresses)
}

// planJointEntry replaces all retiring voters, once every listed replica votes or is ready to.
func planJointEntry(current Membership, health memberHealth) (membershipChange, bool) {
	if !current.hasRetiringVoter() || current.hasAllVoters() {
		return membershipChange{}, false
	}
	next := current
	next.Members = slices.Clone(current.Members)
	acceptsLag := !current.hasActiveRetiringVoter(health)
	for i, m := range current.Members {
		switch {
		case current.isRetiring(m):
			next.OutgoingIDs = append(next.OutgoingIDs, m.ID)
		case m.IsVoter || !slices.Contains(current.Addresses, m.Address):
		case health.isCaughtUp(m.ID) || acceptsLag && health.hasStoppedConverging(m.ID):
			next.Members[i].IsVoter, next.IncomingIDs = true, append(next.IncomingIDs, m.ID)
		}
	}
	return membershipChange{next: next}, next.hasAllVoters() && next.hasMajorityWithout(next.OutgoingIDs, health.isCaughtUp)
}

// planJointExit removes the outgoing voters. No other change is possible before that, and it only makes a quorum easier to reach.
func planJointExit(current Membership, requests membershipRequests, health memberHealth, leaderID uint64) (membershipChange, bool) {
	if slices.Contains(current.OutgoingIDs, leaderID) {
		return membershipChange{memberID: leaderID}, true
	}
	next := current
	next.Members = slices.DeleteFunc(slices.Clone(current.Members), func(m Member) bool { return slices.Contains(current.OutgoingIDs, m.ID) })
	next.SourceAddresses, next.IncomingIDs, next.OutgoingIDs = nil, nil, nil
	// The only state machine may be that of an outgoing voter, or that of a replica that waits to rejoin.
	return membershipChange{next: next}, !health.isLeaderLogOnly || len(requests.joins) > 0
}

// encodeJointChange returns the entry into the joint change of next, or else the exit from the current one.
// The exit is explicit, because the library's automatic one would not hold the membership.
func encodeJointChange(next Membership) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: encodeJSON(next)}
	if next.isJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	for _, id := range next.IncomingIDs {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
	for _, id := range next.OutgoingIDs {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	}
	return change
}
