// Package effects encodes the blind writes that log entries, snapshots and backups carry. It does not depend on the storage engine.
package effects

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// Effects is an encoded list of blind writes. The concatenation of two Effects
// is valid and applies both in order. The log entry or stream that contains
// Effects carries their format version.
//
//	effects   = group*
//	group     = slot:u16 length:u32 operationCount:u32 operation+   (little-endian)
//	operation = kind:u8 keyLength:uvarint valueLength:uvarint key value
//
// Every method except Validate requires well-formed input.
type Effects []byte

const (
	// GroupHeaderBytes is the size of the header of a group.
	GroupHeaderBytes = 10
	// SlotLimit is the exclusive upper bound of the slots and the two pseudo-slots.
	SlotLimit = slot.Count + 2
)

// OperationKind identifies the type of an Operation. The values are stored.
type OperationKind uint8

const (
	OperationPut         OperationKind = 1
	OperationDelete      OperationKind = 2
	OperationDeleteRange OperationKind = 3
)

// Operation is one decoded write. Its slices alias the Effects.
type Operation struct {
	Slot slot.ID
	Kind OperationKind
	// Key is the inclusive lower bound for OperationDeleteRange.
	Key []byte
	// Value is the exclusive upper bound for OperationDeleteRange, where an
	// empty bound is the end of the slot.
	Value []byte
}

// Group is a run of operations on one slot.
type Group struct {
	Slot           slot.ID
	OperationCount int
	// Effects is the encoded group, header included.
	Effects Effects
}

// IterateGroups yields the groups in order.
func (e Effects) IterateGroups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for remaining := e; len(remaining) > 0; {
			id, length, count := decodeGroupHeader(remaining)
			end := GroupHeaderBytes + length
			if !yield(Group{Slot: id, OperationCount: count, Effects: remaining[:end:end]}) {
				return
			}
			remaining = remaining[end:]
		}
	}
}

// IterateOperations yields the operations of all groups in order.
func (e Effects) IterateOperations() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for group := range e.IterateGroups() {
			for body := group.Effects[GroupHeaderBytes:]; len(body) > 0; {
				operation, size := DecodeOperation(body)
				if size == 0 {
					panic(fmt.Sprintf("storage: malformed operation in effects of slot %d", group.Slot))
				}
				operation.Slot = group.Slot
				if !yield(operation) {
					return
				}
				body = body[size:]
			}
		}
	}
}

// Validate returns an error unless e is well-formed.
func (e Effects) Validate() error {
	for offset := 0; offset < len(e); {
		if len(e)-offset < GroupHeaderBytes {
			return fmt.Errorf("effects: truncated group header at offset %d", offset)
		}
		id, length, count := decodeGroupHeader(e[offset:])
		body := e[offset+GroupHeaderBytes:]
		if id >= SlotLimit || length == 0 || length > len(body) {
			return fmt.Errorf("effects: invalid group at offset %d: slot %d, length %d", offset, id, length)
		}
		if err := validateOperations(body[:length], count); err != nil {
			return fmt.Errorf("effects: group at offset %d: %w", offset, err)
		}
		offset += GroupHeaderBytes + length
	}
	return nil
}

func validateOperations(body []byte, expectedCount int) error {
	count := 0
	for ; len(body) > 0; count++ {
		operation, size := DecodeOperation(body)
		if size == 0 || !operation.isValid() {
			return fmt.Errorf("operation %d is malformed", count)
		}
		body = body[size:]
	}
	if count != expectedCount {
		return fmt.Errorf("operation count is %d, expected %d", count, expectedCount)
	}
	return nil
}

func (o Operation) isValid() bool {
	switch o.Kind {
	case OperationPut:
		return true
	case OperationDelete:
		return len(o.Value) == 0
	case OperationDeleteRange:
		return IsBelowUpper(o.Key, o.Value)
	}
	return false
}

// AppendPut appends a group that sets key to value.
func AppendPut(dst Effects, id slot.ID, key, value []byte) Effects {
	return appendGroup(dst, Operation{Slot: id, Kind: OperationPut, Key: key, Value: value})
}

