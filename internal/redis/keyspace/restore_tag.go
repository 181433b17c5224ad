package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

// KeyRange is a half-open range of storage keys. Each bound has at most MemberPrefixLength bytes.
type KeyRange struct{ Lower, Upper []byte }

// TagRecords collects the storage keys of one hash tag from the records of its slot. It needs the key
// records before the members.
type TagRecords struct {
	// Key is any key with the tag.
	Key      []byte
	Puts     storage.EffectsBuilder
	KeyCount int64
	versions map[uint64]bool
}

func hasSameTag(a, b []byte) bool { return bytes.Equal(slot.FindHashTag(a), slot.FindHashTag(b)) }

func getTagRange(key []byte) KeyRange {
	first, limit := GetTagPositions(key)
	return KeyRange{appendRecordKey(nil, first, nil), appendRecordKey(nil, limit, nil)}
}

// ListRecordRanges returns the ranges that hold the key records of the tag.
func (r *TagRecords) ListRecordRanges() []KeyRange { return []KeyRange{getTagRange(r.Key)} }

// AddKeyRecord keeps put if it is a key record of the tag.
func (r *TagRecords) AddKeyRecord(put storage.Operation) error {
	key, isKeyRecord := ParseUserKey(put.Key)
	if !isKeyRecord || !hasSameTag(key, r.Key) {
		return nil
	}
	var record Record
	if err := record.decode(put.Value); err != nil {
		return fmt.Errorf("key %.100q: %w", key, err)
	}
	if r.versions == nil {
		r.versions = map[uint64]bool{}
	}
	if !record.IsPacked() {
		r.versions[record.Version] = true
	}
	r.KeyCount++
	r.Puts.Append(put)
	return nil
}

// ListMemberRanges returns the ranges that hold the members of the added key records. It is never nil.
func (r *TagRecords) ListMemberRanges() []KeyRange {
	ranges := make([]KeyRange, 0, len(r.versions))
	for version := range r.versions {
		lower, upper := GetMemberBounds(version)
		ranges = append(ranges, KeyRange{lower, upper})
	}
	return ranges
}

// AddMember keeps put if it is a member of an added key record.
func (r *TagRecords) AddMember(put storage.Operation) error {
	if r.versions[parseMemberVersion(put.Key)] {
		r.Puts.Append(put)
	}
	return nil
}

// parseMemberVersion returns 0 for a storage key of another kind.
func parseMemberVersion(storageKey []byte) uint64 {
	if len(storageKey) < MemberPrefixLength || storageKey[0] != memberPrefix {
		return 0
	}
	return binary.BigEndian.Uint64(storageKey[1:])
}

// RestoreTag replaces the keys that have the hash tag of tagKey by puts, which TagRecords has collected.
// A repetition with the same restoreID changes nothing, so it cannot delete later writes.
func (t *Transaction) RestoreTag(tagKey []byte, restoreID uint64, puts storage.Effects, replacesKeys bool) error {
	tag := ComputeTag(tagKey)
	t.requireTag(tag)
	tokenKey, token := binary.BigEndian.AppendUint64([]byte{restorePrefix}, uint64(tag)), binary.BigEndian.AppendUint64(nil, restoreID)
	if previous, _ := t.Txn.Get(tokenKey); bytes.Equal(previous, token) {
		return nil
	}
	t.Txn.Put(tokenKey, token)
	if err := t.deleteTag(tagKey, replacesKeys); err != nil {
		return err
	}
	// The slot may have given the backup's versions to other keys since.
	newVersions := map[uint64]uint64{}
	for put := range puts.IterateOperations() {
		if version := newVersions[parseMemberVersion(put.Key)]; version != 0 {
			t.keyBuffer = append(AppendMemberPrefix(t.keyBuffer[:0], version), put.Key[MemberPrefixLength:]...)
			t.Txn.Put(t.keyBuffer, put.Value)
			continue
		}
		var source Record
		key, isKeyRecord := ParseUserKey(put.Key)
		if !isKeyRecord || !hasSameTag(key, tagKey) || source.decode(put.Value) != nil {
			return fmt.Errorf("storage key %.100q is not a record of the hash tag", put.Key)
		}
		destination := t.LookupWithoutPayload(key)
		if destination.assignValue(&source); !source.IsPacked() {
			destination.Version = t.AllocateVersion()
			if newVersions[source.Version] = destination.Version; source.Type == TypeSortedSet {
				t.scheduleGarbageCollection(key, destination.Version) // The backup may have caught it with garbage.
			}
		}
		t.Save(&destination)
	}
	return t.CheckEffectSize()
}

func (t *Transaction) deleteTag(tagKey []byte, replacesKeys bool) error {
	var keys [][]byte
	bounds := getTagRange(tagKey)
	for scanner := NewScanner(bounds.Lower, bounds.Upper); scanner.Next(t.Txn); {
		// Other tags can share the positions.
		if _, key := splitRecordKey(scanner.Key()); hasSameTag(key, tagKey) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	for _, key := range keys {
		record := t.LookupWithoutPayload(key)
		if record.Exists() && !replacesKeys {
			return errors.New("the hash tag has keys; --replace deletes them")
		}
		t.Delete(&record)
		if err := t.CheckEffectSize(); err != nil {
			return err
		}
	}
	return nil
}
