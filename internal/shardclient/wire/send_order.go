package wire

import (
	"cmp"
	"slices"
)

// roundRobinInterval gives the part of a stream's bandwidth that its transfers share equally, so that a long one still advances.
const roundRobinInterval = 4

// SendRank is the position of a transfer in a SendOrder.
type SendRank struct {
	CallID uint64
	// ByteCount starts as the size of the transfer. Only its turns as the preferred one reduce it.
	ByteCount int
}

// SendOrder decides which transfer of a stream sends its next chunk. Transfers mostly follow each other, shortest first, because with
// equal shares of a full link all would end after their deadline. Of equal ones the newest starts, which has the most time left.
type SendOrder struct{ turnCount int }

// SelectSender returns the element of senders that has the next turn. senders are in the order of their last turns, and not empty.
func SelectSender[Sender any](order *SendOrder, senders []Sender, getRank func(Sender) *SendRank) Sender {
	if order.turnCount++; order.turnCount%roundRobinInterval == 0 {
		return senders[0]
	}
	preferred := slices.MinFunc(senders, func(a, b Sender) int {
		return cmp.Or(cmp.Compare(getRank(a).ByteCount, getRank(b).ByteCount), cmp.Compare(getRank(b).CallID, getRank(a).CallID))
	})
	getRank(preferred).ByteCount -= MaxChunkBytes
	return preferred
}
