package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/storage"
)

var errNestedShardCommand = errors.New("ERR a command that covers all slots cannot run in a transaction or script that uses keys")

// execution is the command.Host of one request. It stays attached to its command.Context, so that
// requests reuse its buffers.
type execution struct {
	leader     *Leader
	freesSpace bool
	txn        storage.Txn
	// state is the slot whose lock is held, or nil.
	state *slotState
	// multiEntryWrite is set from the first CommitPart to the end of the transaction.
	multiEntryWrite *multiEntryWrite
	// isMultiEntryWriteRefused means that the transaction must run again after the slot's current multi-entry write.
	isMultiEntryWriteRefused bool
	// accessesWholeSlot makes transactions wait for a multi-entry write, and admits them to a slot under restore.
	accessesWholeSlot     bool
	hasVisitedWithEffects bool
	// isScriptLoadHeld holds the request even if a transaction has replaced errHeld by its own error.
	isScriptLoadHeld bool
}

func beginExecution(c *command.Context, leader *Leader, r *Request) *execution {
	x, isAttached := c.Host.(*execution)
	if !isAttached {
		x = &execution{}
		c.Host = x
	}
	x.leader, x.freesSpace, x.hasVisitedWithEffects, x.isScriptLoadHeld = leader, r.FreesSpace, false, false
	x.accessesWholeSlot = r.AccessesWholeSlot
	c.Reset()
	c.Txn, c.MemoryBudget = nil, leader.shard.config.ClientMemory
	return x
}

// end keeps an idle connection from retaining the leader term.
func (x *execution) end() { x.leader = nil }

