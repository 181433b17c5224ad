package core

import (
	"log/slog"
	"slices"
)

// The replicas that a forced recovery left out may still form a quorum of their own generation. That
// generation always lacks a member, the survivor, so a complete group need not check for a newer one.
const (
	// The leader of a recovered group repeats its record, for registries that were down or are new.
	republishTicks = 50
	// A node that wins an election after outOfContactTicks without a leader checks before it serves.
	outOfContactTicks = 20
)

type fencingState struct {
	// isFirstCheckPending keeps a restarted node from voting, acknowledging and campaigning.
	isFirstCheckPending bool
	// isRestarted is true until a node with a stored member ID has seen a leader.
	isRestarted      bool
	unpublishedTicks int
}

// GenerationRecord is evidence of a forced recovery, unless Generation is zero.
type GenerationRecord struct {
	Group      string `json:"group"`
	Generation uint64 `json:"generation"`
	// RecoveredGroupID is Membership.RecoveredGroupID.
	RecoveredGroupID uint64 `json:"recovered_group_id"`
}

// supersedes reports whether a replica with the membership m belongs to an earlier generation.
func (g GenerationRecord) supersedes(m Membership) bool {
	return g.Generation > m.Generation && !isOtherGroup(Membership{GroupID: g.RecoveredGroupID}, m)
}

// GetNewestGeneration returns the newest generation that the reporting replica knows, without Group.
func (p *Report) GetNewestGeneration() GenerationRecord {
	if p.SupersededBy != 0 {
		return GenerationRecord{Generation: p.SupersededBy, RecoveredGroupID: p.Membership.GroupID}
	}
	return GenerationRecord{Generation: p.Membership.Generation, RecoveredGroupID: p.Membership.RecoveredGroupID}
}

// NeedsFirstCheck reports whether the host must run TaskGenerationCheck and then FinishFirstCheck.
func (n *Node) NeedsFirstCheck() bool { return n.fencing.isFirstCheckPending }

// FinishFirstCheck lets a restarted node take part in Raft.
func (n *Node) FinishFirstCheck() { n.fencing.isFirstCheckPending = false }

// tickFencing requests a check while the group is incomplete.
func (n *Node) tickFencing() {
	if n.isLeader() && n.metadata.Membership.Generation > 0 {
		n.fencing.unpublishedTicks++
	}
	isIncomplete := n.election.leaderlessTicks >= probeAfterTicks
	if n.isLeader() {
		isIncomplete = !n.metadata.Membership.hasAllVoters() ||
			slices.ContainsFunc(n.network.links, func(l *Link) bool { return !n.isMemberActive(l.Peer.ID) })
	}
	if isIncomplete || n.fencing.unpublishedTicks >= republishTicks {
		n.fencing.unpublishedTicks = 0
		n.host.RequestTask(TaskGenerationCheck)
	}
}

// checkGenerationBeforeLeaderTerm defers the leader term of a new leader that may have missed a forced
// recovery. Its earlier checks may precede the end of a partition.
func (n *Node) checkGenerationBeforeLeaderTerm() {
	if n.fencing.isRestarted || n.election.leaderlessTicks >= outOfContactTicks {
		n.leadership.isCheckingGeneration = true
		n.host.CheckGeneration()
	}
}

// FinishLeaderCheck ends a Host.CheckGeneration of the current leadership.
func (n *Node) FinishLeaderCheck() {
	n.leadership.isCheckingGeneration = false
	n.host.RequestTask(TaskApply)
}

// MakeFence returns a transition that leaves Raft durably, or nil if newest does not supersede the node.
// The replica keeps its data until it joins the new generation.
func (n *Node) MakeFence(newest GenerationRecord) *Transition {
	isSuperseded := func() bool {
		return n.metadata.MemberID != 0 && newest.Generation > n.metadata.SupersededBy && newest.supersedes(n.metadata.Membership)
	}
	if !isSuperseded() {
		return nil
	}
	return &Transition{
		isValid: isSuperseded,
		write: func(d *disk) error {
			updated := d.metadata
			updated.SupersededBy = newest.Generation
			return d.saveMetadata(updated)
		},
		finish: func() {
			n.host.Log(slog.LevelWarn, "a forced recovery has superseded this replica; it will discard its state and rejoin", "generation", newest.Generation)
			n.host.RequestTask(TaskRecovery)
		},
	}
}
