package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// minLargeWriteBytes is below the size of a part of a multi-entry write.
const minLargeWriteBytes = 16 << 10

// SlotBudgets confines the debt of large writes, which has no bound, to the slots that have had one.
type SlotBudgets struct {
	allWrites, smallWrites WriteBudget
	largeWriteSlots        slot.Set
}

// SetRate is WriteBudget.SetRate.
func (b *SlotBudgets) SetRate(now time.Time, rate WriteRate) {
	b.allWrites.SetRate(now, rate)
	b.smallWrites.SetRate(now, rate)
}

// ChargeWrite records executed effects of byteCount bytes on slot id.
func (b *SlotBudgets) ChargeWrite(now time.Time, id slot.ID, byteCount uint64) {
	if b.allWrites.ChargeWrite(now, byteCount); byteCount >= minLargeWriteBytes {
		b.largeWriteSlots.Add(id)
	} else {
		b.smallWrites.ChargeWrite(now, byteCount)
	}
}

// GetExhaustionEnd returns the time until which writes to any slot are, or last were, refused.
func (b *SlotBudgets) GetExhaustionEnd() time.Time { return b.allWrites.GetExhaustionEnd() }

// GetSlotExhaustionEnd is GetExhaustionEnd for slot id.
func (b *SlotBudgets) GetSlotExhaustionEnd(id slot.ID) time.Time {
	if b.largeWriteSlots.Contains(id) {
		return b.allWrites.GetExhaustionEnd()
	}
	return b.smallWrites.GetExhaustionEnd()
}
