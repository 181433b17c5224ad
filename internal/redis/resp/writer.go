// Package resp implements the Redis serialization protocol, versions 2 and 3.
// It performs no I/O of its own except in ReplyReader.
package resp

import (
	"strconv"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/invariants"
	"github.com/slotkv/slotkv/internal/base/membudget"
)

// Protocol versions, as negotiated by HELLO.
const (
	Protocol2 = 2
	Protocol3 = 3
)

// Stream is a large reply that the connection produces piecewise, so that a
// slow reader holds one piece in memory instead of the whole reply.
type Stream interface {
	// WriteNext appends the next piece to w and reports whether it was the last.
	WriteNext(w *Writer) (done bool)
	// Close releases the stream's resources. It is called exactly once.
	Close()
}

// Mark is a position in a Writer's output. Marks are comparable.
type Mark struct {
	byteCount   int
	streamCount int
}

type positionedStream struct {
	offset int
	stream Stream
}

// Writer is an append-only reply buffer. The zero value writes RESP2.
type Writer struct {
	// Protocol selects the encoding of the types that RESP3 added.
	Protocol int
	// Meter, if set, is charged for a large buffer. Output that it refuses is dropped, so the caller
	// must check it before it uses the output.
	Meter *membudget.Meter
	// IsScratch charges the buffer as scratch memory.
	IsScratch bool

	buffer        []byte
	streams       []positionedStream
	streamFailure error
}

// NewWriter returns a Writer without a Meter that holds capacity bytes before it allocates again.
func NewWriter(capacity int) Writer { return Writer{buffer: make([]byte, 0, capacity)} }

// IsRESP3 reports whether w encodes version 3 of the protocol.
func (w *Writer) IsRESP3() bool { return w.Protocol == Protocol3 }

// WriteOK appends the simple string OK.
func (w *Writer) WriteOK() { w.writeVariant("+OK\r\n", "+OK\r\n") }

// WriteSimple appends a simple string. Line breaks in text become spaces.
func (w *Writer) WriteSimple(text string) { w.writeLine('+', text) }

// WriteError appends an error. text starts with its code, as in "ERR syntax
// error". Line breaks become spaces, because text may quote client input.
func (w *Writer) WriteError(text string) { w.writeLine('-', text) }

// WriteInt appends an integer.
func (w *Writer) WriteInt(value int64) { w.writeHeader(':', value) }

// WriteBulk appends a bulk string. A nil value is the empty string, not null.
func (w *Writer) WriteBulk(value []byte) {
	if w.Reserve(len(value) + 2*maxScalarBytes) {
		w.writeHeader('$', int64(len(value)))
		w.buffer = append(append(w.buffer, value...), '\r', '\n')
	}
}

// WriteBulkString appends a bulk string.
func (w *Writer) WriteBulkString(value string) {
	if w.Reserve(len(value) + 2*maxScalarBytes) {
		w.writeHeader('$', int64(len(value)))
		w.buffer = append(append(w.buffer, value...), '\r', '\n')
	}
}

// WriteBulkInt appends the decimal form of value as a bulk string.
func (w *Writer) WriteBulkInt(value int64) {
	var digits [20]byte
	w.WriteBulk(strconv.AppendInt(digits[:0], value, 10))
}

// WriteNull appends null, which is the null bulk string in RESP2.
func (w *Writer) WriteNull() { w.writeVariant("$-1\r\n", "_\r\n") }

// WriteNullArray appends null, which is the null array in RESP2.
func (w *Writer) WriteNullArray() { w.writeVariant("*-1\r\n", "_\r\n") }

// WriteBool appends a boolean, which is the integer 0 or 1 in RESP2.
func (w *Writer) WriteBool(value bool) {
	if value {
		w.writeVariant(":1\r\n", "#t\r\n")
	} else {
		w.writeVariant(":0\r\n", "#f\r\n")
	}
}

// WriteDouble appends a double, which is a bulk string in RESP2.
func (w *Writer) WriteDouble(value float64) {
	if w.IsRESP3() && w.Reserve(maxScalarBytes) {
		w.buffer = append(AppendFloat(append(w.buffer, ','), value), '\r', '\n')
		return
	}
	var digits [32]byte
	w.WriteBulk(AppendFloat(digits[:0], value))
}

// WriteVerbatim appends text in the format "txt", which is a bulk string in RESP2.
func (w *Writer) WriteVerbatim(text string) {
	w.WriteVerbatimHeader(len(text))
	if w.Reserve(len(text) + len("\r\n")) {
		w.buffer = append(append(w.buffer, text...), '\r', '\n')
	}
}

