package shardclient

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// barrierTable lists the abandoned writes, which may still take effect. It spans all shards, because their slots may have moved.
type barrierTable struct {
	// count spares the mutex while the table is empty.
	count atomic.Int64
	mutex sync.Mutex
	// slots is keyed by Request.ConnectionID.
	slots map[uint64][]slot.Range
}

// listBarrierSlots returns the slots on which later calls must wait for the abandoned write of r.
func (r *Request) listBarrierSlots() []slot.Range {
	slots, hasSlots := r.getSlots()
	if !hasSlots || r.ConnectionID == 0 {
		return nil
	}
	ranges := []slot.Range{slots}
	for _, id := range r.OtherSlots {
		ranges = append(ranges, slot.Range{First: id, Last: id})
	}
	return ranges
}

func (r *Request) listConnectionIDs() []uint64 {
	return append([]uint64{r.ConnectionID}, r.OtherConnectionIDs...)
}

func (t *barrierTable) addBarrier(request *Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = map[uint64][]slot.Range{}
	}
	added := request.listBarrierSlots()
	for _, id := range request.listConnectionIDs() {
		for _, slots := range added {
			t.slots[id] = append(t.slots[id], slots)
			t.count.Add(1)
		}
	}
}

func (t *barrierTable) removeBarrier(request *Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removed := request.listBarrierSlots()
	for _, id := range request.listConnectionIDs() {
		for _, slots := range removed {
			if ranges := t.slots[id]; len(ranges) == 1 {
				delete(t.slots, id)
			} else {
				index := slices.Index(ranges, slots)
				t.slots[id] = slices.Delete(ranges, index, index+1)
			}
			t.count.Add(-1)
		}
	}
}

// hasBarrier reports whether an abandoned write could take effect after request.
func (t *barrierTable) hasBarrier(request *Request) bool {
	if t.count.Load() == 0 {
		return false
	}
	slots, hasSlots := request.getSlots()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	overlapsSlots := func(abandoned slot.Range) bool { return abandoned.First <= slots.Last && slots.First <= abandoned.Last }
	return hasSlots && slices.ContainsFunc(request.listConnectionIDs(), func(id uint64) bool { return slices.ContainsFunc(t.slots[id], overlapsSlots) })
}

// HasAbandonedWrite reports whether a write of Request.ConnectionID whose outcome was unknown can still take effect.
func (c *Client) HasAbandonedWrite(connectionID uint64) bool {
	return c.barriers.hasBarrier(&Request{Mode: wire.ModeSlotRange, LastSlot: slot.Count - 1, ConnectionID: connectionID})
}
