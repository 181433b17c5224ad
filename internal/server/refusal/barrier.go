// Package refusal decides how a connection's unexecuted commands are answered, and keeps its later commands from
// passing them. It has no I/O and no clock.
package refusal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// extent says how long a barrier outlasts the input that preceded the reply to its first refusal.
type extent struct {
	// renewal is the time in which the barrier's own refusals extend it, because the client may still be sending
	// their pipeline. It is bounded, because a multiplexed connection may always have unread input.
	renewal time.Duration
	// writeDelay is the time for which writes are refused whenever they arrive.
	writeDelay time.Duration
}

// ThrottleWriteDelay is the time for which a connection's writes to a slot are refused after a throttled one.
const ThrottleWriteDelay = 100 * time.Millisecond

var (
	// A redirect has no renewal: it may name this node, and clients follow only a few.
	redirectExtent = extent{}
	// A redirect from a follower never names that follower.
	splitPipelineExtent = extent{renewal: time.Second}
	throttleExtent      = extent{renewal: time.Second, writeDelay: ThrottleWriteDelay}
	errorExtent         = extent{renewal: 100 * time.Millisecond}
)

// Barrier refuses a connection's commands on one slot, up to an offset in its input.
type Barrier struct {
	// Cause is outcome.Moved if the refused commands get redirects.
	Cause outcome.Cause
	// Address is that of the first redirect. Later ones repeat it, so that the client resends in order.
	Address string
	// RedirectedKeys is set by TrackKeys.
	RedirectedKeys *AccessedKeys

	// inputEnd is the end of the input that preceded the reply to the refusal. It is unknown while isReplyPending is set.
	inputEnd                         int64
	isReplyPending, isInputConsumed  bool
	renewedUntil, writesRefusedUntil time.Time
	// followsBacklog is InputPosition.HasBacklog of the time when inputEnd was measured.
	followsBacklog bool
	// isDeliveryPending is set until the client's kernel has acknowledged the reply to the first refusal, which ends at or
	// before outputEnd. That offset is zero until the next input.
	isDeliveryPending bool
	outputEnd         int64
}

// Barriers enforces one rule for a connection: once a command has been refused, for whatever cause, so is each command on
// its slot that had begun to arrive before the reply was delivered, or that follows those without a gap. The zero value has no barrier.
type Barriers struct {
	bySlot map[slot.ID]*Barrier
	// redirectedSlots is sorted; see WasRedirected.
	redirectedSlots []slot.ID
	// commandEnds are the arguments of ObserveCommandEnd since the last Advance.
	commandEnds []int64
}

// Raise records the refusal of a command on slot id, where outcome.Moved stands for any redirect. An error replaces a
// redirect but not the reverse, because a client resends a redirected command, which would pass one that got an error.
func (b *Barriers) Raise(id slot.ID, cause outcome.Cause, now time.Time) *Barrier {
	barrier := b.bySlot[id]
	if barrier == nil {
		if b.bySlot == nil {
			b.bySlot = map[slot.ID]*Barrier{}
		}
		barrier = &Barrier{}
		b.bySlot[id] = barrier
	} else if barrier.isInEffect(true, now) && (barrier.Cause != outcome.Moved || cause == outcome.Moved) && !barrier.yieldsTo(cause) {
		if now.Before(barrier.renewedUntil) {
			barrier.isReplyPending, barrier.isInputConsumed = true, false
		}
		return barrier
	}
	selected := errorExtent
	switch cause {
	case outcome.Moved:
		selected = redirectExtent
	case outcome.Throttled:
		selected = throttleExtent
	}
	*barrier = Barrier{
		Cause: cause, isReplyPending: true, isDeliveryPending: true,
		renewedUntil: now.Add(selected.renewal), writesRefusedUntil: now.Add(selected.writeDelay),
	}
	return barrier
}

func (b *Barrier) isInEffect(isWrite bool, now time.Time) bool {
	return !b.isInputConsumed || isWrite && now.Before(b.writesRefusedUntil)
}

// yieldsTo reports whether only the write delay of the barrier is left, and a read has been refused for another cause.
func (b *Barrier) yieldsTo(cause outcome.Cause) bool { return b.isInputConsumed && cause != b.Cause }

// TrackKeys follows the redirect of a write whose client resends the reads and the writes of a pipeline to different
// nodes. The barrier then lasts until no input is left, within its renewal, and ends only with a whole command.
func (b *Barrier) TrackKeys(now time.Time) {
	if b.RedirectedKeys == nil && b.Cause == outcome.Moved {
		b.RedirectedKeys, b.renewedUntil = NewAccessedKeys(), now.Add(splitPipelineExtent.renewal)
	}
}

// IsEmpty reports whether no slot has a barrier.
func (b *Barriers) IsEmpty() bool { return len(b.bySlot) == 0 }

// Len returns the number of slots that have a barrier.
func (b *Barriers) Len() int { return len(b.bySlot) }

// Find returns the barrier of slot id, or nil.
func (b *Barriers) Find(id slot.ID) *Barrier { return b.bySlot[id] }

