package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Any replica may be the leader when a member returns. So each heartbeat carries Node.retainedIndex, the followers keep
// their logs from there on too, and a new leader continues from it. Release 0.6.0 sends 0, which retains nothing.

// FindRetainedIndex returns the index after which the log is still needed. mayRetain reports whether
// the entries after index may be kept for a member, which is catching up or else down.
func (n *Node) FindRetainedIndex(mayRetain func(index uint64, isCatchingUp bool) bool) uint64 {
	if n.raft == nil {
		return 0
	}
	retainedIndex := n.applier.appliedIndex
	base, _ := n.log.GetBounds()
	retain := func(index uint64, isCatchingUp bool) {
		if index >= base.Index && mayRetain(index, isCatchingUp) {
			retainedIndex = min(retainedIndex, index)
		}
	}
	if !n.isLeader() {
		if n.retainedIndex != 0 {
			retain(n.retainedIndex, false)
		}
		return retainedIndex
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		index, isCatchingUp := progress.Next-1, n.isMemberActive(id) || progress.State == tracker.StateSnapshot
		if progress.State == tracker.StateReplicate {
			index = progress.Match
		}
		// This leader does not know yet how much of the log such a member has.
		if retain(index, isCatchingUp); progress.Match == 0 && n.findLink(id) != nil && n.findLink(id).inheritedIndex != 0 {
			retain(n.findLink(id).inheritedIndex, isCatchingUp)
		}
	})
	n.retainedIndex = retainedIndex
	return retainedIndex
}

// RecordSnapshotStart reports that a member has accepted this leader's snapshot, and so needs no earlier entries.
func (n *Node) RecordSnapshotStart(recipientID uint64) {
	if l := n.findLink(recipientID); l != nil {
		l.inheritedIndex = 0
	}
}

func (n *Node) attachRetainedIndex(heartbeat *raftpb.Message) { heartbeat.Index = new(n.retainedIndex) }

func (n *Node) detachRetainedIndex(heartbeat *raftpb.Message) {
	if heartbeat.GetTerm() >= n.state.Term {
		n.retainedIndex = heartbeat.GetIndex()
	}
	heartbeat.Index = nil
}
