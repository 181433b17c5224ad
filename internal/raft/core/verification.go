package core

// SetUnverified marks a state machine whose contents may be wrong. Its replica votes and applies, but answers no read,
// sends no snapshot, begins no leader term, and as the leader hands over. It ends no leader term.
func (n *Node) SetUnverified(isUnverified bool) {
	if n.applier.isUnverified = isUnverified; !isUnverified {
		n.host.RequestTask(TaskApply) // A leader term may be due.
	}
}

// MustKeepLog reports whether only the log can bring a late peer to the index of a comparison. The log does not grow meanwhile.
func (n *Node) MustKeepLog() bool {
	return n.applier.isUnverified && (n.isLeader() || n.view.LeaderAddress == "")
}
