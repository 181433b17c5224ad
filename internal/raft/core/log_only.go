package core

import "go.etcd.io/raft/v3/tracker"

// A replica is log-only if its log is intact and its state machine is lost. The group may need its vote
// and its entries, so it keeps both. It acknowledges, votes and follows the membership, but applies no
// entry to the state machine and begins no leader term. The leader sends it a snapshot.
//
// If only its log can win an election, it leads until a voter with a state machine has that log.

// IsLogOnly reports whether the state machine waits for a snapshot.
func (n *Node) IsLogOnly() bool { return n.applier.isLogOnly }

// lacksData reports whether another replica would serve better as the leader.
func (a *applierState) lacksData() bool { return a.isLogOnly || a.isIncomplete }

// transferIfLackingData reports whether it has begun a transfer to a voter that can read all its data.
func (n *Node) transferIfLackingData() bool {
	return n.applier.lacksData() &&
		n.beginTransfer(CauseMissingData, func(l *Link, _ uint64) bool { return l.condition.appliedIndex > 0 })
}

// repairLogOnlyMembers sends the snapshots that the library does not ask for, because the logs match.
func (n *Node) repairLogOnlyMembers() {
	for _, l := range n.network.links {
		if l.condition.isLogOnly && !n.applier.lacksData() && n.raft.Status().Progress[l.Peer.ID].State == tracker.StateReplicate {
			n.sendSnapshot(l.Peer)
		}
	}
}
