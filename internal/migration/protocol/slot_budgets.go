package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// minLargeWriteBytes is below the size of a part of a multi-entry write.
const minLargeWriteBytes = 16 << 10

// SlotBudgets confines the debt of large writes, which has no bound, to the hash tags that have had one. It does so for one tag
// of each slot, because each further tag would get a large write beyond the budget.
type SlotBudgets struct {
	allWrites, smallWrites WriteBudget
	// largeWriteTags has the hash of the first tag of each slot, and largeWriteSlots the slots that have had a second.
	largeWriteTags  map[slot.ID]uint64
	largeWriteSlots slot.Set
}

// SetRate is WriteBudget.SetRate.
func (b *SlotBudgets) SetRate(now time.Time, rate WriteRate) {
	b.allWrites.SetRate(now, rate)
	b.smallWrites.SetRate(now, rate)
}

// ChargeWrite records executed effects of byteCount bytes on a tag of slot id.
func (b *SlotBudgets) ChargeWrite(now time.Time, id slot.ID, tag, byteCount uint64) {
	if b.allWrites.ChargeWrite(now, byteCount); byteCount < minLargeWriteBytes {
		b.smallWrites.ChargeWrite(now, byteCount)
	} else if firstTag, hasTag := b.largeWriteTags[id]; !hasTag {
		if b.largeWriteTags == nil {
			b.largeWriteTags = map[slot.ID]uint64{}
		}
		b.largeWriteTags[id] = tag
	} else if firstTag != tag {
		b.largeWriteSlots.Add(id)
	}
}

// GetExhaustionEnd returns the time until which writes to any slot are, or last were, refused.
func (b *SlotBudgets) GetExhaustionEnd() time.Time { return b.allWrites.GetExhaustionEnd() }

// GetSlotExhaustionEnd is GetExhaustionEnd for a tag of slot id.
func (b *SlotBudgets) GetSlotExhaustionEnd(id slot.ID, tag uint64) time.Time {
	if firstTag, hasTag := b.largeWriteTags[id]; hasTag && firstTag == tag || b.largeWriteSlots.Contains(id) {
		return b.allWrites.GetExhaustionEnd()
	}
	return b.smallWrites.GetExhaustionEnd()
}