// AppendDelete appends a group that deletes key.
func AppendDelete(dst Effects, id slot.ID, key []byte) Effects {
	return appendGroup(dst, Operation{Slot: id, Kind: OperationDelete, Key: key})
}

// AppendDeleteRange appends a group that deletes [lower, upper), unless that
// range is empty. An empty upper bound is the end of the slot.
func AppendDeleteRange(dst Effects, id slot.ID, lower, upper []byte) Effects {
	if !IsBelowUpper(lower, upper) {
		return dst
	}
	return appendGroup(dst, Operation{Slot: id, Kind: OperationDeleteRange, Key: lower, Value: upper})
}

func appendGroup(dst Effects, operation Operation) Effects {
	builder := Builder{Effects: dst}
	builder.Append(operation)
	return builder.Effects
}

// Builder appends operations to Effects, and puts consecutive
// operations on one slot in one group.
type Builder struct {
	Effects Effects

	groupOffset    int
	groupSlot      slot.ID
	operationCount int // of the open group; 0 if there is none
}

// Append copies operation to the end of b.Effects.
func (b *Builder) Append(operation Operation) {
	if b.operationCount == 0 || b.groupSlot != operation.Slot {
		b.groupOffset, b.groupSlot, b.operationCount = len(b.Effects), operation.Slot, 0
		var header [GroupHeaderBytes]byte
		b.Effects = append(b.Effects, header[:]...)
	}
	b.operationCount++
	b.Effects = AppendOperation(b.Effects, operation.Kind, operation.Key, operation.Value)
	EncodeGroupHeader(b.Effects[b.groupOffset:], b.groupSlot, b.operationCount)
}

// EncodeGroupHeader fills in the header of group, which ends at len(group).
func EncodeGroupHeader(group []byte, id slot.ID, operationCount int) {
	binary.LittleEndian.PutUint16(group, uint16(id))
	binary.LittleEndian.PutUint32(group[2:], uint32(len(group)-GroupHeaderBytes))
	binary.LittleEndian.PutUint32(group[6:], uint32(operationCount))
}

func decodeGroupHeader(group []byte) (id slot.ID, length, operationCount int) {
	return slot.ID(binary.LittleEndian.Uint16(group)),
		int(binary.LittleEndian.Uint32(group[2:])),
		int(binary.LittleEndian.Uint32(group[6:]))
}

// AppendOperation appends one encoded operation, without a group header.
func AppendOperation(dst []byte, kind OperationKind, key, value []byte) []byte {
	return append(AppendOperationKey(dst, kind, key, len(value)), value...)
}

// AppendOperationKey appends all of an operation but its value.
func AppendOperationKey(dst []byte, kind OperationKind, key []byte, valueLength int) []byte {
	dst = append(dst, byte(kind))
	dst = binary.AppendUvarint(dst, uint64(len(key)))
	return append(binary.AppendUvarint(dst, uint64(valueLength)), key...)
}

// DecodeOperation decodes the first operation of the non-empty body. The size
// is 0 if the operation is truncated.
func DecodeOperation(body []byte) (operation Operation, size int) {
	keyLength, keyLengthBytes := binary.Uvarint(body[1:])
	if keyLengthBytes <= 0 {
		return Operation{}, 0
	}
	valueLength, valueLengthBytes := binary.Uvarint(body[1+keyLengthBytes:])
	if valueLengthBytes <= 0 {
		return Operation{}, 0
	}
	keyOffset := 1 + keyLengthBytes + valueLengthBytes
	available := uint64(len(body) - keyOffset)
	if keyLength > available || valueLength > available-keyLength {
		return Operation{}, 0
	}
	valueOffset := keyOffset + int(keyLength)
	size = valueOffset + int(valueLength)
	return Operation{
		Kind:  OperationKind(body[0]),
		Key:   body[keyOffset:valueOffset:valueOffset],
		Value: body[valueOffset:size:size],
	}, size
}

// IsBelowUpper reports whether key precedes the exclusive bound upper. An
// empty bound is the end of the slot.
func IsBelowUpper(key, upper []byte) bool {
	return len(upper) == 0 || bytes.Compare(key, upper) < 0
}
