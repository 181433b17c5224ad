package shardclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
)

// maxWaitOrderDelay bounds the time for which the writes of a slot stay behind waits that cannot be queued again.
const maxWaitOrderDelay = 250 * time.Millisecond

// waitOrder keeps a push from reaching a new owner or leader before the waits that an earlier one had queued. It spans all shards.
type waitOrder struct {
	// slots has nil for a slot that has had no wait.
	slots [slot.Count]atomic.Pointer[slotWaits]
}

// slotWaits holds the waits of one slot that a node has queued at least once.
type slotWaits struct {
	mutex sync.Mutex
	// nodes has the address of the node that queues each wait, or "" between two.
	nodes map[*Call]string
	// countsByNode counts the values of nodes.
	countsByNode map[string]int
	// delayedSince is zero unless a write has been delayed since all waits were last on one node.
	delayedSince time.Time
}

// recordNode sets the node that queues call. It reports whether that has ended the delay of the slot's writes.
func (o *waitOrder) recordNode(call *Call, address string) (hasEndedDelay bool) {
	pointer := &o.slots[call.Request.Slot]
	if pointer.Load() == nil {
		pointer.CompareAndSwap(nil, &slotWaits{nodes: map[*Call]string{}, countsByNode: map[string]int{}})
	}
	w := pointer.Load()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeWaitLocked(call)
	w.nodes[call], call.isInWaitOrder = address, true
	w.countsByNode[address]++
	hasEndedDelay = address != "" && len(w.countsByNode) == 1 && !w.delayedSince.IsZero()
	if hasEndedDelay {
		w.delayedSince = time.Time{}
	}
	return hasEndedDelay
}

func (o *waitOrder) removeWait(call *Call) {
	w := o.slots[call.Request.Slot].Load()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeWaitLocked(call)
	if len(w.nodes) == 0 {
		w.delayedSince = time.Time{}
	}
}

func (w *slotWaits) removeWaitLocked(call *Call) {
	if !call.isInWaitOrder {
		return
	}
	address := w.nodes[call]
	delete(w.nodes, call)
	if w.countsByNode[address]--; w.countsByNode[address] == 0 {
		delete(w.countsByNode, address)
	}
	call.isInWaitOrder = false
}

// delaysRequest reports whether request could pass a wait if it were sent to the node at address now.
func (o *waitOrder) delaysRequest(request *Request, address string, now time.Time) bool {
	if !request.IsWrite || !request.Mode.RunsClientCommands() {
		return false
	}
	isDelayed := false
	for slots := range request.iterateSlots {
		if w := o.slots[slots.First].Load(); w != nil && w.delaysWrite(address, now) {
			isDelayed = true
		}
	}
	return isDelayed
}

func (w *slotWaits) delaysWrite(address string, now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.countsByNode[address] == len(w.nodes) {
		w.delayedSince = time.Time{}
		return false
	}
	if w.delayedSince.IsZero() {
		w.delayedSince = now
	}
	return now.Sub(w.delayedSince) < maxWaitOrderDelay
}

// updateWaitOrder follows each event of call.
func (s *shardClient) updateWaitOrder(call *Call) {
	switch state := &call.retry; {
	case !call.isInWaitOrder:
	case state.Phase == retry.Finished || state.IsStopping:
		s.client.waitOrder.removeWait(call)
	case state.Phase != retry.Sent:
		s.client.waitOrder.recordNode(call, "")
	}
}
