package core

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// SnapshotDescriptor says where a snapshot continues the log.
type SnapshotDescriptor struct {
	Position   raftlog.Position `json:"position"`
	Membership Membership       `json:"membership"`
}

// DescribeSnapshot describes the state machine. No ApplyBatch may be in progress.
func (n *Node) DescribeSnapshot() (SnapshotDescriptor, error) {
	if n.isAwaitingVerification() {
		return SnapshotDescriptor{}, errors.New("the state machine is unverified")
	}
	term, err := n.log.Term(n.applier.appliedIndex)
	return SnapshotDescriptor{raftlog.Position{Term: term, Index: n.applier.appliedIndex}, n.metadata.Membership}, err
}

// HasQuorumWithout reports whether the leader and its active followers commit without excludedID.
func (n *Node) HasQuorumWithout(excludedID uint64) bool {
	return n.isLeader() && n.metadata.Membership.hasQuorum(func(id uint64) bool { return id != excludedID && n.isSelfOrActive(id) })
}

// CountActiveVotersWithout counts the leader and its active voters, except excludedID.
func (n *Node) CountActiveVotersWithout(excludedID uint64) (count int) {
	for _, voter := range n.metadata.Membership.listVoters() {
		if voter.ID != excludedID && n.isSelfOrActive(voter.ID) {
			count++
		}
	}
	return count
}

// sendSnapshot sends at most one snapshot at a time to recipient.
func (n *Node) sendSnapshot(recipient Member) {
	if l := &n.leadership; !slices.Contains(l.snapshotRecipientIDs, recipient.ID) {
		l.snapshotRecipientIDs = append(l.snapshotRecipientIDs, recipient.ID)
		n.host.SendSnapshot(recipient)
	}
}

// ReportSnapshot ends a Host.SendSnapshot of the current leadership.
func (n *Node) ReportSnapshot(recipientID uint64, isInstalled bool) {
	n.leadership.snapshotRecipientIDs = slices.DeleteFunc(n.leadership.snapshotRecipientIDs, func(id uint64) bool { return id == recipientID })
	status := raft.SnapshotFailure
	if isInstalled {
		status = raft.SnapshotFinish
	}
	n.raft.ReportSnapshot(recipientID, status)
}

// BeginRestore accepts a snapshot, when no ApplyBatch or transition is in progress. The host saves the
// returned metadata, restores the state machine, runs MakeSnapshotTransition if that succeeded, and calls
// EndRestore. The metadata is nil if the state machine is already that far.
//
// A snapshot holds only committed state, so it is valid in any term, and the node keeps voting meanwhile.
func (n *Node) BeginRestore(recipientID uint64, descriptor SnapshotDescriptor) (encodedMetadata []byte, err error) {
	if err := descriptor.Membership.validate(); err != nil {
		return nil, err
	}
	if recipientID != n.metadata.MemberID || n.raft == nil || n.isLeader() || n.recovery.isStale {
		return nil, fmt.Errorf("this replica does not accept a snapshot for member %d", recipientID)
	}
	switch base, _ := n.log.GetBounds(); {
	case n.applier.isLogOnly && descriptor.Position.Index < base.Index:
		return nil, fmt.Errorf("the snapshot at index %d precedes the log, whose base index is %d", descriptor.Position.Index, base.Index)
	case !n.applier.isLogOnly && descriptor.Position.Index <= n.applier.appliedIndex:
		return nil, nil
	}
	return n.beginRestore(descriptor), nil
}

func (n *Node) beginRestore(descriptor SnapshotDescriptor) (encodedMetadata []byte) {
	n.recovery.isRestoring, n.metadata.PendingSnapshot = true, &descriptor
	return n.metadata.encode()
}

// EndRestore ends what BeginRestore began.
func (n *Node) EndRestore() { n.recovery.isRestoring = false }

// MayTruncateLog is false while a transition or a restore may replace the log.
func (n *Node) MayTruncateLog() bool { return n.raft != nil && !n.recovery.isRestoring }

// MakeSnapshotTransition returns the transition that makes the log continue the restored state machine.
func MakeSnapshotTransition() *Transition {
	return &Transition{write: func(d *disk) error {
		if err := d.finishSnapshot(); err != nil {
			return err
		}
		return d.startWithVoteFloor(d.voteFloor)
	}}
}

func (d *disk) finishSnapshot() error {
	updated, descriptor := d.metadata, d.metadata.PendingSnapshot
	updated.PendingSnapshot, d.isLogOnly = nil, false
	if descriptor.Membership.Index > updated.Membership.Index {
		updated.Membership = descriptor.Membership
	}
	if d.log.Contains(descriptor.Position) {
		// The entries after it may have been acknowledged.
		d.appliedIndex = descriptor.Position.Index
		return d.saveMetadata(updated)
	}
	state := d.log.GetState()
	if state.Term < descriptor.Position.Term {
		state = raftlog.State{Term: descriptor.Position.Term}
	}
	state.Commit = descriptor.Position.Index
	return d.resetLog(descriptor.Position, state, updated)
}
