package keyspace

import (
	"bytes"
	"encoding/binary"
)

// cleanupDropsVersion is the value of the cleanup record of a multi-entry write.
var cleanupDropsVersion = []byte{1}

// These values are followed by the Tag of the key that has the version. Without one, the cleanup locks
// the whole slot.
const (
	cleanupCollectsGarbage       = 2
	cleanupCollectsStreamGarbage = 3
)

// scheduleGarbageCollection makes the Sweeper call collectSortedSetGarbage for the version
// of key, which must not be under construction, until it is done.
func (t *Transaction) scheduleGarbageCollection(key []byte, version uint64, valueType Type) {
	kind := byte(cleanupCollectsGarbage)
	if valueType == TypeStream {
		kind = cleanupCollectsStreamGarbage
	}
	t.Txn.Put(t.encodeCleanupKey(version), binary.BigEndian.AppendUint64([]byte{kind}, uint64(ComputeTag(key))))
	t.requestSweep(t.NowMillis)
}

func (r *Record) mayHaveGarbage() bool {
	return (r.Type == TypeSortedSet || r.Type == TypeStream) && !r.IsPacked()
}

// inheritGarbageCollection follows the move or copy of the members of source to the version of key.
func (t *Transaction) inheritGarbageCollection(source *Record, version uint64, key []byte) {
	if !source.mayHaveGarbage() {
		return
	}
	if _, hasGarbage := t.Txn.Get(t.encodeCleanupKey(source.Version)); hasGarbage {
		t.scheduleGarbageCollection(key, version, source.Type)
	}
}

// listCleanups returns the versions of up to maxCount cleanup records.
func (t *Transaction) listCleanups(maxCount int) (versions []uint64) {
	for scanner := NewScanner(getPrefixBounds(cleanupPrefix)); len(versions) < maxCount && scanner.Next(t.Txn); {
		versions = append(versions, binary.BigEndian.Uint64(scanner.Key()[1:]))
	}
	return versions
}

// runCleanup deletes up to about budget storage keys.
func (t *Transaction) runCleanup(version uint64, budget int) (isDone bool) {
	value, exists := t.Txn.Get(t.encodeCleanupKey(version))
	switch t.IsCleanup = true; {
	case !exists:
		return true
	case bytes.Equal(value, cleanupDropsVersion):
		// The lock keeps a multi-entry write from starting. After a flush, it could get this version.
		t.requireWholeSlot()
		t.Txn.DeleteRange(GetMemberBounds(version))
	default:
		if tag := value[1:]; len(tag) > 0 {
			t.requireTag(Tag(binary.BigEndian.Uint64(tag)))
		} else {
			t.requireWholeSlot()
		}
		if budget == 0 || !t.collectSortedSetGarbage(version, value[0] == cleanupCollectsGarbage, budget) {
			return false
		}
	}
	t.Txn.Delete(t.encodeCleanupKey(version))
	return true
}

func (t *Transaction) encodeCleanupKey(version uint64) []byte {
	t.keyBuffer = appendCleanupKey(t.keyBuffer[:0], version)
	return t.keyBuffer
}
