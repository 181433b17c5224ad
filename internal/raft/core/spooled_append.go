package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A spooled append carries committed entries that follow a snapshot in transfer. The recipient steps it after the
// installation, so to Raft it is an append of the leader that the network has delayed.

// MakeSpooledAppend returns the append of the committed entries after previousIndex, which the host loads. With a maxBytes
// of 0 it is empty, and only repeats an acknowledgement that may have been lost.
func (n *Node) MakeSpooledAppend(recipientID, previousIndex, maxBytes uint64) (*raftpb.Message, error) {
	if !n.isLeader() {
		return nil, ErrNotLeader
	}
	previousTerm, err := n.log.Term(previousIndex)
	if err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	if maxBytes > 0 && previousIndex < n.applier.appliedIndex {
		entries, err = n.log.Entries(previousIndex+1, n.applier.appliedIndex+1, maxBytes)
	}
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(n.metadata.MemberID), To: &recipientID, Term: new(n.state.Term),
		Index: &previousIndex, LogTerm: &previousTerm, Entries: entries, Commit: new(previousIndex + uint64(len(entries))),
	}, err
}

// PollSpooledAppend steps message once the snapshot is installed and minAppliedIndex has applied, and reports whether
// its entries are committed here.
func (n *Node) PollSpooledAppend(message *raftpb.Message, minAppliedIndex uint64) (isDone bool, err error) {
	switch {
	case message.GetType() != raftpb.MsgApp || message.GetTo() != n.metadata.MemberID || message.GetTerm() < n.state.Term:
		return false, fmt.Errorf("the message for member %d in term %d is no current append", message.GetTo(), message.GetTerm())
	case n.raft == nil || n.isClosed || n.recovery.isRestoring || n.applier.isLogOnly:
		return false, nil
	case len(message.GetEntries()) > 0 && n.state.Commit >= message.GetCommit():
		return true, nil
	}
	// Only a connection proves that the sender is neither fenced nor a former copy.
	isFromLeader := message.GetTerm() == n.state.Term && message.GetFrom() == n.softState.Lead && n.findAccepted(message.GetFrom()) != nil
	if !isFromLeader || max(n.state.Commit, n.applier.appliedIndex) < message.GetIndex() || n.applier.appliedIndex < minAppliedIndex {
		return false, nil
	}
	n.receiveMessage(message)
	return len(message.GetEntries()) == 0, nil
}

// PollAcknowledgement reports whether member id has stored the entry at index, or has been removed.
func (n *Node) PollAcknowledgement(id, index uint64) (isDone bool, err error) {
	if !n.isLeader() {
		return false, ErrNotLeader
	}
	return n.metadata.Membership.findMember(id) == nil || n.getMatchIndex(id) >= index, nil
}

// GetMatchIndex returns the last entry that member id has stored, or 0 unless this node leads.
func (n *Node) GetMatchIndex(id uint64) uint64 { return n.getMatchIndex(id) }

// IsReplicatingTo reports whether this leader sends member id the entries of its log, so that a spool would send them twice.
func (n *Node) IsReplicatingTo(id uint64) bool {
	return n.isLeader() && n.raft.Status().Progress[id].State == tracker.StateReplicate
}
