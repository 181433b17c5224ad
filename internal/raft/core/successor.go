package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// The successor is the voter that should lead next. Each heartbeat names it. In an election it claims the leadership in its
// pre-votes, and a voter with the same log yields. One with a longer log wins, and hands over before it admits a request.
// All this only delays and drops messages, so a wrong or missing successor affects no safety property.
const (
	// successorClaim is the context of the successor's MsgPreVote, and of its vote for a longer log. The library never sees it.
	successorClaim = "successor"
	// maxSuccessorRefusals pre-votes of another candidate go unanswered, which delays that one by less than successorTimeout.
	maxSuccessorRefusals = 2
	// successorTimeout ends the handover to a successor with a shorter log.
	successorTimeout = 100 * time.Millisecond
)

// SetSuccessor names the successor, or none if no member has address. On a follower, the next heartbeat replaces it.
func (n *Node) SetSuccessor(address string) {
	if n.successorID = 0; n.metadata.Membership.Version.Supports(clusterversion.Successors) {
		if member := n.metadata.Membership.findAddress(address); member != nil && member.ID != n.softState.Lead {
			n.successorID = member.ID
		}
	}
}

// learnSuccessor takes it from a heartbeat, which the library then sees without it.
func (n *Node) learnSuccessor(heartbeat *raftpb.Message) {
	if heartbeat.GetTerm() >= n.state.Term {
		n.successorID = heartbeat.GetLogTerm()
	}
	heartbeat.LogTerm = nil
}

func (n *Node) claimsLeadership() bool {
	return n.successorID == n.metadata.MemberID && n.canServeAtOnce()
}

func (n *Node) canServeAtOnce() bool {
	return n.canLead() && n.isPreferredCandidate() && !n.isStopping && !n.isDiskFull
}

func detachClaim(message *raftpb.Message) (hasClaim bool) {
	hasClaim, message.Context = string(message.GetContext()) == successorClaim, nil
	return hasClaim
}

// handOverToClaimant follows an election that this replica has won against the successor.
func (n *Node) handOverToClaimant() {
	claimantID := n.election.claimantID
	if n.beginTransferAmong(map[uint64]uint64{claimantID: 1}, CauseSuccessor, func(*Link, uint64) bool { return true }) {
		n.host.StartTimer(TimerHandover, successorTimeout)
	}
}

func (n *Node) handleHandoverTimer() {
	if l := &n.leadership; l.transferee != 0 && l.transferCause == CauseSuccessor {
		n.abandonTransfer()
	}
}
