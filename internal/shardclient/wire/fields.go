package wire

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// The append functions omit a field that has its zero value.

func appendUint(buffer []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

func appendBool(buffer []byte, number protowire.Number, value bool) []byte {
	return appendUint(buffer, number, protowire.EncodeBool(value))
}

func appendBytes[T string | []byte](buffer []byte, number protowire.Number, value T) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendLength(buffer, number, len(value)), value...)
}

// appendNested appends an encoded message, even an empty one.
func appendNested(buffer []byte, number protowire.Number, message []byte) []byte {
	return append(appendLength(buffer, number, len(message)), message...)
}

func appendLength(buffer []byte, number protowire.Number, byteCount int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(byteCount))
}

// fieldReader iterates over the fields of a message. The first error ends the iteration.
type fieldReader struct {
	rest []byte
	err  error

	number   protowire.Number
	wireType protowire.Type
	integer  uint64
	bytes    []byte
}

func (r *fieldReader) readField() (isRead bool) {
	if len(r.rest) == 0 || r.err != nil {
		return false
	}
	var length int
	r.number, r.wireType, length = protowire.ConsumeTag(r.rest)
	if length >= 0 {
		r.rest = r.rest[length:]
		switch r.wireType {
		case protowire.VarintType:
			r.integer, length = protowire.ConsumeVarint(r.rest)
		case protowire.BytesType:
			r.bytes, length = protowire.ConsumeBytes(r.rest)
		default:
			length = protowire.ConsumeFieldValue(r.number, r.wireType, r.rest)
		}
	}
	if length < 0 {
		r.recordError(protowire.ParseError(length))
		return false
	}
	r.rest = r.rest[length:]
	return true
}

func (r *fieldReader) recordError(err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("field %d: %w", r.number, err)
	}
}

func (r *fieldReader) checkType(expected protowire.Type) bool {
	if r.wireType != expected {
		r.recordError(fmt.Errorf("wire type is %d, expected %d", r.wireType, expected))
	}
	return r.err == nil
}

func (r *fieldReader) getBounded(limit uint64) uint64 {
	if !r.checkType(protowire.VarintType) {
		return 0
	}
	if r.integer > limit {
		r.recordError(fmt.Errorf("value %d exceeds the limit of %d", r.integer, limit))
		return 0
	}
	return r.integer
}

func (r *fieldReader) getUint64() uint64     { return r.getBounded(math.MaxUint64) }
func (r *fieldReader) getUint32() uint32     { return uint32(r.getBounded(math.MaxUint32)) }
func (r *fieldReader) getUint8() uint8       { return uint8(r.getBounded(math.MaxUint8)) }
func (r *fieldReader) getInt() int           { return int(r.getBounded(math.MaxInt32)) }
func (r *fieldReader) getBool() bool         { return r.getBounded(1) == 1 }
func (r *fieldReader) getSlot() slot.ID      { return slot.ID(r.getBounded(slot.Count - 1)) }
func (r *fieldReader) getShard() api.ShardID { return api.ShardID(r.getUint32()) }
func (r *fieldReader) getString() string     { return string(r.getBytes()) }

// getBytes aliases the message, and returns nil for an empty value.
func (r *fieldReader) getBytes() []byte {
	if !r.checkType(protowire.BytesType) || len(r.bytes) == 0 {
		return nil
	}
	return r.bytes[:len(r.bytes):len(r.bytes)]
}

func (r *fieldReader) getError(messageName string) error {
	if r.err == nil {
		return nil
	}
	return fmt.Errorf("malformed %s: %w", messageName, r.err)
}
