package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// maxVoterLagTicks covers the round trip and the sync of a distant member, without which the others commit.
const maxVoterLagTicks = 5

// reconcileMembership proposes the next membership change, if one is needed and none is pending.
func (n *Node) reconcileMembership() {
	l, current := &n.leadership, &n.metadata.Membership
	// The only replica with a state machine may be a learner, or may need to rejoin.
	mayPropose := l.leaderTerm != nil || (n.applier.isLogOnly || n.isBelowMinVersion()) && n.isLeaderReady()
	if !mayPropose || l.pendingChangeIndex > n.applier.appliedIndex {
		return
	}
	l.pendingChangeIndex = 0
	l.requests.dropSatisfied(current)
	if n.isBelowMinVersion() || current.GroupID != 0 && current.isSettled() && l.requests.isEmpty() {
		n.raiseVersionIfDue()
		return
	}
	matchIndexes := n.listCaughtUpMembers(maxVoterLagTicks)
	health := memberHealth{
		isActive: func(id uint64) bool {
			return id == n.metadata.MemberID || n.isMemberActive(id) && !n.findLink(id).isUnverified
		},
		isCaughtUp:           func(id uint64) bool { return id == n.metadata.MemberID || matchIndexes[id] != 0 },
		hasStoppedConverging: func(id uint64) bool { return l.learnerRounds[id].hasStoppedConverging },
		isLeaderLogOnly:      n.applier.isLogOnly,
	}
	l.requests.dropContradicted(current, health)
	change, isNeeded := planMembershipChange(*current, l.requests, health, n.metadata.MemberID, n.config.Random.Uint64()|1)
	switch {
	case !isNeeded:
	case change.memberID == n.metadata.MemberID:
		n.transferToBest(CauseRemoval, func(*Link, uint64) bool { return true })
	default:
		n.proposeMembership(change)
	}
}

func (n *Node) proposeMembership(change membershipChange) {
	if l := &n.leadership; n.raft.ProposeConfChange(change.encode(&n.metadata.Membership)) == nil {
		l.pendingChangeIndex = n.advanceLastPosition().Index
		l.lastChangeIndex = l.pendingChangeIndex
	}
}

// isWithheldFromLearner keeps a learner from storing its promotion without knowing that it is committed.
// After a power loss such a learner could hold the latest log, which sets the vote floor of all voters,
// and be unable to campaign.
func (n *Node) isWithheldFromLearner(request *raftpb.Message) bool {
	return request.GetCommit() < n.leadership.lastChangeIndex && !n.metadata.Membership.isVoter(request.GetTo())
}

// MembersRequest asks to make Addresses the voters of the group.
type MembersRequest struct {
	Addresses []string

	isRequested bool
}

// PollMembers advances request until its addresses are the voters. The list is replicated, so the
// next leader continues if this one returns ErrNotLeader or is not listed.
func (n *Node) PollMembers(request *MembersRequest) (isDone bool, err error) {
	if err := ValidateAddresses(request.Addresses); err != nil {
		return false, err
	}
	addresses, current := sortAddresses(request.Addresses), &n.metadata.Membership
	isListed := slices.Equal(current.Addresses, addresses)
	switch {
	case !n.isLeader():
		return false, ErrNotLeader
	case !request.isRequested:
		n.leadership.requests.addresses, request.isRequested = addresses, true
		n.reconcileMembership()
	case !isListed && !slices.Equal(n.leadership.requests.addresses, addresses):
		return false, fmt.Errorf("the change of the members to %v was superseded", addresses)
	}
	return isListed && current.isSettled() && n.leadership.pendingChangeIndex == 0, nil
}

// PollMembershipApplied reports whether a quorum has applied the leader's membership. Until then a removed member
// must keep its data: if the leader's disk is lost, the others need its vote or its evidence of the commit.
func (n *Node) PollMembershipApplied() (isDone bool, err error) {
	if !n.isLeader() {
		return false, ErrNotLeader
	}
	current := &n.metadata.Membership
	return current.hasQuorum(func(id uint64) bool {
		return id == n.metadata.MemberID || n.findLink(id).condition.appliedIndex >= current.Index
	}), nil
}

// JoinRequest asks the leader to admit a replica as a learner, in place of the member at its address.
type JoinRequest struct {
	MemberID uint64 `json:"member_id"`
	Address  string `json:"address"`
	// SupportedVersion is zero for the releases before 0.3.0.
	SupportedVersion clusterversion.Version `json:"supported_version"`
	// Incarnation is that of the sender's Report.
	Incarnation uint64 `json:"incarnation,omitempty"`

	isRequested bool
}

// PollJoin advances request until the returned membership includes its member ID.
func (n *Node) PollJoin(request *JoinRequest) (admitted Membership, isDone bool, err error) {
	admitted = n.metadata.Membership
	switch {
	case request.MemberID == 0 || raft.IsLocalMsgTarget(request.MemberID):
		err = fmt.Errorf("invalid member ID %d", request.MemberID)
	case !n.isLeader():
		err = ErrNotLeader
	case !slices.Contains(admitted.Addresses, request.Address) || request.Address == n.config.Address:
		err = fmt.Errorf("%s may not join; the replicas of the group are %v", request.Address, admitted.Addresses)
	case request.SupportedVersion < admitted.Version:
		err = fmt.Errorf("%s may not join, because its binary does not support cluster version %d; upgrade it", request.Address, admitted.Version)
	case admitted.findMember(request.MemberID) != nil:
		isDone = true
	case !request.isRequested:
		n.leadership.requests.joins[request.Address], request.isRequested = request.MemberID, true
		for _, l := range n.network.links {
			l.isUnverified = true
		}
		n.reconcileMembership()
	}
	return admitted, isDone, err
}
