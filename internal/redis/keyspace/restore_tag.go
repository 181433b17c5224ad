package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// RestoreTag replaces the keys that have the hash tag of tagKey by puts, which CollectTag has returned.
// A repetition with the same restoreID changes nothing, so it cannot delete later writes.
// It fails if the tag has more than maxDeletedKeys keys.
func (t *Transaction) RestoreTag(tagKey []byte, restoreID uint64, puts effects.Effects, replacesKeys bool, maxDeletedKeys int) error {
	if t.GetTagRestoreID(tagKey) == restoreID {
		return nil
	}
	t.Txn.Put(makeTagRestoreKey(tagKey), binary.BigEndian.AppendUint64(nil, restoreID))
	if err := t.deleteTag(tagKey, replacesKeys, maxDeletedKeys); err != nil {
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
			if newVersions[source.Version] = destination.Version; source.mayHaveGarbage() {
				t.scheduleGarbageCollection(key, destination.Version, source.Type)
			}
		}
		t.Save(&destination)
	}
	return t.CheckEffectSize()
}

// GetTagRestoreID returns the restoreID of the last RestoreTag of the hash tag of tagKey, or 0.
func (t *Transaction) GetTagRestoreID(tagKey []byte) uint64 {
	t.requireTag(ComputeTag(tagKey))
	if record, exists := t.Txn.Get(makeTagRestoreKey(tagKey)); exists {
		return binary.BigEndian.Uint64(record)
	}
	return 0
}

func makeTagRestoreKey(tagKey []byte) []byte {
	return binary.BigEndian.AppendUint64([]byte{restorePrefix}, uint64(ComputeTag(tagKey)))
}

// ListTagKeys returns the keys with the hash tag of tagKey, expired ones included. It fails for more than maxDeletedKeys.
func (t *Transaction) ListTagKeys(tagKey []byte, maxDeletedKeys int) (keys [][]byte, _ error) {
	t.requireTag(ComputeTag(tagKey))
	bounds := getTagRange(tagKey)
	for scanner := NewScanner(bounds.Lower, bounds.Upper); scanner.Next(t.Txn); {
		// Other tags can share the positions.
		if _, key := splitRecordKey(scanner.Key()); hasSameTag(key, tagKey) {
			keys = append(keys, bytes.Clone(key))
		}
		if len(keys) > maxDeletedKeys {
			return nil, fmt.Errorf("the hash tag has more than the %d keys that this restore can delete in one transaction; delete them first, or restore the whole slot with --slots %d",
				maxDeletedKeys, t.Txn.GetSlot())
		}
	}
	return keys, nil
}

func (t *Transaction) deleteTag(tagKey []byte, replacesKeys bool, maxDeletedKeys int) error {
	keys, err := t.ListTagKeys(tagKey, maxDeletedKeys)
	if err != nil {
		return err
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
