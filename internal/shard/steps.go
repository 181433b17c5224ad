package shard

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// maxStepSkew bounds the difference between the clocks of a transaction's slots, so that one wrong clock moves no other far.
const maxStepSkew = 2 * hlc.MaxOffset

var errNoTransactionsAcrossSlots = outcome.NewRefusal(outcome.Unspecified).WithDetailf(
	"a transaction across slots needs cluster version %d on each of its shards; the command was not executed", clusterversion.CrossSlotTransactions)

// Step is a twophase.Step in a Request, whose Run executes the commands of the part and writes their reply.
type Step struct {
	twophase.Step
	// HasWrites makes the part lock its tags exclusively. The shard also sets it if a read has deleted an expired key.
	HasWrites bool
	// Result is reset before each run. Run may set its Status and PublicationBytes, and the shard appends it to the reply.
	Result twophase.Trailer

	// isFromPeer trusts After.
	isFromPeer bool
	change     stepChange
}

// stepChange is what the effects of a step do to its participant. At most one of the other fields is set.
type stepChange struct {
	participant                  *participant
	addedPart                    *keyspace.PreparedPart
	addedDecision                *keyspace.Decision
	removesPart, removesDecision bool
}

// ExecuteStep runs a step without commands, and waits for its commit. The status is NotLeader if it must be repeated.
func (s *Shard) ExecuteStep(id slot.ID, step *Step) Result {
	c := &command.Context{Reply: &resp.Writer{}}
	r := &Request{Slot: id, Step: step, IsWrite: step.Kind.IsWrite(), FreesSpace: true, Arrival: time.Now()}
	result := s.Execute(c, r)
	if result.Status == Executed && result.CommitFuture.Wait() != Confirmed {
		return Result{Status: NotLeader}
	}
	return result
}

// ListPreparedKeys returns the keys that the prepared part of the request's transaction will change. It must be called from Request.Run.
func ListPreparedKeys(c *command.Context) ([][]byte, error) {
	step := c.Host.(*execution).request.Step
	if holder, _ := step.change.participant.findTransaction(step.ID); holder == nil {
		return nil, nil
	}
	part, err := c.ReadPreparedPart(step.ID)
	if part == nil {
		return nil, err
	}
	return part.ModifiedKeys, nil
}

func (x *execution) runStep(c *command.Context) error {
	step := x.request.Step
	if !c.ClusterVersion.Supports(clusterversion.CrossSlotTransactions) {
		return errNoTransactionsAcrossSlots
	}
	step.Result, step.change = twophase.Trailer{}, stepChange{participant: x.getParticipant()}
	// The ID serves as a tag, whose lock orders the steps of one transaction in the slot. A reservation must cover it.
	if step.Kind == twophase.Decide || step.Kind == twophase.Reserve || !step.Kind.HasCommands() {
		c.RequireKeys([][]byte{step.ID[:]})
	}
	// An error, or an interruption by the memory meter, drops the step's effects. Its expirations still commit.
	isComplete := false
	defer func() {
		if !isComplete {
			step.change = stepChange{participant: step.change.participant}
		}
	}()
	err := x.applyStep(c)
	c.Reply.WriteRaw(step.Result.Encode())
	isComplete = err == nil
	return err
}

func (x *execution) applyStep(c *command.Context) error {
	step := x.request.Step
	if step.Kind == twophase.Decide && !step.change.participant.mayCommit(&step.Step) {
		step.Result.Status = twophase.Aborted
		return nil
	}
	err := x.observeStepClock()
	switch {
	case err != nil:
		return err
	case step.Kind.HasCommands():
		return x.runPart(c)
	default:
		return x.runControlStep(c)
	}
}

// observeStepClock orders the entries of a transaction by cause, so that every timestamp is a consistent cut of the protocol.
func (x *execution) observeStepClock() error {
	step, clock := x.request.Step, &x.leader.shard.clock
	if step.After == 0 {
		return nil
	}
	// The parts will follow the clock of their decision, so that must not be far ahead of theirs either.
	skew := step.After.GetDurationSince(max(clock.ReadPhysicalTime(), clock.GetLatest()))
	if !step.isFromPeer && skew > 2*maxStepSkew || step.Kind == twophase.Decide && skew.Abs() > maxStepSkew {
		return outcome.NewRefusal(outcome.Unspecified).WithDetailf(
			"the router has paused, or the clocks of two shards differ, for %v; the command was not executed", skew.Abs())
	}
	clock.ObserveTimestamp(step.After)
	return nil
}

