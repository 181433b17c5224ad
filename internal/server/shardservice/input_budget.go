package shardservice

import (
	"container/list"
	"sync"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// unchargedInputBytes count as part of the connection, as for a direct client.
	unchargedInputBytes = clientconn.InputBufferBytes
	// inputBudgetDivisor derives the size of the inputBudget from that of client memory.
	inputBudgetDivisor = 4
	// minInputBudgetBytes holds several frames of the largest size.
	minInputBudgetBytes = 4 * wire.MaxBodyBytes
)

// inputBudget bounds the client memory of the incomplete frames and the logins of all streams. It makes room by closing the
// streams that have not completed a frame for the longest time. A refusal would let idle streams exclude the routers.
type inputBudget struct {
	limitBytes int

	mutex  sync.Mutex
	memory membudget.Reservation
	// holders lists each *inputCharge that is not 0, the next to be closed first.
	holders list.List
}

// inputCharge is one stream's part of the inputBudget, whose mutex guards element and byteCount.
type inputCharge struct {
	conn      *clientconn.Conn
	element   *list.Element
	byteCount int
	// isUsed belongs to the stream. It is false only if byteCount is 0.
	isUsed bool
}

// setCharge follows each read of a stream. hasProgress means that the read has completed a frame.
func (b *inputBudget) setCharge(charge *inputCharge, byteCount int, hasProgress bool) {
	if byteCount <= unchargedInputBytes {
		byteCount = 0
	}
	if byteCount == 0 && !charge.isUsed {
		return
	}
	charge.isUsed = byteCount > 0
	for _, conn := range b.updateHolders(charge, byteCount, hasProgress) {
		conn.Kill()
	}
}

func (b *inputBudget) updateHolders(charge *inputCharge, byteCount int, hasProgress bool) (evicted []*clientconn.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount == 0 || hasProgress {
		b.removeHolder(charge)
	}
	if byteCount > 0 && charge.element == nil {
		charge.element = b.holders.PushBack(charge)
	}
	b.memory.Grow(byteCount - charge.byteCount)
	charge.byteCount = byteCount
	for b.memory.GetBytes() > b.limitBytes {
		oldest := b.holders.Front().Value.(*inputCharge)
		b.removeHolder(oldest)
		evicted = append(evicted, oldest.conn)
	}
	return evicted
}

func (b *inputBudget) removeHolder(charge *inputCharge) {
	if charge.element != nil {
		b.holders.Remove(charge.element)
		b.memory.Grow(-charge.byteCount)
		charge.element, charge.byteCount = nil, 0
	}
}
