package clientconn

import (
	"bytes"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	InputBufferBytes = 16 << 10
	maxGrowthFactor  = 4
)

// MaxCommandBytes bounds one command, and all commands of one transaction.
const MaxCommandBytes = command.MaxEffectBytes + 16<<20

// These are the limits of a connection's parser.
var (
	AuthenticatedLimits   = resp.Limits{MaxArgumentCount: 1 << 20, MaxArgumentBytes: command.MaxArgumentBytes, MaxCommandBytes: MaxCommandBytes}
	UnauthenticatedLimits = resp.Limits{MaxArgumentCount: 10, MaxArgumentBytes: 1 << 10, MaxCommandBytes: 4 << 10}
)

var inputPool = sync.Pool{New: func() any { return new([InputBufferBytes]byte) }}

func releaseInputChunk(chunk *[InputBufferBytes]byte) {
	invariants.PoisonBuffer(chunk[:])
	inputPool.Put(chunk)
}

// InputBuffer holds received bytes until they are parsed. It grows with the
// bytes that arrive, to at most maxGrowthFactor times those, whatever length the client announces.
type InputBuffer struct {
	pooled *[InputBufferBytes]byte
	// reserved is the buffer of Reserve.
	reserved []byte
	data     []byte
	start    int
	// ConsumedBytes counts from the start of the connection.
	ConsumedBytes int64
	// Memory accounts for a buffer other than the pooled one.
	Memory membudget.Reservation
}

func (b *InputBuffer) GetUnparsed() []byte { return b.data[b.start:] }

func (b *InputBuffer) IsEmpty() bool { return b.start == len(b.data) }

func (b *InputBuffer) Consume(byteCount int) {
	b.start += byteCount
	b.ConsumedBytes += int64(byteCount)
}

// GetFreeSpace returns room for a read, or nil if the budget has none. It
// invalidates the arguments of earlier commands.
func (b *InputBuffer) GetFreeSpace(announcedBytes int) []byte {
	if cap(b.data) < InputBufferBytes {
		b.pooled = inputPool.Get().(*[InputBufferBytes]byte)
		b.data, b.start = append(b.pooled[:0], b.GetUnparsed()...), 0
	}
	if b.start > 0 {
		unparsedBytes := copy(b.data, b.GetUnparsed())
		invariants.PoisonBuffer(b.data[unparsedBytes:])
		b.data, b.start = b.data[:unparsedBytes], 0
	}
	if len(b.data) == cap(b.data) {
		const doublingLimit = 1 << 20
		growth := max(min(cap(b.data), doublingLimit), cap(b.data)/2)
		// A long argument ends in a buffer of its own size, after few copies.
		if missingBytes := announcedBytes - cap(b.data); missingBytes > doublingLimit {
			growth = min(missingBytes+InputBufferBytes, (maxGrowthFactor-1)*cap(b.data))
		}
		if cap(b.data) <= MaxCommandBytes {
			growth = min(growth, MaxCommandBytes+InputBufferBytes-cap(b.data))
		}
		if !b.Memory.TryGrow(growth) {
			return nil
		}
		b.data = membudget.GrowBuffer(b.data, cap(b.data)+growth)
	}
	return b.data[len(b.data):cap(b.data)]
}

// Reserve raises the capacity to byteCount, if the budget has room. It invalidates the arguments of earlier commands.
func (b *InputBuffer) Reserve(byteCount int) {
	if cap(b.data) < byteCount && b.reserved == nil && b.Memory.TryGrow(byteCount) {
		b.reserved = bytepool.Get(byteCount)
		b.data, b.start = append(b.reserved, b.GetUnparsed()...), 0
	}
}

// Extend adds byteCount bytes of the free space to the unparsed input.
func (b *InputBuffer) Extend(byteCount int) { b.data = b.data[:len(b.data)+byteCount] }

func (b *InputBuffer) ReleaseIfEmpty() {
	if b.IsEmpty() {
		b.Release()
	}
}

// Shrink replaces a buffer that is mostly unused by one that just holds the unparsed input. It then
// counts as part of the connection.
func (b *InputBuffer) Shrink() {
	if unparsed := b.GetUnparsed(); len(unparsed) == 0 {
		b.Release()
	} else if len(unparsed) <= min(cap(b.data)/2, InputBufferBytes) {
		kept := slices.Clip(bytes.Clone(unparsed))
		b.Release()
		b.data = kept
	}
}

func (b *InputBuffer) Release() {
	if b.pooled != nil {
		releaseInputChunk(b.pooled)
	}
	bytepool.Put(b.reserved)
	b.pooled, b.reserved, b.data, b.start = nil, nil, nil, 0
	b.Memory.Release()
}
