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
	slots, hasSlots := request.getSlots()
	if !hasSlots || request.ConnectionID == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = map[uint64][]slot.Range{}
	}
	t.slots[request.ConnectionID] = append(t.slots[request.ConnectionID], slots)
	t.count.Add(1)
}

func (t *barrierTable) removeBarrier(request *Request) {
	slots, hasSlots := request.getSlots()
	if !hasSlots || request.ConnectionID == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ranges := t.slots[request.ConnectionID]; len(ranges) == 1 {
		delete(t.slots, request.ConnectionID)
	} else {
		index := slices.Index(ranges, slots)
		t.slots[request.ConnectionID] = slices.Delete(ranges, index, index+1)
	}
	t.count.Add(-1)
}

// hasBarrier reports whether an abandoned write could take effect after request.
func (t *barrierTable) hasBarrier(request *Request) bool {
	if t.count.Load() == 0 {
		return false
	}
	slots, hasSlots := request.getSlots()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return hasSlots && slices.ContainsFunc(t.slots[request.ConnectionID], func(abandoned slot.Range) bool {
		return abandoned.First <= slots.Last && slots.First <= abandoned.Last
	})
}

// HasAbandonedWrite reports whether a write of Request.ConnectionID whose outcome was unknown can still take effect.
func (c *Client) HasAbandonedWrite(connectionID uint64) bool {
	return c.barriers.hasBarrier(&Request{Mode: wire.ModeSlotRange, LastSlot: slot.Count - 1, ConnectionID: connectionID})
}
