package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// ErrTagTooLarge is the error of CollectTag above its limit.
var ErrTagTooLarge = errors.New("the hash tag exceeds the size limit")

// KeyRange is a half-open range of storage keys. Each bound has at most MemberPrefixLength bytes.
type KeyRange struct{ Lower, Upper []byte }

// RangeReader visits the stored records of one slot in order. It may skip those outside ranges.
type RangeReader func(ranges []KeyRange, visit func(put effects.Operation) error) error

// tagCollector holds the storage keys that it has selected so far.
type tagCollector struct {
	read           RangeReader
	records        map[string][]byte
	remainingBytes int
	// spilled holds what a committed transaction had yet to apply to the slot.
	spilled effects.Effects
}

// CollectTag returns the key records and then the members of the keys that have the hash tag of tagKey.
func CollectTag(tagKey []byte, maxBytes int, read RangeReader) (_ effects.Effects, keyCount int, _ error) {
	c := &tagCollector{read: read, records: map[string][]byte{}, remainingBytes: maxBytes}
	if err := c.readSpilledEffects(); err != nil {
		return nil, 0, err
	}
	err := c.addRecords([]KeyRange{getTagRange(tagKey)}, func(storageKey []byte) bool {
		key, isKeyRecord := ParseUserKey(storageKey)
		return isKeyRecord && hasSameTag(key, tagKey)
	})
	if err != nil {
		return nil, 0, err
	}
	keyCount = len(c.records)
	versions, ranges := map[uint64]bool{}, []KeyRange{}
	for storageKey, value := range c.records {
		var record Record
		if err := record.decode(value); err != nil {
			return nil, 0, fmt.Errorf("storage key %.100q: %w", storageKey, err)
		} else if !record.IsPacked() {
			versions[record.Version], ranges = true, append(ranges, getMemberRange(record.Version))
		}
	}
	if err := c.addRecords(ranges, func(storageKey []byte) bool { return versions[parseMemberVersion(storageKey)] }); err != nil {
		return nil, 0, err
	}
	var puts effects.Builder
	id := slot.HashKey(tagKey)
	for _, storageKey := range slices.Sorted(maps.Keys(c.records)) {
		puts.Append(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: []byte(storageKey), Value: c.records[storageKey]})
	}
	return puts.Effects, keyCount, nil
}

func (c *tagCollector) readSpilledEffects() error {
	var record spillRecord
	err := c.read([]KeyRange{getPrefixRange(spillPrefix)}, func(put effects.Operation) (err error) {
		if bytes.Equal(put.Key, spillKey) {
			_, err = binary.Decode(put.Value, binary.BigEndian, &record)
		}
		return err
	})
	if err != nil || record.Version == 0 {
		return err
	}
	// The applied parts have been deleted.
	return c.read([]KeyRange{getMemberRange(record.Version)}, func(put effects.Operation) error {
		if parseMemberVersion(put.Key) != record.Version {
			return nil
		}
		c.spilled = append(c.spilled, put.Value...)
		return effects.Effects(put.Value).Validate()
	})
}

// addRecords adds the selected storage keys, all within ranges, as they are after the spilled effects.
func (c *tagCollector) addRecords(ranges []KeyRange, isSelected func(storageKey []byte) bool) error {
	apply := func(operation effects.Operation) error {
		switch {
		case operation.Kind == effects.OperationDeleteRange:
			lower, upper := string(operation.Key), string(operation.Value)
			for key := range c.records {
				if key >= lower && (upper == "" || key < upper) && isSelected([]byte(key)) {
					c.removeRecord(key)
				}
			}
		case !isSelected(operation.Key):
		case operation.Kind == effects.OperationDelete:
			c.removeRecord(string(operation.Key))
		default:
			c.removeRecord(string(operation.Key))
			c.records[string(operation.Key)] = bytes.Clone(operation.Value)
			if c.remainingBytes -= len(operation.Key) + len(operation.Value); c.remainingBytes < 0 {
				return ErrTagTooLarge
			}
		}
		return nil
	}
	if err := c.read(ranges, apply); err != nil {
		return err
	}
	for operation := range c.spilled.IterateOperations() {
		if err := apply(operation); err != nil {
			return err
		}
	}
	return nil
}

func (c *tagCollector) removeRecord(storageKey string) {
	if value, exists := c.records[storageKey]; exists {
		c.remainingBytes += len(storageKey) + len(value)
		delete(c.records, storageKey)
	}
}

func hasSameTag(a, b []byte) bool { return bytes.Equal(slot.FindHashTag(a), slot.FindHashTag(b)) }

func getTagRange(key []byte) KeyRange {
	first, limit := GetTagPositions(key)
	return KeyRange{appendRecordKey(nil, first, nil), appendRecordKey(nil, limit, nil)}
}

func getMemberRange(version uint64) KeyRange {
	lower, upper := GetMemberBounds(version)
	return KeyRange{lower, upper}
}

// parseMemberVersion returns 0 for a storage key of another kind.
func parseMemberVersion(storageKey []byte) uint64 {
	if len(storageKey) < MemberPrefixLength || storageKey[0] != memberPrefix {
		return 0
	}
	return binary.BigEndian.Uint64(storageKey[1:])
}
