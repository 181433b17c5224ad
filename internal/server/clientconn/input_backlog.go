package clientconn

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

// ProbeBytes are read ahead under pressure. A blocked client keeps them for good, so those of all
// connections must not pause the scheduler.
const ProbeBytes = 256

// inputBacklog is input that was read ahead.
type inputBacklog struct {
	chunks [][]byte
	memory membudget.Reservation
}

func (b *inputBacklog) isEmpty() bool { return len(b.chunks) == 0 }

// fillFrom calls read while the result fits the budget, and returns its error. It always calls it for an
// empty backlog, which reveals whether there is input.
func (b *inputBacklog) fillFrom(read func([]byte) (int, error)) (err error) {
	chunk := inputPool.Get().(*[InputBufferBytes]byte)
	defer releaseInputChunk(chunk)
	for count := 0; err == nil; {
		space := chunk[:]
		if b.memory.Budget.IsUnderPressure() {
			if space = space[:ProbeBytes]; b.memory.GetBytes() >= ProbeBytes {
				break
			}
		}
		if count, err = read(space); count > 0 {
			b.memory.Grow(count)
			b.chunks = append(b.chunks, bytes.Clone(chunk[:count]))
		}
	}
	return err
}

// moveTo requires a backlog that is not empty.
func (b *inputBacklog) moveTo(buffer []byte) (byteCount int) {
	byteCount = copy(buffer, b.chunks[0])
	b.memory.Grow(-byteCount)
	if b.chunks[0] = b.chunks[0][byteCount:]; len(b.chunks[0]) == 0 {
		b.chunks[0] = nil
		b.chunks = b.chunks[1:]
	}
	return byteCount
}

func (b *inputBacklog) release() {
	b.chunks = nil
	b.memory.Release()
}
