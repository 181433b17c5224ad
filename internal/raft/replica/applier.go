package replica

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// A follower under load wakes its apply goroutine once for this many entries or bytes.
const (
	maxDeferredApplyEntries = 16
	maxDeferredApplyBytes   = 128 << 10
)

// mayDeferApply saves a follower a thread wakeup per commit. It requires an uncommitted entry, whose
// commit or the loss of the leader repeats the decision, so an idle follower defers nothing.
func (r *Replica) mayDeferApply() bool {
	return !r.isLeader() && r.softState.Lead != raft.None && !r.config.AnnouncesCommits && r.applyingIndex < r.last.Index &&
		r.applyingIndex-r.appliedIndex < maxDeferredApplyEntries && r.deferredApplyBytes < maxDeferredApplyBytes &&
		!slices.ContainsFunc(r.applyQueue, hasMembershipEntry)
}

func hasMembershipEntry(request *raftpb.Message) bool {
	return slices.ContainsFunc(request.GetEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
}

// runApplier is the apply goroutine.
func (r *Replica) runApplier() {
	for r.lifetime.Err() == nil {
		select {
		case <-r.applySignal:
			if err := r.applyQueuedEntries(); err != nil {
				r.stopFatally(err)
			}
		case task := <-r.tasks:
			task()
		case <-r.lifetime.Done():
		}
	}
}

// runOnApplier runs task on the apply goroutine, between two entries, and waits for it.
func (r *Replica) runOnApplier(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	select {
	case r.tasks <- func() { result <- task() }:
		return <-result
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.lifetime.Done():
		return context.Cause(r.lifetime)
	}
}

func (r *Replica) applyQueuedEntries() error {
	r.mutex.Lock()
	requests, proposals, appliedIndex := r.applyQueue, r.proposals, r.appliedIndex
	r.applyQueue, r.applyTicks = nil, 0
	r.mutex.Unlock()

	resolvedCount := 0
	for _, request := range requests {
		entries, err := r.log.Load(request.GetEntries())
		if err != nil {
			return fmt.Errorf("load committed entries: %w", err)
		}
		for _, entry := range entries {
			result, err := r.applyEntry(entry)
			if err != nil {
				return err
			}
			appliedIndex = entry.GetIndex()
			resolvedCount += resolveProposals(proposals[resolvedCount:], raftlog.GetPosition(entry), result)
		}
	}

	r.mutex.Lock()
	r.appliedIndex, r.applyTicks, r.proposals = appliedIndex, -1, r.proposals[resolvedCount:]
	var leaderTerm *LeaderTerm
	if r.node != nil {
		for _, request := range requests {
			r.dispatchResponses(request)
		}
		if r.leadership.isDraining {
			r.continueTransfer()
		}
		leaderTerm = r.beginLeaderTermIfDue()
		if r.leadership.pendingChangeIndex != 0 || leaderTerm != nil {
			r.reconcileMembership()
		}
	}
	r.processAndUnlock()
	if leaderTerm != nil {
		r.notifyLeaderObserver()
		r.config.StateMachine.StartLeaderTerm(leaderTerm)
	}
	return nil
}

func (r *Replica) applyEntry(entry *raftpb.Entry) (result any, err error) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal {
		data = nil
		if err := r.applyMembershipEntry(entry); err != nil {
			return nil, err
		}
	}
	return r.config.StateMachine.Apply(entry.GetIndex(), data), nil
}

// applyMembershipEntry skips changes that the stored membership, which may be ahead of the state
// machine, already includes.
func (r *Replica) applyMembershipEntry(entry *raftpb.Entry) error {
	if entry.GetIndex() <= r.metadata.Membership.Index {
		return nil
	}
	change, next, err := decodeMembershipEntry(entry)
	if err != nil {
		return err
	}
	updated := r.metadata
	updated.Membership = next
	if err := r.log.SaveMetadata(updated.encode()); err != nil {
		return err
	}
	r.logger.Info("the membership changed", "index", next.Index, "members", next.Members)
	r.mutex.Lock()
	defer r.processAndUnlock()
	r.metadata = updated
	if r.node != nil {
		r.node.ApplyConfChange(change)
		// A follower that misses this commit keeps requiring the previous quorum.
		r.sendDeferredAppends()
		r.updateLinks()
	}
	r.announceChange()
	return nil
}