func (x *execution) runPart(c *command.Context) error {
	step := x.request.Step
	if step.Kind == twophase.Reserve && !x.locks.isExclusive {
		step.HasWrites, x.needsExclusiveLocks = true, true
		x.txn.Abort()
	}
	if step.Kind.AcquiresLock() {
		x.waitForMultiEntryWrites()
	}
	err := x.checkPartLocks()
	if err != nil || step.Result.Status != twophase.Done {
		return err
	}
	if step.AtMillis != 0 && step.change.participant.hasReservation(x.getClaim(), step.AtMillis) {
		c.NowMillis = min(c.NowMillis, step.AtMillis)
	}
	c.TracksExpiry = true
	err = x.runCommands(c)
	c.TracksExpiry, step.Result.Validity = false, twophase.Validity{StartMillis: c.NowMillis, EndMillis: c.NextExpiryMillis}
	if step.Result.Status == twophase.Done && step.Validity.Intersect(step.Result.Validity).IsEmpty() {
		step.Result.Status = twophase.Aborted
	}
	switch {
	case err != nil:
		return err
	case c.HasEffects() && !step.HasWrites:
		step.HasWrites, x.needsExclusiveLocks = true, true
		x.txn.Abort()
	case len(x.txn.GetEffects()) > keyspace.MaxPartBytes:
		return keyspace.ErrPartTooLarge
	case step.Result.Status != twophase.Done, step.Kind == twophase.Check:
		c.ReplayExpirations()
		c.WriteEvents()
	case step.Kind == twophase.Reserve:
		c.ReplayExpirations()
		c.WriteEvents()
		x.holdPart(c)
	case step.Kind == twophase.Decide:
		step.change.addedDecision = &keyspace.Decision{Outcome: keyspace.OutcomeCommit, Participants: step.Participants}
		c.PutDecision(step.ID, step.change.addedDecision)
	default:
		x.holdPart(c)
	}
	return nil
}

// waitForMultiEntryWrites restarts the request after a write that changes the locked tags later, without checkPartLocks.
func (x *execution) waitForMultiEntryWrites() {
	state := x.locks.state
	state.mutex.Lock()
	x.blocker = state.findMultiEntryWrite(func(other *multiEntryWrite) bool { return other.lockSet.Overlaps(&x.lockSet) })
	state.mutex.Unlock()
	if x.blocker != nil {
		x.txn.Abort()
	}
}

func (x *execution) holdPart(c *command.Context) {
	step, claim := x.request.Step, x.getClaim()
	claim.Lock.Tags = slices.Clone(claim.Lock.Tags)
	step.Result.PreparedAt = x.leader.shard.clock.AllocateTimestamp()
	if step.Kind == twophase.Prepare {
		step.change.addedPart = &keyspace.PreparedPart{PreparedAt: step.Result.PreparedAt, Priority: step.Priority, Lock: claim.Lock}
		c.PreparePart(step.ID, step.change.addedPart)
		return
	}
	p := step.change.participant
	p.mutex.Lock()
	defer p.unlockAfterChange()
	if holder := p.locks.FindHolder(step.ID); holder == nil || holder.Kind != twophase.Prepare {
		claim.Lock.IsExclusive = step.Kind == twophase.Reserve
		p.locks.AddHolder(&twophase.Holder{
			Claim: claim, Kind: step.Kind, AcquiredAt: time.Now(), StartMillis: c.NowMillis, PreparedAt: step.Result.PreparedAt,
		})
	}
}

