package server

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// throttleRefusalDuration covers the rest of a pipeline that the client is still sending when a write is refused.
const throttleRefusalDuration = 100 * time.Millisecond

// maxThrottleRefusalOverrun ends the refusals of a connection that always has unread input.
const maxThrottleRefusalOverrun = time.Second

// throttleRefusal keeps a connection's commands on one slot from overtaking a write that a migration's throttle has refused.
type throttleRefusal struct {
	writesRefusedUntil time.Time
	// inputEnd is the end of the input that preceded the last refusal's reply, or unknownInputOffset. Reads are
	// refused too until that is consumed, and it is then 0.
	inputEnd int64
}

func (w *replyWriter) markThrottled(id slot.ID, writesRefusedUntil time.Time) {
	if w.throttleRefusals == nil {
		w.throttleRefusals = map[slot.ID]throttleRefusal{}
	}
	w.throttleRefusals[id] = throttleRefusal{writesRefusedUntil, unknownInputOffset}
}

// followsThrottledCommand reports whether op must be refused because an earlier command on its slot was.
func (w *replyWriter) followsThrottledCommand(op *operation) bool {
	refusal, isMarked := w.throttleRefusals[op.route.slot]
	if !isMarked || !op.route.hasSlot {
		return false
	}
	overrun := time.Since(refusal.writesRefusedUntil)
	isRefused := refusal.inputEnd != 0 || op.flags&command.Write != 0 && overrun < 0
	if isRefused && overrun < maxThrottleRefusalOverrun {
		w.markThrottled(op.route.slot, refusal.writesRefusedUntil)
	}
	return isRefused
}

// boundThrottleRefusals precedes the sending of replies, so that it covers no input that answers them.
func (w *replyWriter) boundThrottleRefusals() {
	if len(w.throttleRefusals) == 0 {
		return
	}
	getArrivedEnd := sync.OnceValue(w.measureArrivedInput)
	for id, refusal := range w.throttleRefusals {
		if refusal.inputEnd == unknownInputOffset {
			w.throttleRefusals[id] = throttleRefusal{refusal.writesRefusedUntil, getArrivedEnd()}
		}
	}
}

// expireThrottleRefusals follows the sending of replies.
func (c *connection) expireThrottleRefusals() {
	refusals := c.replies.throttleRefusals
	if len(refusals) == 0 {
		return
	}
	arrivedEnd, now := c.measureArrivedInput(), time.Now()
	for id, refusal := range refusals {
		if refusal.inputEnd = min(refusal.inputEnd, arrivedEnd); refusal.inputEnd <= c.input.ConsumedBytes {
			refusal.inputEnd = 0
		}
		if refusals[id] = refusal; refusal.inputEnd == 0 && !now.Before(refusal.writesRefusedUntil) {
			delete(refusals, id)
		}
	}
}
