package shard

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

// A participant looks for overdue parts and decisions at these intervals, with and without waiters.
const (
	contendedCheckInterval = 20 * time.Millisecond
	idleCheckInterval      = twophase.ContendedTimeout
)

// participant is the leader's copy of one slot's prepared parts and decisions, with its reads and waiters. It ends
// when the slot is lost or loaded again. The stored state changes only under slotState.mutex, which precedes mutex.
type participant struct {
	leader *Leader
	slot   slot.ID

	mutex     sync.Mutex
	locks     twophase.LockTable
	decisions twophase.DecisionTable
	timer     *time.Timer
	// checkInterval is that of the running timer, or 0.
	checkInterval time.Duration
	hasEnded      bool
}

// participantTable holds the participants of a leader term.
type participantTable struct {
	// lockedSlots has a bit for each slot whose lock table is not empty. It is all that other requests read, and stays in the processor's cache.
	lockedSlots [slot.Count / 64]atomic.Uint64
	bySlot      [slot.Count]atomic.Pointer[participant]
}

func (t *participantTable) hasLocks(id slot.ID) bool {
	return t.lockedSlots[id/64].Load()&(1<<(id%64)) != 0
}

func (t *participantTable) setHasLocks(id slot.ID, hasLocks bool) {
	switch {
	case hasLocks == t.hasLocks(id):
	case hasLocks:
		t.lockedSlots[id/64].Or(1 << (id % 64))
	default:
		t.lockedSlots[id/64].And(^(1 << (id % 64)))
	}
}

// endParticipant wakes the waiters of slot id, and invalidates its reads. The slot's transactions have been aborted, or none is running.
func (t *participantTable) endParticipant(id slot.ID) {
	if t.bySlot[id].Load() == nil {
		return
	}
	if p := t.bySlot[id].Swap(nil); p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.hasEnded = true
		p.locks.WakeAllWaiters()
		t.setHasLocks(id, false)
	}
}

// getParticipant returns that of the request's slot, which has been loaded.
func (x *execution) getParticipant() *participant {
	pointer := &x.leader.participants.bySlot[x.request.Slot]
	p := pointer.Load()
	if p == nil {
		// The mutex keeps an aborted transaction from adding an empty participant after the next load.
		x.locks.state.mutex.Lock()
		p = pointer.Load()
		if p == nil && !x.txn.IsAborted() {
			p = &participant{leader: x.leader, slot: x.request.Slot}
			pointer.Store(p)
		}
		x.locks.state.mutex.Unlock()
	}
	if x.txn.IsAborted() {
		x.txn.Abort()
	}
	return p
}

// loadParticipant precedes slotState.load. A standby has none, because only the primary changes its records.
func (x *execution) loadParticipant(c *command.Context) error {
	var p *participant
	if !c.IsStandby() {
		var err error
		p, err = x.readParticipant(c)
		if err != nil {
			return fmt.Errorf("ERR slot %d: %w", x.request.Slot, err)
		}
	}
	state, table := x.locks.state, &x.leader.participants
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isLoadedFor(c.Txn) || c.Txn.IsAborted() {
		return nil
	}
	table.endParticipant(x.request.Slot)
	if p != nil {
		p.mutex.Lock()
		table.bySlot[p.slot].Store(p)
		p.unlockAfterChange()
	}
	return nil
}

// readParticipant returns nil if the slot has no record of a transaction.
func (x *execution) readParticipant(c *command.Context) (*participant, error) {
	var parts map[keyspace.TransactionID]*keyspace.PreparedPart
	// Under a fence the parts may be incomplete. The decisions are always those of this cluster.
	if c.CheckFence(false) == nil {
		var err error
		parts, err = c.ReadPreparedParts()
		if err != nil {
			return nil, err
		}
	}
	decisions, abortHorizon, err := c.ReadDecisions()
	if err != nil || len(parts)+len(decisions) == 0 && abortHorizon == 0 {
		return nil, err
	}
	p, now, physicalTime := &participant{leader: x.leader, slot: x.request.Slot}, time.Now(), x.leader.shard.clock.ReadPhysicalTime()
	for id, part := range parts {
		p.locks.AddHolder(newPartHolder(id, part, now.Add(-max(physicalTime.GetDurationSince(part.PreparedAt), 0))))
	}
	for id, decision := range decisions {
		p.decisions.AddDecision(id, decision, now)
	}
	p.decisions.AbortHorizon = abortHorizon
	return p, nil
}

func newPartHolder(id keyspace.TransactionID, part *keyspace.PreparedPart, acquiredAt time.Time) *twophase.Holder {
	return &twophase.Holder{
		Claim: twophase.Claim{ID: id, Priority: part.Priority, Lock: part.Lock}, Kind: twophase.Prepare, AcquiredAt: acquiredAt,
		PreparedAt: part.PreparedAt, Outcome: part.Outcome,
	}
}

// unlockAfterChange publishes the state of the tables, and releases p.mutex.
func (p *participant) unlockAfterChange() {
	defer p.mutex.Unlock()
	if p.hasEnded || p.leader.hasEnded() {
		return
	}
	p.leader.participants.setHasLocks(p.slot, !p.locks.IsEmpty())
	interval := idleCheckInterval
	if p.locks.HasWaiters() {
		interval = contendedCheckInterval
	}
	if p.locks.IsEmpty() && p.decisions.IsEmpty() || p.checkInterval != 0 && p.checkInterval <= interval {
		return
	}
	p.checkInterval = interval
	if p.timer == nil {
		p.timer = time.AfterFunc(interval, p.resolveOverdue)
	} else {
		p.timer.Reset(interval)
	}
}

func (p *participant) resolveOverdue() {
	p.mutex.Lock()
	defer p.unlockAfterChange()
	p.checkInterval = 0
	if p.hasEnded || p.leader.hasEnded() {
		return
	}
	p.resolveOverdueParts()
	for id, decision := range p.decisions.ExpireDecisions(time.Now()) {
		go p.finishDecision(id, decision)
	}
}

// resolveOverdueParts requires p.mutex.
func (p *participant) resolveOverdueParts() {
	for _, holder := range p.locks.ExpireHolders(time.Now()) {
		go p.resolvePart(holder, false)
	}
	for _, holder := range p.locks.SelectPartsToProbe(time.Now()) {
		go p.resolvePart(holder, true)
	}
}
