package wire

import (
	"cmp"
	"math/bits"
	"slices"
)

// roundRobinInterval gives the part of a stream's bandwidth that its transfers share equally, so that a long one still advances.
const roundRobinInterval = 4

// SendRank is the position of a transfer in a SendOrder.
type SendRank struct {
	callID uint64
	// byteCount is reduced only by the transfer's turns as the preferred one.
	byteCount uint64
}

// NewSendRank rounds byteCount up to a power of two, so that a few further bytes do not make a transfer wait for all similar ones.
func NewSendRank(callID uint64, byteCount int) SendRank {
	return SendRank{callID, 1 << bits.Len(uint(byteCount))}
}

// SendOrder decides which transfer of a stream sends its next chunk. Transfers mostly follow each other, shortest first, because with
// equal shares of a full link all would end after their deadline. Of equal ones the oldest starts.
type SendOrder struct {
	turnCount int
	// isOverloaded starts the newest instead, which has the most time left. It lasts until no transfer waits.
	isOverloaded bool
}

// RecordAbort follows the end of an incomplete transfer, as at its deadline.
func (o *SendOrder) RecordAbort() { o.isOverloaded = true }

// SelectSender returns the element of senders that has the next turn. senders are in the order of their last turns, and not empty.
func SelectSender[Sender any](order *SendOrder, senders []Sender, getRank func(Sender) *SendRank) Sender {
	order.isOverloaded = order.isOverloaded && len(senders) > 1
	if order.turnCount++; order.turnCount%roundRobinInterval == 0 {
		return senders[0]
	}
	preferred := slices.MinFunc(senders, func(a, b Sender) int {
		ageOrder := cmp.Compare(getRank(a).callID, getRank(b).callID)
		if order.isOverloaded {
			ageOrder = -ageOrder
		}
		return cmp.Or(cmp.Compare(getRank(a).byteCount, getRank(b).byteCount), ageOrder)
	})
	getRank(preferred).byteCount -= min(getRank(preferred).byteCount, MaxChunkBytes)
	return preferred
}
