package core

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// A follower under load asks for an apply once for this many entries or bytes.
const (
	maxDeferredApplyEntries = 16
	maxDeferredApplyBytes   = 128 << 10
)

type applierState struct {
	appliedIndex uint64
	// applyingIndex is the last entry queued: committed, and durable here.
	applyingIndex uint64
	queue         []*raftpb.Message
	// hasNewCommits means that Output.NeedsApply has yet to report queue, which has deferredBytes of data.
	hasNewCommits bool
	deferredBytes int
	// While isApplying, applyTicks counts the ticks since BeginApply.
	isApplying bool
	applyTicks int
	// isIncomplete means that the state machine cannot yet read all that it has applied.
	isIncomplete bool
	// While isLogOnly, appliedIndex covers only the membership.
	isLogOnly    bool
	isUnverified bool
	fallbackTerm uint64
	cost         applyCost
}

// SetIncomplete says whether the state machine still fetches data of applied entries. Meanwhile the
// leader does not count this replica as caught up, so it hands it no leadership, and as the leader it serves nothing and hands over.
func (n *Node) SetIncomplete(isIncomplete bool) {
	if n.applier.isIncomplete = isIncomplete; isIncomplete {
		n.endLeaderTerm()
	} else {
		n.host.RequestTask(TaskApply) // A leader term may be due.
	}
}

// getReportedIndex returns the applied index for the leader.
func (a *applierState) getReportedIndex() uint64 {
	if a.lacksData() {
		return 0
	}
	return a.appliedIndex
}

func (n *Node) queueApply(request *raftpb.Message) {
	a := &n.applier
	a.queue, a.hasNewCommits = append(a.queue, request), true
	a.applyingIndex = request.Entries[len(request.Entries)-1].GetIndex()
	a.deferredBytes += CountDataBytes(request.GetEntries())
}

// CountDataBytes returns the total length of the data of entries.
func CountDataBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

// mayDeferApply saves a follower a thread wakeup per commit. It requires an uncommitted entry, whose
// commit or the loss of the leader repeats the decision, so an idle follower defers nothing.
func (n *Node) mayDeferApply() bool {
	a := &n.applier
	return !n.isLeader() && n.hasLeader() && !n.config.AnnouncesCommits && len(n.reads.answered) == 0 && a.applyingIndex < n.last.Index &&
		a.applyingIndex-a.appliedIndex < maxDeferredApplyEntries && a.deferredBytes < maxDeferredApplyBytes &&
		!slices.ContainsFunc(a.queue, hasMembershipEntry) && !n.hasWithheldCommits()
}

// hasWithheldCommits reports whether an entry is committed and durable, but not queued. Raft withholds
// the entries beyond maxApplyingBytes until the queued ones have been applied.
func (n *Node) hasWithheldCommits() bool {
	_, last := n.log.GetBounds()
	if writing := n.appender.batch.Entries; len(writing) > 0 {
		last.Index = writing[0].GetIndex() - 1
	}
	return n.applier.applyingIndex < min(n.state.Commit, last.Index)
}

func hasMembershipEntry(request *raftpb.Message) bool {
	return slices.ContainsFunc(request.GetEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
}

// ApplyBatch holds committed entries. Its methods are called outside of any step.
type ApplyBatch struct {
	// Requests hold the entries, in order and possibly as placeholders.
	Requests []*raftpb.Message
	// IsLogOnly means that the state machine must not see the entries.
	IsLogOnly bool

	proposals []*Proposal
	applied   raftlog.Position
}

// ListQueuedApplies returns the ApplyBatch.Requests of the next BeginApply.
func (n *Node) ListQueuedApplies() []*raftpb.Message { return n.applier.queue }

// BeginApply takes the queued entries. Until FinishApply, no other batch, transition or snapshot may begin.
func (n *Node) BeginApply() ApplyBatch {
	a := &n.applier
	batch := ApplyBatch{Requests: a.queue, IsLogOnly: a.isLogOnly, proposals: n.proposals}
	a.queue, a.isApplying = nil, true
	return batch
}

// FinishEntry follows the apply of each entry, and resolves the proposals that the entry decides.
func (b *ApplyBatch) FinishEntry(entry *raftpb.Entry, result any) {
	b.applied = raftlog.GetPosition(entry)
	b.proposals = b.proposals[resolveProposals(b.proposals, b.applied, result):]
}

// FinishApply returns a new leader term, or nil.
func (n *Node) FinishApply(batch *ApplyBatch) *LeaderTerm {
	a := &n.applier
	a.appliedIndex, a.isApplying, a.applyTicks = max(a.appliedIndex, batch.applied.Index), false, 0
	for len(n.proposals) > 0 && n.proposals[0].isResolved.Load() {
		n.proposals = n.proposals[1:]
	}
	if n.raft == nil {
		return nil
	}
	for _, request := range batch.Requests {
		n.dispatchResponses(request)
	}
	if n.leadership.isDraining {
		n.continueTransfer()
	}
	leaderTerm := n.beginLeaderTermIfDue()
	if n.leadership.pendingChangeIndex != 0 || leaderTerm != nil {
		n.reconcileMembership()
	}
	return leaderTerm
}

// MembershipUpdate is a committed membership change.
type MembershipUpdate struct {
	// Metadata must be saved in the log before ApplyMembership.
	Metadata []byte

	change  confChange
	updated metadata
}

// DecodeMembership returns the update in an entry of an ApplyBatch that is not an EntryNormal. It returns
// nil if the stored membership, which may be ahead of the state machine, already includes it.
func (n *Node) DecodeMembership(entry *raftpb.Entry) (*MembershipUpdate, error) {
	if entry.GetIndex() <= n.metadata.Membership.Index {
		return nil, nil
	}
	change, next, err := decodeMembershipEntry(entry)
	if err != nil {
		return nil, err
	}
	updated := n.metadata
	updated.Membership = next
	return &MembershipUpdate{Metadata: updated.encode(), change: change, updated: updated}, nil
}

// ApplyMembership makes a saved update take effect.
func (n *Node) ApplyMembership(update *MembershipUpdate) {
	n.metadata = update.updated
	n.host.Log(slog.LevelInfo, "the membership changed", "index", n.metadata.Membership.Index, "members", n.metadata.Membership.Members,
		"cluster_version", n.metadata.Membership.Version, "is_joint", n.metadata.Membership.isJoint())
	if n.raft != nil {
		n.raft.ApplyConfChange(update.change)
		// A follower that misses this commit keeps requiring the previous quorum.
		n.sendDeferredAppends()
		n.updateLinks()
	}
	n.publishView()
	n.host.AnnounceChange()
}

// GetAppliedIndex returns the last index of the last finished ApplyBatch.
func (n *Node) GetAppliedIndex() uint64 { return n.applier.appliedIndex }

// GetReadableIndex returns the index up to which the log holds only committed entries. Committed
// entries that are not durable here could still be older ones in the log.
func (n *Node) GetReadableIndex() uint64 { return n.applier.applyingIndex }
