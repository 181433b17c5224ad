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

func (t *barrierTable) addBarrier(request *Request) {
	if request.ConnectionID == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = map[uint64][]slot.Range{}
	}
	for slots := range request.iterateSlots {
		t.slots[request.ConnectionID] = append(t.slots[request.ConnectionID], slots)
		t.count.Add(1)
	}
}

func (t *barrierTable) removeBarrier(request *Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots[request.ConnectionID] == nil {
		return
	}
	ranges := t.slots[request.ConnectionID]
	for slots := range request.iterateSlots {
		index := slices.Index(ranges, slots)
		ranges = slices.Delete(ranges, index, index+1)
		t.count.Add(-1)
	}
	if t.slots[request.ConnectionID] = ranges; len(ranges) == 0 {
		delete(t.slots, request.ConnectionID)
	}
}

// hasBarrier reports whether an abandoned write could take effect after request.
func (t *barrierTable) hasBarrier(request *Request) bool {
	if t.count.Load() == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for slots := range request.iterateSlots {
		if slices.ContainsFunc(t.slots[request.ConnectionID], func(abandoned slot.Range) bool {
			return abandoned.First <= slots.Last && slots.First <= abandoned.Last
		}) {
			return true
		}
	}
	return false
}

// HasAbandonedWrite reports whether a write of Request.ConnectionID whose outcome was unknown can still take effect.
func (c *Client) HasAbandonedWrite(connectionID uint64) bool {
	return c.barriers.hasBarrier(&Request{Mode: wire.ModeSlotRange, LastSlot: slot.Count - 1, ConnectionID: connectionID})
}
