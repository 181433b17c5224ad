package core

// SetUnverified marks a state machine whose contents may be wrong. Its replica votes and applies, but answers no read,
// sends no snapshot, begins no leader term, and as the leader hands over. It ends no leader term.
func (n *Node) SetUnverified(isUnverified bool) {
	if n.applier.isUnverified = isUnverified; !isUnverified {
		n.host.RequestTask(TaskApply) // A leader term may be due.
	}
}

// SetFallbackTerm lets the unverified leader of term serve and send snapshots, because no other replica can. Term 0 revokes that.
func (n *Node) SetFallbackTerm(term uint64) {
	if term != n.applier.fallbackTerm {
		n.applier.fallbackTerm = term
		n.host.RequestTask(TaskApply)
	}
}

func (n *Node) isAwaitingVerification() bool {
	return n.applier.isUnverified && n.applier.fallbackTerm != n.state.Term
}

// MustKeepLog reports whether only the log can bring a late peer to the index of a comparison. No client extends the log meanwhile.
func (n *Node) MustKeepLog() bool {
	return n.isAwaitingVerification() && n.leadership.leaderTerm == nil && (n.isLeader() || n.view.LeaderAddress == "")
}
