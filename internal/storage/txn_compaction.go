package storage

import "github.com/slotkv/slotkv/internal/storage/effects"

// isReplaced reports whether write i is a put or delete whose key a later operation writes or deletes.
func (s *writeSet) isReplaced(i int) bool {
	return s.isOverwritten(i) || s.writes[i].kind != effects.OperationDeleteRange && s.tombstones.IsDeletedAfter(s.getKey(i), uint64(i))
}

// measureReplacedBytes returns the encoded size of the replaced writes from index first on.
func (s *writeSet) measureReplacedBytes(first int) (byteCount int) {
	start := uint32(effects.GroupHeaderBytes)
	for i := range s.writes {
		if i >= first && s.isReplaced(i) {
			byteCount += int(s.writes[i].end - start)
		}
		start = s.writes[i].end
	}
	return byteCount
}

// MeasureFinalBytes returns the size that the effects would have after CompactWrites(0).
func (t *Txn) MeasureFinalBytes() int { return len(t.writes.buffer) - t.writes.measureReplacedBytes(0) }

// CompactWrites removes the writes after savepoint that later ones replace, and refunds their memory. Values and
// iterators stay valid, but later savepoints do not.
func (t *Txn) CompactWrites(savepoint Savepoint) {
	replacedBytes := t.writes.measureReplacedBytes(int(savepoint))
	if replacedBytes == 0 {
		return
	}
	t.revision++
	t.rollbackRevision = t.revision
	// Values may refer to the old buffers, so the collector frees those.
	old := t.writes
	t.writes = writeSet{}
	t.writes.reserveBytes(len(old.buffer) - replacedBytes + maxOperationHeaderBytes)
	// The next chargeWrite derives the charge from these counts.
	m := &t.memory
	m.writeCount, m.writtenBytes, m.largestWriteBytes = 0, 0, 0
	for i := range old.writes {
		if i < int(savepoint) || !old.isReplaced(i) {
			key, value := old.getKey(i), old.getValue(i)
			t.writes.add(old.writes[i].kind, key, value, nil)
			m.countWrite(len(key) + len(value))
		}
	}
}
