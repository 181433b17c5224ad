package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// A follower campaigns after electionTimeoutTicks without a byte from the leader, and grants a
	// pre-vote after preVoteTimeoutTicks.
	electionTimeoutTicks = 6
	preVoteTimeoutTicks  = 4
	// A leader steps down after one to two such periods without a quorum.
	quorumCheckTicks = 7

	// campaignStagger separates the first campaigns of the followers, which avoids split votes.
	campaignStagger    = 10 * time.Millisecond
	minPreVoteInterval = 15 * time.Millisecond
	maxPreVoteInterval = 240 * time.Millisecond
	// yieldDuration is how long a replica that granted a pre-vote leaves the election to that peer.
	yieldDuration = 50 * time.Millisecond
	// voteTimeout covers the fdatasync of a vote. It doubles with each term that has no leader.
	voteTimeout = 200 * time.Millisecond
	// restartDelay lets an existing leader reconnect first; bootstrapDelay lets the first peer win.
	restartDelay   = 150 * time.Millisecond
	bootstrapDelay = 2 * time.Second

	// For its first preferenceAttempts a campaign defers to a better candidate: one with a lower
	// member ID, or without a backlog of maxApplyBacklog entries.
	preferenceAttempts = 4
	maxApplyBacklog    = 4096
)

// electionState replaces the library's randomized election timeout: only leaders tick the node.
type electionState struct {
	silentTicks     int
	leaderlessTicks int
	// timer starts the next campaign. It is set whenever the node has no leader.
	timer        *time.Timer
	attemptCount int
	// failedTermCount counts the votes and terms since the last leader.
	failedTermCount int
	// isAwaitingVotes keeps a new campaign from aborting a running election.
	isAwaitingVotes bool
	hasYielded      bool
}

// suspectLeader makes a follower grant pre-votes, and campaign in its turn. If the leader is in
// fact alive, the other followers ignore that campaign.
func (r *Replica) suspectLeader(reason string) {
	if r.node == nil || r.isLeader() || r.softState.Lead == raft.None {
		return
	}
	r.logger.Info("suspecting the leader", "leader", r.findMemberAddress(r.softState.Lead), "reason", reason)
	_ = r.node.ForgetLeader() // It cannot fail.
	r.scheduleCampaign(time.Duration(r.getCampaignRank(r.softState.Lead)) * campaignStagger)
}

// getCampaignRank counts the voters other than excludedID that campaign before this one.
func (r *Replica) getCampaignRank(excludedID uint64) (rank int) {
	for _, m := range r.metadata.Membership.Members {
		if m.IsVoter && m.ID != excludedID && m.ID < r.metadata.MemberID {
			rank++
		}
	}
	return rank
}

func (r *Replica) scheduleFirstCampaign() {
	delay := restartDelay
	if len(r.metadata.Membership.listVoters()) == 1 {
		delay = 0
	} else if r.isAtGenesis() {
		delay = bootstrapDelay
	}
	r.election = electionState{}
	r.scheduleCampaign(delay + time.Duration(r.getCampaignRank(0))*yieldDuration)
}

// updateElection follows a change of the leader, the role, the term or the vote.
func (r *Replica) updateElection(hasVotedOrNewTerm bool) {
	switch e := &r.election; {
	case r.softState.Lead != raft.None:
		r.cancelCampaign()
		*e = electionState{}
	case hasVotedOrNewTerm:
		timeout := voteTimeout << min(e.failedTermCount, 4)
		r.scheduleCampaign(timeout + rand.N(timeout))
		e.failedTermCount++
		e.isAwaitingVotes = true
	case e.timer == nil:
		r.scheduleCampaign(campaignStagger)
	}
}

func (r *Replica) cancelCampaign() {
	if r.election.timer != nil {
		r.election.timer.Stop()
		r.election.timer = nil
	}
}

func (r *Replica) scheduleCampaign(delay time.Duration) {
	r.cancelCampaign()
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		r.mutex.Lock()
		defer r.processAndUnlock()
		if r.election.timer != timer {
			return
		}
		r.election.timer = nil
		if r.softState.Lead == raft.None {
			r.beginCampaign()
		}
	})
	r.election.timer = timer
}

// beginCampaign retries quickly, because a peer that has not yet noticed the loss of the leader
// ignores a pre-vote.
func (r *Replica) beginCampaign() {
	e := &r.election
	interval := min(minPreVoteInterval<<min(e.attemptCount, 8), maxPreVoteInterval)
	r.scheduleCampaign(interval + rand.N(interval/2))
	e.attemptCount++
	e.isAwaitingVotes, e.hasYielded = false, false
	hasBacklog := r.state.Commit-r.appliedIndex > maxApplyBacklog
	if r.canLead() && (!hasBacklog || e.attemptCount > preferenceAttempts) {
		_ = r.node.Campaign() // It cannot fail.
	}
}

func (r *Replica) canLead() bool {
	return r.metadata.Membership.isVoter(r.metadata.MemberID) && !r.last.IsBefore(r.recovery.voteFloor) &&
		!r.recovery.isStale && !r.recovery.isRestoring && r.appender.writeTicks < stalledWriteTicks && r.fencing.isFirstCheckDone()
}

// admitElectionMessage reports whether the node may see a message of an election.
func (r *Replica) admitElectionMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		return r.canLead()
	case raftpb.MsgPreVoteResp:
		return !r.election.hasYielded || message.GetReject()
	}
	candidate := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if candidate.IsBefore(r.recovery.voteFloor) {
		return false
	}
	if message.GetType() == raftpb.MsgVote {
		return true
	}
	return r.admitPreVote(message.GetFrom(), candidate)
}

func (r *Replica) admitPreVote(senderID uint64, candidate raftlog.Position) bool {
	e := &r.election
	switch {
	case r.softState.Lead == senderID:
		r.suspectLeader("it has stepped down")
	case r.softState.Lead != raft.None && e.silentTicks >= preVoteTimeoutTicks:
		r.suspectLeader("it has been silent")
	case r.softState.Lead != raft.None || e.isAwaitingVotes:
		return true
	}
	isCampaigning := r.softState.RaftState == raft.StatePreCandidate && !e.hasYielded
	switch {
	case candidate.IsBefore(r.last):
		if !isCampaigning {
			r.scheduleCampaign(0)
		}
	case candidate == r.last && isCampaigning && r.metadata.MemberID < senderID && e.attemptCount <= preferenceAttempts:
		return false
	case !e.hasYielded && !r.isAtGenesis():
		e.hasYielded = true
		r.scheduleCampaign(yieldDuration + rand.N(yieldDuration))
	}
	return true
}
