package driver

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxWakeupDelay is how long a hold waits for a moment without a woken client. Busy queues may have none, so later wakeups do not count.
const maxWakeupDelay = 100 * time.Millisecond

func (x *export) HasLongTransaction(arrivalLimit time.Time) bool {
	return x.leader.HasLongTransaction(x.spec.Slots, arrivalLimit)
}

// HasLongBacklog includes the pops of woken clients, which would reach the destination in any order.
func (x *export) HasLongBacklog() bool {
	if x.leader.HasLongBacklog() {
		x.wakeupLimit = time.Time{}
		return true
	}
	if x.wakeupLimit.IsZero() {
		x.wakeupLimit = time.Now().Add(maxWakeupDelay)
	}
	hasWokenClient := x.leader.HasWokenClient(x.spec.Slots, x.wakeupLimit)
	if !hasWokenClient {
		x.wakeupLimit = time.Time{}
	}
	return hasWokenClient
}

func (x *export) HoldWrites() {
	hold, cancel := context.WithCancel(x.lifetime)
	returned := make(chan struct{})
	// Release must follow the last change that HoldWrites makes to the slots.
	x.stopHolding = func() {
		cancel()
		<-returned
	}
	go func() {
		defer cancel()
		err := x.acquireGates(hold)
		if err == nil {
			err = x.leader.HoldWrites(hold, x.spec.Slots)
		}
		close(returned)
		if err == nil {
			failpoint.RunHook(StepHold, string(protocol.KindHandoff))
			x.runEvent(hold, x.handleDrained)
		} else if errors.Is(err, shard.ErrMultiEntryWriteInProgress) {
			x.runEvent(hold, (*protocol.Exporter).HandleMultiEntryWriteInProgress)
		}
	}()
}

// handleDrained abandons the hold if the source has raised its cluster version above the destination's.
func (x *export) handleDrained(e *protocol.Exporter, now time.Time) {
	if err := x.versions.checkVersions(); err != nil {
		e.HandleDisconnect(now, err)
	} else {
		e.HandleDrained(now)
	}
}

func (x *export) HoldReads() { x.leader.HoldReads(x.spec.Slots) }

func (x *export) ReleaseHold() {
	x.stopHolding()
	x.releaseGates(x.leader.Release)
}

// acquireGates waits until no other export holds one of the slots. An export learns late that it has been
// cancelled or has handed off, and its release would otherwise end the hold of a successor.
func (x *export) acquireGates(ctx context.Context) error {
	for released := x.tryAcquireGates(); released != nil; released = x.tryAcquireGates() {
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tryAcquireGates returns nil, or the channel that the current holder closes.
func (x *export) tryAcquireGates() (released <-chan struct{}) {
	x.driver.mutex.Lock()
	defer x.driver.mutex.Unlock()
	if x.gatesReleased != nil {
		return nil
	}
	for _, other := range x.driver.exports {
		if other.gatesReleased != nil && other.spec.Slots.Overlaps(x.spec.Slots) {
			return other.gatesReleased
		}
	}
	x.gatesReleased = make(chan struct{})
	return nil
}

// releaseGates calls openGates only if acquireGates has succeeded.
func (x *export) releaseGates(openGates func(slot.Set)) {
	x.driver.mutex.Lock()
	defer x.driver.mutex.Unlock()
	if x.gatesReleased != nil {
		openGates(x.spec.Slots)
		close(x.gatesReleased)
		x.gatesReleased = nil
	}
}
