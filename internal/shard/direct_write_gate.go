package shard

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// DirectWriteGate counts and refuses the writes of direct connections to moving slots. A router's writes bypass it, because
// a failover elsewhere can look like a queue in the clients, and a router must hide that. It is safe for concurrent use.
type DirectWriteGate struct {
	// These are nil for no slot.
	countedSlots, refusedSlots atomic.Pointer[slot.Set]
	writeCount                 atomic.Int64
}

// GetDirectWriteGate returns the shard's DirectWriteGate.
func (s *Shard) GetDirectWriteGate() *DirectWriteGate { return &s.directWriteGate }

// CountWrites returns the cumulative number of writes to counted slots, and makes slots the counted ones.
func (g *DirectWriteGate) CountWrites(slots slot.Set) int64 {
	storeSlots(&g.countedSlots, slots)
	return g.writeCount.Load()
}

// SetRefusedSlots replaces the refused slots, which must be counted ones.
func (g *DirectWriteGate) SetRefusedSlots(slots slot.Set) { storeSlots(&g.refusedSlots, slots) }

// AdmitWrite reports whether a write to slot id may run.
func (g *DirectWriteGate) AdmitWrite(id slot.ID) bool {
	if counted := g.countedSlots.Load(); counted == nil || !counted.Contains(id) {
		return true
	}
	g.writeCount.Add(1)
	refused := g.refusedSlots.Load()
	return refused == nil || !refused.Contains(id)
}

func storeSlots(target *atomic.Pointer[slot.Set], slots slot.Set) {
	if slots.IsEmpty() {
		target.Store(nil)
	} else {
		target.Store(new(slots))
	}
}