// WriteVerbatimHeader starts a verbatim string; length bytes and CRLF must follow.
func (w *Writer) WriteVerbatimHeader(length int) {
	if !w.IsRESP3() {
		w.writeHeader('$', int64(length))
		return
	}
	const format = "txt:"
	w.writeHeader('=', int64(len(format)+length))
	w.buffer = append(w.buffer, format...)
}

// WriteArrayHeader starts an array of count elements.
func (w *Writer) WriteArrayHeader(count int) { w.writeHeader('*', int64(count)) }

// WriteMapHeader starts a map of pairCount pairs, which is a flat array in RESP2.
func (w *Writer) WriteMapHeader(pairCount int) {
	if w.IsRESP3() {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.WriteArrayHeader(2 * pairCount)
	}
}

// WriteSetHeader starts a set of count elements, which is an array in RESP2.
func (w *Writer) WriteSetHeader(count int) { w.writeAggregateHeader('~', count) }

// WritePushHeader starts a push of count elements, which is an array in RESP2.
func (w *Writer) WritePushHeader(count int) { w.writeAggregateHeader('>', count) }

// WriteRaw appends bytes that are already encoded.
func (w *Writer) WriteRaw(encoded []byte) {
	if w.Reserve(len(encoded)) {
		w.buffer = membudget.AppendBytes(w.buffer, encoded)
	}
}

// WriteStream appends a reply that stream produces later. w takes ownership of
// stream: Truncate, Reset and Drain close it.
func (w *Writer) WriteStream(stream Stream) {
	w.streams = append(w.streams, positionedStream{offset: len(w.buffer), stream: stream})
}

// HasStreams reports whether w holds a stream.
func (w *Writer) HasStreams() bool { return len(w.streams) > 0 }

// HasStreamsAfter reports whether a stream has been written since mark.
func (w *Writer) HasStreamsAfter(mark Mark) bool { return len(w.streams) > mark.streamCount }

// Len returns the number of buffered bytes, which excludes streams.
func (w *Writer) Len() int { return len(w.buffer) }

// GetBytesAfter returns the output after mark, which must hold no stream. It is valid until the next write.
func (w *Writer) GetBytesAfter(mark Mark) []byte { return w.buffer[mark.byteCount:] }

// Cap returns the capacity of the buffer in bytes.
func (w *Writer) Cap() int { return cap(w.buffer) }

// Bytes returns the whole output, valid until w is next modified. It first
// expands any streams in memory, which invalidates marks taken after them.
func (w *Writer) Bytes() []byte {
	if w.HasStreams() {
		expanded := Writer{Protocol: w.Protocol}
		expanded.MoveFrom(w, Mark{}, w.GetMark())
		w.buffer, w.streams = w.buffer[:0], w.streams[:0]
		// Drain fails only if emit does.
		_ = expanded.Drain(func(piece []byte) error {
			w.WriteRaw(piece)
			return nil
		})
	}
	return w.buffer
}

// GetBufferedBytes returns the output without its streams. It is valid until the next write.
func (w *Writer) GetBufferedBytes() []byte { return w.buffer }

// GetMark returns the current end of the output.
func (w *Writer) GetMark() Mark { return Mark{byteCount: len(w.buffer), streamCount: len(w.streams)} }

// Truncate discards everything written after mark.
func (w *Writer) Truncate(mark Mark) {
	w.buffer = w.buffer[:mark.byteCount]
	for index := mark.streamCount; index < len(w.streams); index++ {
		if stream := w.takeStream(index); stream != nil {
			stream.Close()
		}
	}
	w.streams = w.streams[:mark.streamCount]
}

// DropSuffix discards the last byteCount bytes, which must follow every stream.
func (w *Writer) DropSuffix(byteCount int) { w.buffer = w.buffer[:len(w.buffer)-byteCount] }

// Shrink frees the unused capacity if that exceeds maxUnusedBytes.
func (w *Writer) Shrink(maxUnusedBytes int) {
	if cap(w.buffer)-len(w.buffer) > maxUnusedBytes {
		w.moveTo(nil)
	}
}

// Reset discards all output and keeps the protocol and the capacity.
func (w *Writer) Reset() {
	invariants.PoisonBuffer(w.buffer)
	w.Truncate(Mark{})
}

// MoveFrom appends the output of source between the marks from and to. Streams
// in that range pass to w, so the range must not be used again.
func (w *Writer) MoveFrom(source *Writer, from, to Mark) {
	for index := from.streamCount; index < to.streamCount; index++ {
		offset := len(w.buffer) + source.streams[index].offset - from.byteCount
		w.streams = append(w.streams, positionedStream{offset: offset, stream: source.takeStream(index)})
	}
	w.buffer = append(w.buffer, source.buffer[from.byteCount:to.byteCount]...)
}

