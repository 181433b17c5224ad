package server

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// unknownInputOffset marks a redirect whose reply has not been sent.
const unknownInputOffset = -1

func (w *replyWriter) markRedirected(target route) {
	id := target.slot
	if index, isListed := slices.BinarySearch(w.resentSlots, id); !isListed && !target.isLastOfPipeline {
		w.resentSlots = slices.Insert(w.resentSlots, index, id)
	}
	if w.redirectedSlots == nil {
		w.redirectedSlots = map[slot.ID]int64{}
	}
	if _, isMarked := w.redirectedSlots[id]; !isMarked {
		w.redirectedSlots[id] = unknownInputOffset
		w.batch.hasNewRedirect = true
	}
}

func (w *replyWriter) isRedirected(target route) bool {
	_, isMarked := w.redirectedSlots[target.slot]
	return isMarked && target.hasSlot
}

// markExecuted ends the effect of earlier redirects on the forwarding of the slot's transactions.
func (w *replyWriter) markExecuted(target route) {
	if index, isListed := slices.BinarySearch(w.resentSlots, target.slot); isListed && target.hasSlot {
		w.resentSlots = slices.Delete(w.resentSlots, index, index+1)
	}
}

// expireRedirects follows the sending of replies. A redirect ends with the input that had arrived before its reply.
func (c *connection) expireRedirects() {
	w := &c.replies
	if w.redirectedSlots == nil {
		return
	}
	arrivedEnd := c.measureArrivedInput()
	for id, end := range w.redirectedSlots {
		if end == unknownInputOffset || end > arrivedEnd {
			end = arrivedEnd
		}
		if w.redirectedSlots[id] = end; end <= c.input.consumedBytes {
			delete(w.redirectedSlots, id)
		}
	}
	if len(w.redirectedSlots) == 0 {
		w.redirectedSlots = nil
	}
}

// measureArrivedInput returns the offset in the connection's input up to which it has arrived.
func (c *connection) measureArrivedInput() int64 {
	arrivedEnd := c.input.consumedBytes + int64(len(c.input.getUnparsed())+c.socket.countUnreadBytes())
	if c.tls != nil {
		// Encrypted input is longer than its text, so this is an upper bound.
		arrivedEnd += int64(c.tls.estimateBufferedBytes())
	}
	return arrivedEnd
}
