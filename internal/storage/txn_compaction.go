package storage

import "github.com/slotkv/slotkv/internal/storage/effects"

// isReplaced reports whether write i is a put or delete whose key a later operation writes or deletes.
func (s *writeSet) isReplaced(i int) bool {
	return s.isOverwritten(i) || s.writes[i].kind != effects.OperationDeleteRange && s.tombstones.IsDeletedAfter(s.getKey(i), uint64(i))
}

func (s *writeSet) measureWrite(i int) (byteCount int) {
	if i == 0 {
		return int(s.writes[0].end) - effects.GroupHeaderBytes
	}
	return int(s.writes[i].end - s.writes[i-1].end)
}

// measureReplacedBytes returns the encoded size of the replaced writes from index first on.
func (s *writeSet) measureReplacedBytes(first int) (byteCount int) {
	for i := first; i < len(s.writes); i++ {
		if s.isReplaced(i) {
			byteCount += s.measureWrite(i)
		}
	}
	return byteCount
}

// updateReplacedBytes takes constant time for each write since the last call, and one pass if a range delete is among them.
func (s *writeSet) updateReplacedBytes() {
	s.updateHashIndex()
	hasRangeDelete := false
	for ; s.measuredCount < len(s.writes); s.measuredCount++ {
		w := &s.writes[s.measuredCount]
		if w.isReplaced = false; w.kind == effects.OperationDeleteRange {
			hasRangeDelete = true
		} else if previous := s.findInHashChain(w.previous, s.getKey(s.measuredCount)); previous != noWrite {
			s.markReplaced(previous)
		}
	}
	for i := 0; hasRangeDelete && i < len(s.writes); i++ {
		if s.isReplaced(i) {
			s.markReplaced(i)
		}
	}
}

func (s *writeSet) markReplaced(i int) {
	if !s.writes[i].isReplaced {
		s.writes[i].isReplaced = true
		s.replacedBytes += s.measureWrite(i)
	}
}

// MeasureFinalBytes returns the size that the effects would have after CompactWrites(0). A loop may call it after each
// put or delete, because it examines only the new ones.
func (t *Txn) MeasureFinalBytes() int {
	t.writes.updateReplacedBytes()
	return len(t.writes.buffer) - t.writes.replacedBytes
}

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
