package server

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// unknownInputOffset marks a redirect whose reply has not been sent.
	unknownInputOffset = -1
	// resendTimeout is the time within which a client has sent the rest of a redirected pipeline.
	resendTimeout = 10 * time.Second
	// maxRedirectExtension ends the refused reads of a connection that always has unread input.
	maxRedirectExtension = time.Second
)

// processStartTime is the origin of resentSlot.expirySeconds.
var processStartTime = time.Now()

// slotRedirect refuses a slot up to an offset in the connection's input.
type slotRedirect struct {
	inputEnd int64
	// address and isAsk are those of the first redirect. Later ones repeat them, so that the client resends in order.
	address string
	isAsk   bool
	// refusesReads follows the redirect of a route.isWriteOnReplica. It lasts until no input is left, or from
	// extendedUntil on until the input ends with a whole command.
	refusesReads  bool
	extendedUntil time.Time
}

// resentSlot is small, because a connection can have one for each slot.
type resentSlot struct {
	slot          slot.ID
	expirySeconds uint32
}

func findResentSlot(sorted []resentSlot, id slot.ID) (index int, isListed bool) {
	return slices.BinarySearchFunc(sorted, id, func(entry resentSlot, id slot.ID) int { return cmp.Compare(entry.slot, id) })
}

func isResent(sorted []resentSlot, id slot.ID) bool {
	index, isListed := findResentSlot(sorted, id)
	return isListed && uint32(time.Since(processStartTime).Seconds()) < sorted[index].expirySeconds
}

func (w *replyWriter) markRedirected(target route) {
	id := target.slot
	if !target.isLastOfPipeline {
		index, isListed := findResentSlot(w.resentSlots, id)
		if !isListed {
			w.resentSlots = slices.Insert(w.resentSlots, index, resentSlot{slot: id})
		}
		w.resentSlots[index].expirySeconds = uint32((time.Since(processStartTime) + resendTimeout).Seconds())
	}
	if w.redirectedSlots == nil {
		w.redirectedSlots = map[slot.ID]*slotRedirect{}
	}
	if w.redirectedSlots[id] == nil {
		w.redirectedSlots[id] = &slotRedirect{inputEnd: unknownInputOffset}
		w.batch.hasNewRedirect = true
	}
	if redirect := w.redirectedSlots[id]; target.isWriteOnReplica && !redirect.refusesReads {
		redirect.refusesReads, redirect.extendedUntil = true, time.Now().Add(maxRedirectExtension)
		if w.redirectedKeys == nil {
			w.redirectedKeys = newAccessedKeys()
		}
	}
}

// formatRedirect returns ASK instead of MOVED if the client must keep its slot map, or if the route prefers it.
func (w *replyWriter) formatRedirect(target route, id slot.ID, address string) string {
	isAsk := target.prefersAsk || target.watches.isActive() && target.watches.client.acceptsAsk()
	if first := w.redirectedSlots[id]; target.hasSlot {
		if first.address == "" {
			first.address, first.isAsk = address, isAsk
		}
		address, isAsk = first.address, isAsk || first.isAsk
	}
	if isAsk && target.kind != routeFirstWatch {
		return resp.FormatAsk(int(id), address)
	}
	return resp.FormatMoved(int(id), address)
}

func handleAsking(c *client, _ [][]byte) error {
	c.askingCount = 2
	return replyOK(c, nil)
}

func (w *replyWriter) isRedirected(target route) bool {
	_, isMarked := w.redirectedSlots[target.slot]
	return isMarked && target.hasSlot
}

// markExecuted ends the effect of earlier redirects on the forwarding of the slot's transactions.
func (w *replyWriter) markExecuted(target route) {
	if index, isListed := findResentSlot(w.resentSlots, target.slot); isListed && target.hasSlot {
		w.resentSlots = slices.Delete(w.resentSlots, index, index+1)
	}
}

// expireRedirects follows the sending of replies. A redirect ends with the input that had arrived before its reply.
func (c *connection) expireRedirects() {
	w := &c.replies
	if w.redirectedSlots == nil {
		return
	}
	c.client.profile.lastRedirectUnix.Store(time.Now().Unix())
	arrivedEnd, refusesReads := c.measureArrivedInput(), false
	for id, redirect := range w.redirectedSlots {
		isExtended := redirect.refusesReads && (c.isInputIncomplete || time.Now().Before(redirect.extendedUntil))
		if redirect.inputEnd == unknownInputOffset || redirect.inputEnd > arrivedEnd || isExtended {
			redirect.inputEnd = arrivedEnd
		}
		if redirect.inputEnd <= c.input.ConsumedBytes {
			delete(w.redirectedSlots, id)
		} else if redirect.refusesReads {
			refusesReads = true
		}
	}
	if !refusesReads {
		w.redirectedKeys = nil
	}
	if len(w.redirectedSlots) == 0 {
		w.redirectedSlots = nil
	}
}

// lowerInputOffset corrects an earlier result of measureArrivedInput, which is an upper bound with TLS.
func (c *connection) lowerInputOffset(offset *int64) {
	if *offset > c.input.ConsumedBytes {
		*offset = min(*offset, c.measureArrivedInput())
	}
}

// measureArrivedInput returns the offset in the connection's input up to which it has arrived.
func (c *connection) measureArrivedInput() int64 {
	return c.input.ConsumedBytes + int64(len(c.input.GetUnparsed())+c.socket.EstimateArrivedBytes())
}