// Check returns the refusal of the connection's next command on slot id, if it would pass a refused one.
func (b *Barriers) Check(id slot.ID, isWrite bool, now time.Time) (refusal outcome.Error, isRefused bool) {
	barrier := b.bySlot[id]
	if barrier == nil || !barrier.isInEffect(isWrite, now) {
		return outcome.Error{}, false
	}
	switch barrier.Cause {
	case outcome.Memory, outcome.DiskFull, outcome.OutOfSequence, outcome.ClocksDisagree, outcome.NotLeader, outcome.LeadershipLost:
		// These causes concern only the command that was refused first.
		return outcome.NewRefusal(outcome.EarlierRefusal), true
	default:
		return outcome.NewRefusal(barrier.Cause), true
	}
}

// CoversInput reports whether Advance has work. The caller should then first receive all input that it can.
func (b *Barriers) CoversInput() bool {
	for _, barrier := range b.bySlot {
		if !barrier.isInputConsumed {
			return true
		}
	}
	b.commandEnds = nil
	return false
}

// ObserveCommandEnd follows the parsing of each command, which ends at offset in the input.
func (b *Barriers) ObserveCommandEnd(offset int64) {
	if !b.IsEmpty() {
		b.commandEnds = append(b.commandEnds, offset)
	}
}

// InputPosition holds offsets in a connection's input.
type InputPosition struct {
	ConsumedEnd int64
	// ArrivedEnd may be too high, and a later position then corrects it.
	ArrivedEnd int64
	// IsIncomplete is set if the unconsumed input is only a part of a command.
	IsIncomplete bool
	// HasBacklog is set if the server is behind its input, and flow control may hold back more of it.
	HasBacklog bool
	// HasOpenRequest is set if consumed input has not been checked against the barriers, as between MULTI and EXEC.
	HasOpenRequest bool
}

// Advance precedes each sending of replies, so that no barrier covers input that answers them.
func (b *Barriers) Advance(input InputPosition, now time.Time) {
	for _, barrier := range b.bySlot {
		if barrier.isInputConsumed {
			continue
		}
		_, isCommandEnd := slices.BinarySearch(b.commandEnds, barrier.inputEnd)
		wasInsideCommand := barrier.inputEnd < input.ConsumedEnd && !isCommandEnd
		isExtended := barrier.isReplyPending || barrier.followsBacklog || wasInsideCommand ||
			barrier.RedirectedKeys != nil && (input.IsIncomplete || now.Before(barrier.renewedUntil))
		if isExtended || barrier.inputEnd > input.ArrivedEnd {
			barrier.inputEnd, barrier.isReplyPending = input.ArrivedEnd, false
		}
		barrier.followsBacklog = isExtended && input.HasBacklog
		barrier.isInputConsumed = barrier.inputEnd <= input.ConsumedEnd && !input.HasOpenRequest
	}
	b.commandEnds = nil
	b.removeEnded(now)
}

// ObserveInput follows each read that has returned input. The connection has written its output up to writtenEnd, and
// the client has received it up to deliveredEnd. Input that wasReadAhead may have arrived before any of that.
func (b *Barriers) ObserveInput(writtenEnd, deliveredEnd int64, wasReadAhead bool, now time.Time) {
	for _, barrier := range b.bySlot {
		if !barrier.isDeliveryPending || barrier.isReplyPending {
			continue
		}
		barrier.outputEnd = cmp.Or(barrier.outputEnd, writtenEnd)
		if barrier.isDeliveryPending = deliveredEnd < barrier.outputEnd; barrier.isDeliveryPending || wasReadAhead {
			barrier.isReplyPending, barrier.isInputConsumed = true, false
		}
	}
	b.removeEnded(now)
}

func (b *Barriers) removeEnded(now time.Time) {
	maps.DeleteFunc(b.bySlot, func(_ slot.ID, barrier *Barrier) bool {
		return !barrier.isDeliveryPending && !barrier.isInEffect(true, now)
	})
	if b.IsEmpty() {
		b.bySlot, b.commandEnds = nil, nil
	}
}

// WasRedirected reports whether no command on slot id has been executed since MarkRedirected. However late a further one
// arrives, the client may not have resent the redirected one yet, so it must be redirected too instead of being forwarded.
func (b *Barriers) WasRedirected(id slot.ID) bool {
	_, isListed := slices.BinarySearch(b.redirectedSlots, id)
	return isListed
}

// MarkRedirected records the redirect of a command that further ones may follow in a pipeline.
func (b *Barriers) MarkRedirected(id slot.ID) {
	if index, isListed := slices.BinarySearch(b.redirectedSlots, id); !isListed {
		b.redirectedSlots = slices.Insert(b.redirectedSlots, index, id)
	}
}

// MarkExecuted undoes MarkRedirected.
func (b *Barriers) MarkExecuted(id slot.ID) {
	if index, isListed := slices.BinarySearch(b.redirectedSlots, id); isListed {
		b.redirectedSlots = slices.Delete(b.redirectedSlots, index, index+1)
	}
}
