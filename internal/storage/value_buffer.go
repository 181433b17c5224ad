package storage

import (
	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/invariants"
)

const (
	// retainedValueBytes serves the Txns that read a few small cached values.
	retainedValueBytes = 4 << 10
	borrowedValueBytes = 64 << 10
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

// reserveBytes makes room for a result of byteCount bytes, unless no borrowed buffer could hold it.
func (b *valueBuffer) reserveBytes(byteCount int) {
	switch {
	case byteCount <= cap(b.free) || byteCount > borrowedValueBytes:
	case b.retained == nil && byteCount <= retainedValueBytes:
		b.retained = make([]byte, 0, retainedValueBytes)
		b.free = b.retained
	default:
		if b.free = bytepool.Get(borrowedValueBytes); len(b.borrowed) < maxBorrowedCount {
			b.borrowed = append(b.borrowed, b.free)
		}
	}
}

// CopyValue implements pointread.Copier.
func (b *valueBuffer) CopyValue(value []byte) []byte {
	b.reserveBytes(len(value))
	if value = append(b.free, value...); len(value) <= cap(b.free) {
		b.free = value[len(value):]
	}
	return value[:len(value):len(value)]
}

// reset invalidates all results.
func (b *valueBuffer) reset() {
	for i, buffer := range b.borrowed {
		bytepool.Put(buffer)
		b.borrowed[i] = nil
	}
	invariants.PoisonBuffer(b.retained[:cap(b.retained)])
	b.free, b.borrowed = b.retained, b.borrowed[:0]
}
