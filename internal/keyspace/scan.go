package keyspace

// maxScanPageBytes ends a page of a scan early, whatever count was requested.
const maxScanPageBytes = 4 << 20

// ScanKeys visits the keys of the slot from firstPosition on, and deletes the
// expired ones instead. It stops after about maxKeys, never between two keys of
// one position, and returns the position at which to resume, or 0 at the end.
// The key passed to visit is valid only during the call.
func (t *Transaction) ScanKeys(firstPosition uint64, maxKeys int64, visit func(key []byte, valueType Type)) (nextPosition uint64, keyCount int64) {
	if t.CountKeys() == 0 {
		return 0, 0
	}
	_, upper := getPrefixBounds(recordPrefix)
	scanner := NewScanner(appendRecordKey(nil, firstPosition, nil), upper)
	scanner.ExpectEntries(min(maxKeys, maxScanBatchEntries) + 1)
	previousPosition := firstPosition
	for ; scanner.Next(t.Txn); keyCount++ {
		var record Record
		record.position, record.Key = splitRecordKey(scanner.Key())
		if keyCount >= maxKeys && record.position != previousPosition {
			return record.position, keyCount
		}
		previousPosition = record.position
		if record.mustDecode(scanner.Value()); t.isExpired(record.ExpireAtMillis) {
			t.Delete(&record)
		} else {
			visit(record.Key, record.Type)
		}
	}
	return 0, keyCount
}
