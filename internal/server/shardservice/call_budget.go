package shardservice

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// callBudget bounds the memory of the calls that have been read and not answered. It is separate from client memory, so that
// one large request cannot cause their refusal.
type callBudget struct {
	freeBytes atomic.Int64
	slotBytes [slot.Count]atomic.Int64
}

// hasRoom limits a slot to as much as remains for all others, so an overloaded or held slot causes no refusal on those.
func (b *callBudget) hasRoom(id slot.ID, byteCount int) bool {
	return b.slotBytes[id].Load()+int64(byteCount) <= b.freeBytes.Load()
}

// addBytes returns memory if byteCount is negative.
func (b *callBudget) addBytes(id slot.ID, byteCount int) {
	b.slotBytes[id].Add(int64(byteCount))
	b.freeBytes.Add(-int64(byteCount))
}