func (x *execution) runControlStep(c *command.Context) error {
	step := x.request.Step
	p := step.change.participant
	holder, decidedOutcome := p.findTransaction(step.ID)
	step.Result.Validity.StartMillis = c.NowMillis
	switch step.Kind {
	case twophase.Validate:
		if !p.endRead(&step.Step) {
			step.Result.Status = twophase.Aborted
		}
	case twophase.Query:
		if decidedOutcome == keyspace.OutcomePending && !step.IsProbe {
			step.change.addedDecision = &keyspace.Decision{Outcome: keyspace.OutcomeAbort, PreparedAt: step.PreparedAt}
			c.PutDecision(step.ID, step.change.addedDecision)
		}
		if decidedOutcome != keyspace.OutcomeCommit {
			step.Result.Status = twophase.Aborted
		}
	case twophase.Forget:
		step.change.removesDecision = decidedOutcome != keyspace.OutcomePending
		if step.change.removesDecision {
			c.DeleteDecision(step.ID)
		}
	default:
		if holder != nil && holder.Kind == twophase.Prepare {
			return x.resolvePart(c, holder)
		}
		if step.Kind == twophase.Abort {
			step.Result.Status = twophase.Aborted // The part has lost its locks earlier, or never had them.
		}
	}
	return nil
}

func (x *execution) resolvePart(c *command.Context, holder *twophase.Holder) error {
	step := x.request.Step
	step.change.removesPart = true
	if holder.Outcome == keyspace.OutcomeAbort || holder.Outcome == keyspace.OutcomePending && step.Kind == twophase.Abort {
		c.DeletePreparedPart(step.ID)
		return nil
	}
	c.RequireLock(&holder.Lock)
	return c.CommitPreparedPart(step.ID)
}

// submitStep is the commit of submitEffects for a step. The locks change only once the effects are visible.
func (x *execution) submitStep(c *command.Context, record effects.Effects) (future CommitFuture) {
	step := x.request.Step
	change, p := &step.change, step.change.participant
	p.putSummaries(c, step)
	c.Commit(func() { future = x.leader.submitTransaction(x.locks.state, &x.txn, record) })
	p.mutex.Lock()
	if change.addedPart != nil {
		p.locks.AddHolder(newPartHolder(step.ID, change.addedPart, time.Now()))
	} else if change.removesPart {
		p.locks.RemoveHolder(step.ID)
	}
	p.unlockAfterChange()
	// A direct transaction does not lock the keys that it watches in other slots, so it must not pass the decision.
	if change.addedPart != nil {
		x.locks.state.watches.Load().notifyModified(&command.Context{Transaction: keyspace.Transaction{ModifiedKeys: change.addedPart.ModifiedKeys}}, nil)
	}
	return future
}

// putSummaries also changes the decisions, which only a step of the same transaction could read too early.
func (p *participant) putSummaries(c *command.Context, step *Step) {
	change := &step.change
	p.mutex.Lock()
	locks, hadDecisions, oldHorizon := p.locks.ListPreparedLocks(step.ID), !p.decisions.IsEmpty(), p.decisions.AbortHorizon
	if change.addedDecision != nil {
		p.decisions.AddDecision(step.ID, *change.addedDecision, time.Now())
	} else if change.removesDecision {
		p.decisions.RemoveDecision(step.ID)
	}
	hasDecisions, horizon := !p.decisions.IsEmpty(), p.decisions.AbortHorizon
	p.mutex.Unlock()
	switch {
	case change.addedPart != nil:
		c.PutLockSummary(append(locks, &change.addedPart.Lock))
	case change.removesPart:
		c.PutLockSummary(locks)
	case hasDecisions != hadDecisions || horizon != oldHorizon:
		c.PutDecisionSummary(hasDecisions, horizon)
	}
}

func (p *participant) mayCommit(step *twophase.Step) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.decisions.MayCommit(step)
}

func (p *participant) hasReservation(claim twophase.Claim, sinceMillis int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.locks.HasReservation(&claim, sinceMillis)
}

func (p *participant) findTransaction(id keyspace.TransactionID) (*twophase.Holder, keyspace.Outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.locks.FindHolder(id), p.decisions.GetOutcome(id)
}

// endRead compares PreparedAt, because a delayed copy of a read may have replaced the one whose reply the router has.
func (p *participant) endRead(step *twophase.Step) (isValid bool) {
	p.mutex.Lock()
	defer p.unlockAfterChange()
	holder := p.locks.FindHolder(step.ID)
	if holder == nil || holder.Kind == twophase.Prepare {
		return false
	}
	p.locks.RemoveHolder(step.ID)
	return holder.PreparedAt == step.PreparedAt
}
