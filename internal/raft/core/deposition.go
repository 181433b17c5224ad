package core

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/slotkv/slotkv/internal/raft/degradation"
)

// Followers that are a quorum and all complain of a congested leader elect one of themselves, because its own transfer would wait in
// its queue. They only ignore its messages, as if they were lost. A leader with one follower must transfer; see degradation.Socket.

// depositionTimeout is the time for which they ignore it, unless they elect another.
const depositionTimeout = 300 * time.Millisecond

// deposition is an attempt to replace the leader of term.
type deposition struct {
	term   uint64
	endsAt time.Duration
}

// isDeposing reports whether the leader of the present term is being ignored.
func (n *Node) isDeposing() bool {
	d := &n.degradation.deposition
	return d.term == n.state.Term && n.config.ReadUptime() < d.endsAt
}

func (n *Node) ignoresLeader(message *raftpb.Message) bool {
	return message.GetTerm() == n.degradation.deposition.term && n.isDeposing()
}

// trackLeader follows a change of the leader or the term.
func (n *Node) trackLeader() {
	var leader *degradation.Peer
	if l := n.findLink(n.softState.Lead); l != nil {
		leader = &l.measurements
	}
	n.degradation.monitor.SetLeader(leader, n.listVoterMeasurements())
}

// judgeCongestion follows each sample and ping.
func (n *Node) judgeCongestion(now time.Duration) {
	monitor, peers := &n.degradation.monitor, n.listVoterMeasurements()
	if n.isLeader() {
		if monitor.JudgeOwnLink(peers, n.findSoleFollower(), now) {
			n.announceFault()
			if n.leadership.transferee == 0 {
				n.transferIfDegraded()
			}
		}
		return
	}
	if monitor.JudgeLeader(peers, now) {
		n.sendPings(now)
	}
	if !monitor.Complains(now) || n.isDeposing() {
		return
	}
	complainers := slices.DeleteFunc(slices.Clone(n.network.links), func(l *Link) bool { return !l.measurements.Complains(now) })
	hasQuorum := n.metadata.Membership.hasQuorum(func(id uint64) bool {
		return id == n.metadata.MemberID || slices.Contains(complainers, n.findLink(id))
	})
	if hasQuorum && (n.canServeAtOnce() || slices.ContainsFunc(complainers, func(l *Link) bool { return l.measurements.CanLead(now) })) {
		n.host.Log(slog.LevelWarn, "the leader's link is congested; its followers elect another")
		monitor.RecordDeposition(now)
		n.degradation.deposition = deposition{n.state.Term, now + depositionTimeout}
		n.suspectLeader(CauseSlowLink)
	}
}

// findSoleFollower returns nil unless this member leads, and exactly one other voter answers it.
func (n *Node) findSoleFollower() (sole *degradation.Peer) {
	for _, l := range n.network.links {
		if n.isLeader() && n.metadata.Membership.isVoter(l.Peer.ID) && n.isMemberActive(l.Peer.ID) {
			if sole != nil {
				return nil
			}
			sole = &l.measurements
		}
	}
	return sole
}

// estimateQueueing returns what the timeout of a round trip must add on a congested link.
func (n *Node) estimateQueueing() time.Duration {
	return degradation.EstimateQueueing(n.listVoterMeasurements(), n.config.ReadUptime())
}

// sendTimeoutBehindAppends saves a congested leader the round trip of the last acknowledgement.
func (n *Node) sendTimeoutBehindAppends() {
	id := n.leadership.transferee
	if progress := n.raft.Status().Progress[id]; progress.State == tracker.StateReplicate && progress.Match < n.last.Index && progress.Next > n.last.Index {
		n.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &id, Term: new(n.state.Term)})
	}
}
