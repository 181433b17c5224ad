package replica

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// maxInlineApplyBytes apply in about the time of a wakeup. More are better applied beside the next commit.
const maxInlineApplyBytes = 32 << 10

// runApplier is the apply goroutine.
func (r *Replica) runApplier() {
	for r.lifetime.Err() == nil {
		select {
		case <-r.taskSignals[core.TaskApply]:
			r.applyMutex.Lock()
			r.applyAndUnlock(queryNode(r, r.node.BeginApply))
		case task := <-r.tasks:
			r.applyMutex.Lock()
			task()
			r.applyMutex.Unlock()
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

// finishOutput follows flushStep on a goroutine that holds no lock. It applies short entries itself, which saves a thread wakeup per commit.
func (r *Replica) finishOutput(output core.Output) {
	var batch core.ApplyBatch
	isInline := output.NeedsApply && r.tryBeginInlineApply(&batch)
	output.NeedsApply = output.NeedsApply && !isInline
	r.wakeWorkers(output)
	if output.RunCallbacks(); isInline {
		r.applyAndUnlock(batch)
	}
}

// tryBeginInlineApply keeps applyMutex if it succeeds. Only a leader does, because the acknowledgements of a follower must not wait for its apply.
func (r *Replica) tryBeginInlineApply(batch *core.ApplyBatch) (hasBegun bool) {
	// The apply of a starved replica yields to the log, which the caller may have to write.
	if r.config.MayApplyInline == nil || r.view.Load().IsStarved || !r.applyMutex.TryLock() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasBegun, byteCount := r.lifetime.Err() == nil && r.leaderTermContext != nil && r.leaderTermContext.Err() == nil, 0
	for _, request := range r.node.ListQueuedApplies() {
		entries := request.GetEntries()
		byteCount += core.CountDataBytes(entries)
		hasBegun = hasBegun && byteCount <= maxInlineApplyBytes && !raftlog.NeedsLoad(entries) && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
			return entry.GetType() != raftpb.EntryNormal || !r.config.MayApplyInline(entry.GetData())
		})
	}
	if hasBegun {
		*batch = r.node.BeginApply()
	} else {
		r.applyMutex.Unlock()
	}
	return hasBegun
}

func (r *Replica) applyAndUnlock(batch core.ApplyBatch) {
	defer r.applyMutex.Unlock()
	if err := r.applyBatch(batch); err != nil {
		r.stopFatally(err)
	}
}

func (r *Replica) applyBatch(batch core.ApplyBatch) error {
	for _, request := range batch.Requests {
		entries, err := r.log.Load(request.GetEntries())
		if err != nil {
			return fmt.Errorf("load committed entries: %w", err)
		}
		for _, entry := range entries {
			data := entry.GetData()
			if entry.GetType() != raftpb.EntryNormal {
				data = nil
				if err := r.applyMembershipEntry(entry); err != nil {
					return err
				}
			}
			var result any
			if !batch.IsLogOnly {
				result = r.applyEntry(entry.GetIndex(), data)
			}
			batch.FinishEntry(entry, result)
		}
	}

	var leaderTerm *LeaderTerm
	r.mutex.Lock()
	if begun := r.node.FinishApply(&batch); begun != nil {
		leaderTerm = &LeaderTerm{replica: r, state: begun, ctx: r.leaderTermContext}
	}
	r.finishStep()
	if leaderTerm != nil {
		r.notifyLeaderObserver()
		r.config.StateMachine.StartLeaderTerm(leaderTerm)
	}
	return nil
}

func (r *Replica) applyMembershipEntry(entry *raftpb.Entry) error {
	r.mutex.Lock()
	update, err := r.node.DecodeMembership(entry)
	r.mutex.Unlock()
	if update == nil {
		return err
	}
	if err := r.log.SaveMetadata(update.Metadata); err != nil {
		return err
	}
	r.runStep(func() { r.node.ApplyMembership(update) })
	return nil
}

// runTransition runs t on the apply goroutine. An error of t itself stops the replica.
func (r *Replica) runTransition(ctx context.Context, t *core.Transition) error {
	return r.runOnApplier(ctx, func() error {
		err := r.executeTransition(t)
		if err != nil {
			r.stopFatally(err)
		}
		return err
	})
}

// executeTransition must be called on the apply goroutine.
func (r *Replica) executeTransition(t *core.Transition) error {
	r.mutex.Lock()
	isValid := r.node.BeginTransition(t)
	for isValid && r.node.IsAppending() {
		r.appendFinished.Wait()
	}
	r.finishStep()
	if !isValid {
		return context.Cause(r.lifetime)
	}
	return r.finishTransition(t)
}

func (r *Replica) finishTransition(t *core.Transition) error {
	if err := t.Write(r.log, r.config.StateMachine); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.finishStep()
	return r.node.FinishTransition(t)
}
