package keyspace

import "bytes"

// maxScanPageBytes ends a page of a scan early, whatever count was requested.
const maxScanPageBytes = 4 << 20

// PositionLimit is the end of a slot's positions.
const PositionLimit = 1 << PositionBits

// GetTagPositions returns the half-open range of positions that holds every key
// with the hash tag of key.
func GetTagPositions(key []byte) (first, limit uint64) {
	first = computePosition(key) >> keyHashBits << keyHashBits
	return first, first + 1<<keyHashBits
}

// ScanKeys visits the keys with a position in [first, limit), and deletes the
// expired ones instead. It stops after about maxKeys, never between two keys of
// one position, and returns the position at which to resume, or 0 at the end.
// The key passed to visit is valid only during the call. It needs no lock: Commit changes
// each key record once, so a key appears as it was before or after any concurrent transaction.
func (t *Transaction) ScanKeys(first, limit uint64, maxKeys int64, visit func(key []byte, valueType Type)) (nextPosition uint64, keyCount int64) {
	if !t.prepareUnlockedRead() {
		return 0, 0
	}
	scanner := NewScanner(appendRecordKey(nil, first, nil), appendRecordKey(nil, limit, nil))
	scanner.ExpectEntries(min(maxKeys, maxScanBatchEntries) + 1)
	var unlockedKeys [][]byte
	for previousPosition, keyBytes := first, 0; scanner.Next(t.Txn); keyCount++ {
		var record Record
		record.position, record.Key = splitRecordKey(scanner.Key())
		if (keyCount >= maxKeys || keyBytes > maxScanPageBytes || t.isCleanupLimitReached()) && record.position != previousPosition {
			nextPosition = record.position
			break
		}
		previousPosition, keyBytes = record.position, keyBytes+len(record.Key)
		if record.mustDecode(scanner.Value()); !t.resolveExpiry(&record) {
			visit(record.Key, record.Type)
		} else if t.Locks == nil || t.Locks.Covers(ComputeTag(record.Key)) {
			t.Delete(&record)
		} else if unlockedKeys = append(unlockedKeys, bytes.Clone(record.Key)); len(unlockedKeys) > maxLockedTags {
			break
		}
	}
	// One restart locks the tags of all expired keys.
	t.RequireKeys(unlockedKeys)
	return nextPosition, keyCount
}

// FindUnexpiredKey returns the first key from position first on that has not expired. It deletes
// none, so its failure does not show that the slot has no key. Like ScanKeys, it needs no lock.
func (t *Transaction) FindUnexpiredKey(first uint64) (key []byte, isFound bool) {
	if !t.prepareUnlockedRead() {
		return nil, false
	}
	scanner := NewScanner(appendRecordKey(nil, first, nil), appendRecordKey(nil, PositionLimit, nil))
	for scanner.ExpectEntries(1); scanner.Next(t.Txn); {
		var record Record
		_, record.Key = splitRecordKey(scanner.Key())
		if record.mustDecode(scanner.Value()); !t.resolveExpiry(&record) {
			return record.Key, true
		}
	}
	return nil, false
}
