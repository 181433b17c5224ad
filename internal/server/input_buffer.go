package server

import (
	"bytes"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

const (
	inputBufferBytes = 16 << 10
	maxGrowthFactor  = 4
)

var inputPool = sync.Pool{New: func() any { return new([inputBufferBytes]byte) }}

// inputBuffer holds received bytes until they are parsed. It grows with the
// bytes that arrive, to at most maxGrowthFactor times those, whatever length the client announces.
type inputBuffer struct {
	pooled *[inputBufferBytes]byte
	data   []byte
	start  int
	// consumedBytes counts from the start of the connection.
	consumedBytes int64
	// memory accounts for a buffer other than the pooled one.
	memory membudget.Reservation
}

func (b *inputBuffer) getUnparsed() []byte { return b.data[b.start:] }

func (b *inputBuffer) isEmpty() bool { return b.start == len(b.data) }

func (b *inputBuffer) consume(byteCount int) {
	b.start += byteCount
	b.consumedBytes += int64(byteCount)
}

// getFreeSpace returns room for a read, or nil if the budget has none. It
// invalidates the arguments of earlier commands.
func (b *inputBuffer) getFreeSpace(announcedBytes int) []byte {
	if cap(b.data) < inputBufferBytes {
		b.pooled = inputPool.Get().(*[inputBufferBytes]byte)
		b.data, b.start = append(b.pooled[:0], b.getUnparsed()...), 0
	}
	if b.start > 0 {
		b.data, b.start = b.data[:copy(b.data, b.getUnparsed())], 0
	}
	if len(b.data) == cap(b.data) {
		const doublingLimit = 1 << 20
		growth := max(min(cap(b.data), doublingLimit), cap(b.data)/2)
		// A long argument ends in a buffer of its own size, after few copies.
		if missingBytes := announcedBytes - cap(b.data); missingBytes > doublingLimit {
			growth = min(missingBytes+inputBufferBytes, (maxGrowthFactor-1)*cap(b.data))
		}
		if cap(b.data) <= maxCommandBytes {
			growth = min(growth, maxCommandBytes+inputBufferBytes-cap(b.data))
		}
		if !b.memory.TryGrow(growth) {
			return nil
		}
		b.data = membudget.GrowBuffer(b.data, cap(b.data)+growth)
	}
	return b.data[len(b.data):cap(b.data)]
}

// extend adds byteCount bytes of the free space to the unparsed input.
func (b *inputBuffer) extend(byteCount int) { b.data = b.data[:len(b.data)+byteCount] }

func (b *inputBuffer) releaseIfEmpty() {
	if b.isEmpty() {
		b.release()
	}
}

// shrink replaces a buffer that is mostly unused by one that just holds the unparsed input. It then
// counts as part of the connection.
func (b *inputBuffer) shrink() {
	if unparsed := b.getUnparsed(); len(unparsed) == 0 {
		b.release()
	} else if len(unparsed) <= min(cap(b.data)/2, inputBufferBytes) {
		kept := slices.Clip(bytes.Clone(unparsed))
		b.release()
		b.data = kept
	}
}

func (b *inputBuffer) release() {
	if b.pooled != nil {
		inputPool.Put(b.pooled)
	}
	b.pooled, b.data, b.start = nil, nil, 0
	b.memory.Release()
}
