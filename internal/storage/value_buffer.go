package storage

import "github.com/slotkv/slotkv/internal/base/bytepool"

const (
	// retainedValueBytes serves the Txns that read a few small cached values.
	retainedValueBytes = 4 << 10
	borrowedValueBytes = 64 << 10
	// minFreeValueBytes fits a packed string. A larger value may get an allocation of its own.
	minFreeValueBytes = 17 << 10
	// maxBorrowedCount bounds what a Txn holds. The collector frees the later results that it has dropped.
	maxBorrowedCount = 8
)

// valueBuffer holds the results of the lookups of one Txn.
type valueBuffer struct {
	// free is empty, and its capacity receives the next result.
	free     []byte
	retained []byte
	borrowed [][]byte
}

// reserve precedes a lookup whose result is likely to be large.
func (b *valueBuffer) reserve() {
	if cap(b.free) >= minFreeValueBytes {
		return
	}
	if b.free = bytepool.Get(borrowedValueBytes); len(b.borrowed) < maxBorrowedCount {
		b.borrowed = append(b.borrowed, b.free)
	}
}

// takeValue receives the result of appending a value to free.
func (b *valueBuffer) takeValue(value []byte) []byte {
	switch {
	case len(value) <= cap(b.free):
		b.free = value[len(value):]
	case b.retained == nil:
		b.retained = make([]byte, 0, retainedValueBytes)
		b.free = b.retained
	default:
		b.reserve()
	}
	return value[:len(value):len(value)]
}

// reset invalidates all results.
func (b *valueBuffer) reset() {
	for i, buffer := range b.borrowed {
		bytepool.Put(buffer)
		b.borrowed[i] = nil
	}
	b.free, b.borrowed = b.retained, b.borrowed[:0]
}
