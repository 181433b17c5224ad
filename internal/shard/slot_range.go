package shard

import (
	"errors"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// errRangeInterrupted ends a command on a slot range, which then has execution.rangeStatus.
var errRangeInterrupted = errors.New("a slot of the range is not served here")

// getSlotRange returns Request.SlotRange of the running request without a slot, or nil.
func (x *execution) getSlotRange() *slot.Range {
	if x.shardRequest == nil {
		return nil
	}
	return x.shardRequest.SlotRange
}

// narrowSlotRange ends slots before the first slot that the shard does not own, or says why it does not own slots.First.
func (s *Shard) narrowSlotRange(slots *slot.Range) Status {
	roles := s.slots.Load()
	switch {
	case roles.importing.Contains(slots.First):
		return statusImporting
	case !roles.owned.Contains(slots.First):
		return NotOwner
	}
	unowned := slot.NewFullSet().Subtract(roles.owned)
	if id, isFound := unowned.FindNext(slots.First); isFound {
		slots.Last = min(slots.Last, id-1)
	}
	return Executed
}

// endSlotRange follows a visit of slot id that was refused with status. A write succeeds for the slots before it. A read
// fails, because it may have seen a part of the slot.
func (x *execution) endSlotRange(id slot.ID, status Status) error {
	if slots := x.getSlotRange(); x.shardRequest.IsWrite && id > slots.First && status != Fenced {
		slots.Last = id - 1
		return nil
	}
	x.rangeStatus = status
	return errRangeInterrupted
}
