package shard

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

// maxPartWait covers a failover of the decider slot of a prepared part.
const maxPartWait = 1500 * time.Millisecond

var errLockedByPart = outcome.NewRefusal(outcome.Locked)

// partWait is the turn of a request in the lock table of a participant, from its first wait to its end.
type partWait struct {
	twophase.Waiter
	participant *participant
	woken       chan struct{}
	deadline    time.Time
	// isPending is set if the last run was aborted to wait.
	isPending bool
}

// getClaim returns the locks of the running request. They alias x.lockSet.
func (x *execution) getClaim() twophase.Claim {
	claim := twophase.Claim{Lock: keyspace.Lock{Tags: x.lockSet.Tags, IsWholeSlot: x.lockSet.IsWholeSlot, IsExclusive: x.locks.isExclusive}}
	if step := x.request.Step; step != nil {
		claim.ID, claim.Priority, claim.Lock.IsExclusive = step.ID, step.Priority, step.HasWrites
	}
	return claim
}

// checkPartLocks runs under the locks of the request's tags, under which a part is also added. So no part that
// conflicts appears before the request has submitted its effects. If one exists, the request restarts after a wait.
func (x *execution) checkPartLocks() error {
	r, p := x.request, x.getParticipant()
	if x.partWait != nil && x.partWait.participant != p {
		x.endPartWait()
	}
	claim := x.getClaim()
	isKeyless := len(claim.Lock.Tags) == 0 && !claim.Lock.IsWholeSlot
	if isKeyless && r.isSweep {
		return nil
	}
	waiter := &twophase.Waiter{AcquiresLock: r.Step != nil && r.Step.Kind.AcquiresLock()}
	if x.partWait != nil {
		waiter = &x.partWait.Waiter
	}
	claim.Lock.Tags = slices.Clone(claim.Lock.Tags)
	p.mutex.Lock()
	defer p.unlockAfterChange()
	waiter.Claim, waiter.ReadsAllKeys = claim, isKeyless
	switch {
	case p.hasEnded:
		x.txn.Abort()
	case !p.locks.IsBlocked(waiter):
		return nil
	case r.isSweep:
		return errHeld
	case x.partWait == nil && r.Step != nil && r.Step.AvoidsQueue && p.locks.IsContended(waiter):
		r.Step.Result.Status = twophase.Contended
		return nil
	case x.partWait == nil:
		x.partWait = newPartWait(p, waiter)
		p.locks.AddWaiter(&x.partWait.Waiter)
		p.resolveOverdueParts()
	case time.Now().Before(x.partWait.deadline):
	case x.shardRequest != nil:
		return errHeld // The command may have changed earlier slots.
	default:
		return errLockedByPart
	}
	x.partWait.isPending = true
	x.txn.Abort()
	return nil
}

func newPartWait(p *participant, waiter *twophase.Waiter) *partWait {
	w := &partWait{Waiter: *waiter, participant: p, woken: make(chan struct{}, 1), deadline: time.Now().Add(maxPartWait)}
	w.Wake = func() {
		select {
		case w.woken <- struct{}{}:
		default:
		}
	}
	return w
}

// waitForParts is called without a lock.
func (x *execution) waitForParts() {
	r, w := x.request, x.partWait
	if !w.isPending {
		return
	}
	w.isPending = false
	r.announceWait()
	if r.BeforeKeyWait != nil {
		r.BeforeKeyWait()
	}
	start := time.Now()
	select {
	case <-w.woken:
	case <-x.leader.ended:
	case <-time.After(w.deadline.Sub(start)):
	}
	r.Waits.Lock += time.Since(start)
}

func (x *execution) endPartWait() {
	p := x.partWait.participant
	p.mutex.Lock()
	defer p.unlockAfterChange()
	p.locks.RemoveWaiter(&x.partWait.Waiter)
	x.partWait = nil
}

// invalidatePartReads follows the submission of effects, under their locks.
func (x *execution) invalidatePartReads() {
	p, claim := x.leader.participants.bySlot[x.request.Slot].Load(), x.getClaim()
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.unlockAfterChange()
	p.locks.InvalidateReads(&claim)
}
