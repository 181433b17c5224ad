package shard

import "github.com/slotkv/slotkv/internal/base/slot"

// RefuseDirectWrites replaces the slots whose writes on direct connections must be refused. The excess of a router waits there instead.
func (s *Shard) RefuseDirectWrites(slots slot.Set) {
	if slots.IsEmpty() {
		s.refusedSlots.Store(nil)
	} else {
		s.refusedSlots.Store(new(slots))
	}
}

// RefusesDirectWrite reports whether id is among the slots of RefuseDirectWrites.
func (s *Shard) RefusesDirectWrite(id slot.ID) bool {
	refused := s.refusedSlots.Load()
	return refused != nil && refused.Contains(id)
}