// Drain passes the whole output to emit, streams piece by piece, and resets w.
// It stops at the first error of emit. emit must not retain its argument.
func (w *Writer) Drain(emit func([]byte) error) error {
	defer w.Reset()
	start := 0
	for index := range w.streams {
		end := w.streams[index].offset
		if err := w.drainStream(w.buffer[start:end], w.takeStream(index), emit); err != nil {
			return err
		}
		start = end
	}
	if start == len(w.buffer) {
		return nil
	}
	return emit(w.buffer[start:])
}

// streamPieceBytes is how much of a stream Drain gathers for one call of emit.
const streamPieceBytes = 64 << 10

func (w *Writer) drainStream(prefix []byte, stream Stream, emit func([]byte) error) error {
	defer stream.Close()
	piece := Writer{Protocol: w.Protocol}
	if len(prefix) < streamPieceBytes {
		piece.WriteRaw(prefix)
	} else if err := emit(prefix); err != nil {
		return err
	}
	for {
		done := stream.WriteNext(&piece)
		if piece.streamFailure != nil {
			return piece.streamFailure
		}
		if done || piece.Len() >= streamPieceBytes {
			if err := piece.Drain(emit); err != nil || done {
				return err
			}
		}
	}
}

// FailStream is for a Stream.WriteNext that cannot complete its reply. Drain returns err, and the connection must close.
func (w *Writer) FailStream(err error) { w.streamFailure = err }

func (w *Writer) takeStream(index int) Stream {
	stream := w.streams[index].stream
	w.streams[index].stream = nil
	return stream
}

// maxScalarBytes fits a header, an integer or a double.
const maxScalarBytes = 32

// Reserve makes room for byteCount more bytes, and reports whether the Meter admits them.
func (w *Writer) Reserve(byteCount int) bool {
	return cap(w.buffer)-len(w.buffer) >= byteCount || w.grow(byteCount)
}

func (w *Writer) grow(byteCount int) bool {
	const maxUnchargedBytes = 64 << 10
	if w.Meter == nil {
		return true // append grows the buffer.
	}
	oldCapacity := cap(w.buffer)
	capacity := bytepool.RoundCapacity(max(len(w.buffer)+byteCount, oldCapacity+oldCapacity/2))
	if capacity <= maxUnchargedBytes {
		w.moveTo(bytepool.Get(capacity))
		return true
	}
	charge := w.Meter.Charge
	if w.IsScratch {
		charge = w.Meter.ChargeScratch
	}
	if !charge(capacity) {
		return false
	}
	if capacity <= bytepool.MaxBytes {
		w.moveTo(bytepool.Get(capacity))
	} else {
		w.buffer = membudget.GrowBuffer(w.buffer, capacity)
	}
	charge(-oldCapacity)
	return true
}

func (w *Writer) moveTo(empty []byte) {
	previous := w.buffer
	w.buffer = append(empty, previous...)
	bytepool.Put(previous)
}

func (w *Writer) writeVariant(resp2, resp3 string) {
	switch {
	case !w.Reserve(maxScalarBytes):
	case w.IsRESP3():
		w.buffer = append(w.buffer, resp3...)
	default:
		w.buffer = append(w.buffer, resp2...)
	}
}

func (w *Writer) writeAggregateHeader(resp3Prefix byte, count int) {
	if w.IsRESP3() {
		w.writeHeader(resp3Prefix, int64(count))
	} else {
		w.WriteArrayHeader(count)
	}
}

func (w *Writer) writeHeader(prefix byte, value int64) {
	switch {
	case !w.Reserve(maxScalarBytes):
	case uint64(value) < 10:
		w.buffer = append(w.buffer, prefix, '0'+byte(value), '\r', '\n')
	case uint64(value) < 100:
		w.buffer = append(w.buffer, prefix, '0'+byte(value/10), '0'+byte(value%10), '\r', '\n')
	case uint64(value) < 1000:
		w.buffer = append(w.buffer, prefix, '0'+byte(value/100), '0'+byte(value/10%10), '0'+byte(value%10), '\r', '\n')
	default:
		w.buffer = append(strconv.AppendInt(append(w.buffer, prefix), value, 10), '\r', '\n')
	}
}

func (w *Writer) writeLine(prefix byte, text string) {
	if !w.Reserve(len(text) + maxScalarBytes) {
		return
	}
	start := len(w.buffer)
	w.buffer = append(append(w.buffer, prefix), text...)
	for index := start; index < len(w.buffer); index++ {
		if w.buffer[index] == '\r' || w.buffer[index] == '\n' {
			w.buffer[index] = ' '
		}
	}
	w.buffer = append(w.buffer, '\r', '\n')
}
