package resp

import (
	"bytes"
	"errors"
	"io"
	"slices"
)

const minReplyReadBytes = 2 << 10

// ReplyReader reads whole replies from a stream. It is the client's side of the protocol.
type ReplyReader struct {
	source io.Reader
	buffer []byte
	start  int
}

// NewReplyReader returns a reader that buffers source.
func NewReplyReader(source io.Reader) *ReplyReader { return &ReplyReader{source: source} }

// CountBufferedBytes returns the number of bytes read from the source but not yet returned.
func (r *ReplyReader) CountBufferedBytes() int { return len(r.buffer) - r.start }

// ReadRaw returns the encoding of the next reply, valid until the next call.
// After a timeout of the source it can be called again.
func (r *ReplyReader) ReadRaw() ([]byte, error) {
	size := 0
	for pendingCount := 1; pendingCount > 0; {
		token, consumed, err := ParseToken(r.buffer[r.start+size:])
		if errors.Is(err, ErrIncomplete) {
			if err := r.fillBuffer(); err != nil {
				return nil, err
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		size += consumed
		pendingCount += token.CountChildren() - 1
	}
	r.start += size
	return r.buffer[r.start-size : r.start], nil
}

// ReadValue returns the next reply, which the caller may retain.
func (r *ReplyReader) ReadValue() (Value, error) {
	encoded, err := r.ReadRaw()
	if err != nil {
		return Value{}, err
	}
	value, _, err := ParseValue(bytes.Clone(encoded))
	return value, err
}

func (r *ReplyReader) fillBuffer() error {
	if r.start > 0 {
		r.buffer, r.start = r.buffer[:copy(r.buffer, r.buffer[r.start:])], 0
	}
	if cap(r.buffer)-len(r.buffer) < minReplyReadBytes {
		r.buffer = slices.Grow(r.buffer, max(len(r.buffer), 2*minReplyReadBytes))
	}
	count, err := io.ReadAtLeast(r.source, r.buffer[len(r.buffer):cap(r.buffer)], 1)
	r.buffer = r.buffer[:len(r.buffer)+count]
	return err
}

// WriteCommand appends a command in the form that clients send.
func (w *Writer) WriteCommand(args ...string) {
	w.WriteArrayHeader(len(args))
	for _, argument := range args {
		w.WriteBulkString(argument)
	}
}
