package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// learnerRound is the time that a learner needs to store and apply what was committed at the start of the round.
// The rounds become shorter while it catches up.
type learnerRound struct {
	endIndex                    uint64
	elapsedTicks, previousTicks int
	// hasStoppedConverging is set if the last round was no shorter than its predecessor, so waiting will not reduce the lag.
	hasStoppedConverging bool
}

// tickLearnerRounds keeps a round for each learner that answers and receives the log.
func (n *Node) tickLearnerRounds() {
	rounds, membership := n.leadership.learnerRounds, &n.metadata.Membership
	if membership.isSettled() {
		clear(rounds)
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		round, isRunning := rounds[id]
		switch {
		case membership.isVoter(id) || !n.isMemberActive(id) || progress.State != tracker.StateReplicate:
			delete(rounds, id)
			return
		case !isRunning:
			round.endIndex = n.state.Commit
		case min(progress.Match, n.findLink(id).condition.appliedIndex) >= round.endIndex:
			round = learnerRound{
				endIndex: n.state.Commit, previousTicks: round.elapsedTicks,
				hasStoppedConverging: round.previousTicks > maxVoterLagTicks && round.elapsedTicks >= round.previousTicks,
			}
		}
		round.elapsedTicks++
		rounds[id] = round
	})
}
