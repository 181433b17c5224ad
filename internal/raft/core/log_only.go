package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// A replica is log-only if its log is intact and its state machine is lost. The group may need its vote
// and its entries, so it keeps both. It acknowledges, votes and follows the membership, but applies no
// entry to the state machine and begins no leader term. The leader sends it a snapshot.
//
// If only its log can win an election, it leads until a voter with a state machine has that log.

// IsLogOnly reports whether the state machine waits for a snapshot.
func (n *Node) IsLogOnly() bool { return n.applier.isLogOnly }

// lacksData reports whether another replica would serve better as the leader.
func (a *applierState) lacksData() bool { return !a.canRead() || a.isUnverified }

func (a *applierState) canRead() bool { return !a.isLogOnly && !a.isIncomplete }

// transferIfLackingData reports whether it has begun a transfer to a voter that can read all its data, or else has a state machine.
func (n *Node) transferIfLackingData() bool {
	return n.applier.lacksData() &&
		(n.beginTransfer(CauseMissingData, func(l *Link, _ uint64) bool { return l.condition.appliedIndex > 0 }) || n.transferToUnverifiedVoter())
}

// transferToUnverifiedVoter lets a log-only leader hand over to a voter that has the whole log, but reports no applied index.
func (n *Node) transferToUnverifiedVoter() bool {
	if !n.applier.isLogOnly {
		return false
	}
	matchIndexes := map[uint64]uint64{}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if n.isMemberActive(id) && progress.Match == n.last.Index {
			matchIndexes[id] = progress.Match
		}
	})
	return n.beginTransferAmong(matchIndexes, CauseMissingData, func(l *Link, _ uint64) bool {
		return l.conditionTerm == n.state.Term && l.condition.appliedIndex == 0
	})
}

// repairLogOnlyMembers sends the snapshots that the library does not ask for, because the logs match.
func (n *Node) repairLogOnlyMembers() {
	for _, l := range n.network.links {
		if l.condition.isLogOnly && n.applier.canRead() && n.raft.Status().Progress[l.Peer.ID].State == tracker.StateReplicate {
			n.sendSnapshot(l.Peer)
		}
	}
}

// GetSalvageBounds returns the committed indexes from which the log continues. It fails unless the node is log-only.
func (n *Node) GetSalvageBounds() (minIndex, maxIndex uint64, err error) {
	base, _ := n.log.GetBounds()
	if !n.applier.isLogOnly || n.raft == nil || n.recovery.isStale || base.Index == 0 {
		return 0, 0, errors.New("the replica is not log-only with an intact log")
	}
	return base.Index, n.applier.appliedIndex, nil
}

// BeginSalvage is BeginRestore for a state at index that the host has salvaged, because no replica can send a snapshot.
func (n *Node) BeginSalvage(index uint64) (encodedMetadata []byte, err error) {
	minIndex, maxIndex, err := n.GetSalvageBounds()
	if err != nil {
		return nil, err
	}
	term, err := n.log.Term(index)
	if err != nil || index > maxIndex {
		return nil, fmt.Errorf("the salvaged state has index %d, expected %d to %d", index, minIndex, maxIndex)
	}
	return n.beginRestore(SnapshotDescriptor{raftlog.Position{Term: term, Index: index}, n.metadata.Membership}), nil
}
