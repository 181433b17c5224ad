package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// stepHedgeDelay separates the calls of one step to the replicas of a slot. Any of them may have failed, or be cut off from this node.
	stepHedgeDelay  = 25 * time.Millisecond
	stepCallTimeout = 2 * MaxHold
	// maxStepForwardCount reaches the leader from a follower of a slot's previous owner.
	maxStepForwardCount = 2
)

type stepRequest struct {
	Slot         slot.ID `json:"slot"`
	Step         []byte  `json:"step"`
	ForwardCount int     `json:"forward_count"`
}

type stepResponse struct {
	Status    twophase.Status `json:"status"`
	Timestamp hlc.Timestamp   `json:"timestamp"`
}

const stepMethod = transport.Method[stepRequest, stepResponse]("shard.transaction_step")

// serveStep forwards a step that it cannot execute, because it may know the slot's leader better than the caller.
func (s *Shard) serveStep(ctx context.Context, request stepRequest) (stepResponse, error) {
	step := &Step{isFromPeer: true}
	err := step.Decode(request.Step)
	if err != nil || step.Kind.HasCommands() || request.Slot >= slot.Count {
		return stepResponse{}, errors.Join(err, fmt.Errorf("invalid step of kind %d for slot %d", step.Kind, request.Slot))
	}
	result := s.ExecuteStep(request.Slot, step)
	if result.Status == Executed {
		return stepResponse{step.Result.Status, s.clock.GetLatest()}, result.Err
	}
	request.ForwardCount++
	address := s.config.LocateOwner(request.Slot)
	if request.ForwardCount > maxStepForwardCount || address == s.config.Endpoint.GetAddress() {
		return stepResponse{}, fmt.Errorf("the replica does not serve slot %d", request.Slot)
	}
	return stepMethod.Call(ctx, s.config.Endpoint, address, request)
}

// sendStep repeats an idempotent step until its slot has committed it. It fails once isNeeded is false.
func (p *participant) sendStep(id slot.ID, step twophase.Step, isNeeded func() bool) (_ stepResponse, isDone bool) {
	s, request := p.leader.shard, stepRequest{Slot: id, Step: step.Encode()}
	listAddresses := func() []string { return s.config.ListOwnerPeers(id) }
	return s.stepLimiter.repeatStep(p.leader.Context(), listAddresses, isNeeded, func(ctx context.Context, address string) (stepResponse, error) {
		return stepMethod.Call(ctx, s.config.Endpoint, address, request)
	})
}

// executeLocalStep repeats a step on the slot of p while isNeeded is true.
func (p *participant) executeLocalStep(step twophase.Step, isNeeded func() bool) {
	for isNeeded() {
		result := p.leader.shard.ExecuteStep(p.slot, &Step{Step: step, isFromPeer: true})
		if result.Status == Executed && result.Err == nil || clock.Sleep(p.leader.Context(), stepHedgeDelay) != nil {
			return
		}
	}
}

// hasTransaction is false after the end of p, whose successor resolves the transaction itself.
func (p *participant) hasTransaction(id keyspace.TransactionID) (hasPart, hasDecision bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasEnded || p.leader.hasEnded() || !p.leader.shard.OwnsSlot(p.slot) {
		return false, false
	}
	return p.locks.FindHolder(id) != nil, p.decisions.GetOutcome(id) != keyspace.OutcomePending
}

// resolvePart ends an overdue part as its decider slot says, which aborts the transaction unless it has committed.
// With isProbe, it only commits the part of a transaction that has.
func (p *participant) resolvePart(holder *twophase.Holder, isProbe bool) {
	isNeeded := func() bool {
		hasPart, _ := p.hasTransaction(holder.ID)
		return hasPart
	}
	step := twophase.Step{Kind: twophase.Abort, ID: holder.ID}
	if holder.Outcome == keyspace.OutcomePending {
		query := twophase.Step{Kind: twophase.Query, ID: holder.ID, PreparedAt: holder.PreparedAt, IsProbe: isProbe}
		response, isDone := p.sendStep(holder.ID.GetDeciderSlot(), query, isNeeded)
		if !isDone || isProbe && response.Status != twophase.Done {
			return
		}
		if response.Status == twophase.Done {
			step.Kind, step.After = twophase.Commit, response.Timestamp
		}
	}
	p.executeLocalStep(step, isNeeded)
}

// finishDecision deletes an overdue decision, once no participant can ask for a commit.
func (p *participant) finishDecision(id keyspace.TransactionID, decision keyspace.Decision) {
	isNeeded := func() bool {
		_, hasDecision := p.hasTransaction(id)
		return hasDecision
	}
	commit := twophase.Step{Kind: twophase.Commit, ID: id, After: p.leader.shard.clock.GetLatest()}
	var calls sync.WaitGroup
	var latest hlc.Clock
	for _, participantSlot := range decision.Participants {
		calls.Go(func() {
			response, _ := p.sendStep(participantSlot, commit, isNeeded) // It fails only once isNeeded is false for good.
			latest.ObserveTimestamp(response.Timestamp)
		})
	}
	calls.Wait()
	p.executeLocalStep(twophase.Step{Kind: twophase.Forget, ID: id, After: latest.GetLatest()}, isNeeded)
}