// runOnSlot runs one transaction under the lock of slot id.
func (x *execution) runOnSlot(c *command.Context, id slot.ID, isWrite bool, run func(*command.Context) error) Result {
	state := &x.leader.slots[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if x.accessesWholeSlot {
		state.waitForMultiEntryWrite()
	}
	for {
		result := x.runLocked(c, id, isWrite, run)
		if result.Status != statusBlockedByMultiEntryWrite {
			return result
		}
		state.waitForMultiEntryWrite()
		c.Reset()
	}
}

func (x *execution) runLocked(c *command.Context, id slot.ID, isWrite bool, run func(*command.Context) error) Result {
	leader, s := x.leader, x.leader.shard
	state := &leader.slots[id]
	// SetSlots removes a slot before it opens its gate, so the gate must be read first.
	gate := state.gate.Load()
	switch roles := s.slots.Load(); {
	case roles.importing.Contains(id):
		return Result{Status: statusImporting}
	case !roles.owned.Contains(id):
		return Result{Status: NotOwner}
	case gate == gateHoldAll, leader.hasEnded():
		return Result{Status: statusHeld}
	case isWrite && (gate == gateHoldWrites || leader.committer.isBacklogged()):
		return Result{Status: statusHeld}
	case isWrite && !x.freesSpace && s.IsDiskFull():
		return Result{Err: errDiskFull}
	}

	// The clock is read under the lock, after every wait, so time follows the order of execution.
	c.NowMillis = clock.ToUnixMillis(time.Now())
	mark := c.Reply.GetMark()
	if isWrite {
		leader.overlay.PrefetchAdd(id)
	}
	leader.overlay.Begin(&x.txn, id)
	x.state, x.isMultiEntryWriteRefused, c.Txn = state, false, &x.txn
	if !state.isKnownComplete.Load() && !x.accessesWholeSlot {
		run = x.refuseIfRestoring(run)
	}
	err := x.runGuarded(c, run)
	if err == nil {
		err = c.CheckEntrySize()
	}
	isHeld := err != nil && (x.isScriptLoadHeld || errors.Is(err, errHeld))
	if err != nil && !isHeld {
		c.Reply.Truncate(mark)
		leader.overlay.Begin(&x.txn, id)
		isHeld = x.runGuarded(c, replayExpirations) != nil
	}
	result := Result{Err: err}
	switch hasEffects := len(x.txn.GetEffects()) > 0; {
	case x.isMultiEntryWriteRefused, hasEffects && x.conflictsWithMultiEntryWrite(c):
		c.Reply.Truncate(mark)
		result = Result{Status: statusBlockedByMultiEntryWrite}
	case isHeld, hasEffects && gate == gateHoldWrites:
		c.Reply.Truncate(mark)
		result = Result{Status: statusHeld}
	case !hasEffects:
		result.CommitFuture = leader.committer.addRead()
	default:
		result.CommitFuture = x.submitEffects(c)
		state.watches.Load().notifyModified(c)
		if c.IsSlotFlushed {
			state.isKnownComplete.Store(false)
		}
	}
	x.txn.End()
	if x.multiEntryWrite != nil {
		x.endMultiEntryWrite()
	}
	x.state, c.Txn = nil, nil
	return result
}

// refuseIfRestoring keeps commands out of a slot that a restore has written only in part.
func (x *execution) refuseIfRestoring(run func(*command.Context) error) func(*command.Context) error {
	return func(c *command.Context) error {
		if c.IsRestoring() {
			return errRestoring
		}
		x.state.isKnownComplete.Store(true)
		return run(c)
	}
}

// replayExpirations logs the expiry that a failed transaction observed; its error may depend on it.
func replayExpirations(c *command.Context) error {
	c.ReplayExpirations()
	return nil
}

// runGuarded tolerates a panic only after the leader term has ended: a successor's entries may then be
// applied underneath the transaction, which reads a torn state.
func (x *execution) runGuarded(c *command.Context, run func(*command.Context) error) (err error) {
	defer func() {
		if x.leader.hasEnded() && recover() != nil {
			err = errHeld
		}
	}()
	return run(c)
}

func (x *execution) submitEffects(c *command.Context) CommitFuture {
	effects := x.txn.GetEffects()
	future := x.leader.submitTransaction(x.state, &x.txn)
	x.leader.shard.load.slots[x.txn.GetSlot()].writeBytes.Add(uint64(len(effects)))
	if c.SweepAtMillis != 0 && c.SweepAtMillis < x.state.sweepAtMillis.Load() {
		x.state.sweepAtMillis.Store(c.SweepAtMillis)
	}
	return future
}

// submitTransaction makes the effects of txn part of the open batch and visible to later commands.
// The caller holds the lock of state.
func (l *Leader) submitTransaction(state *slotState, txn *storage.Txn) CommitFuture {
	if state.lastWrite != l.committer.open.Load() {
		state.stripe = getLocalStripe()
	}
	future := l.committer.addEffects(txn.GetEffects(), state.stripe)
	l.overlay.Add(txn, future.batch.sequence)
	state.lastWrite = future.batch
	return future
}

// VisitSlots implements command.Host. Each visit is a transaction of its own, and runs as a write
// so that a hold never makes it run twice.
func (x *execution) VisitSlots(c *command.Context, first slot.ID, visit func(slot.ID) (bool, error)) error {
	if x.state != nil {
		return errNestedShardCommand
	}
	s := x.leader.shard
	x.freesSpace, x.accessesWholeSlot = true, true
	id, hasMore := first, true
	run := func(*command.Context) (err error) {
		hasMore, err = visit(id)
		return err
	}
	for ; hasMore; id++ {
		var isFound bool
		if id, isFound = s.slots.Load().owned.FindNext(id); !isFound {
			break
		}
		var result Result
		tryVisit := func() bool {
			c.Reset()
			result = x.runOnSlot(c, id, true, run)
			return result.Status != statusHeld || x.leader.hasEnded()
		}
		if !tryVisit() {
			s.stateChanged.waitUntil(time.Now().Add(MaxHold), tryVisit)
		}
		if result.Status == statusHeld {
			return fmt.Errorf("UNKNOWNOUTCOME the command was interrupted at slot %d: %w", id, errHeld)
		}
		if result.Err != nil {
			return result.Err
		}
		x.hasVisitedWithEffects = x.hasVisitedWithEffects || result.CommitFuture.hasEffects
	}
	return nil
}
