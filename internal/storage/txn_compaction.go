package storage

import "github.com/slotkv/slotkv/internal/storage/writeset"

// MeasureFinalBytes returns the size that the effects would have after CompactWrites(0).
func (t *Txn) MeasureFinalBytes() int { return len(t.writes.Buffer) - t.writes.MeasureReplacedBytes(0) }

// CompactWrites removes the writes after savepoint that later ones replace, and refunds their memory. Values and
// iterators stay valid, but later savepoints do not.
func (t *Txn) CompactWrites(savepoint Savepoint) {
	replacedBytes := t.writes.MeasureReplacedBytes(int(savepoint))
	if replacedBytes == 0 {
		return
	}
	t.revision++
	t.rollbackRevision = t.revision
	// Values may refer to the old buffers, so the collector frees those.
	old := t.writes
	t.writes = writeset.Set{}
	t.writes.ReserveBytes(len(old.Buffer) - replacedBytes + writeset.MaxOperationHeaderBytes)
	// The next chargeWrite derives the charge from these counts.
	m := &t.memory
	m.writeCount, m.writtenBytes, m.largestWriteBytes = 0, 0, 0
	for i := range old.Writes {
		if i < int(savepoint) || !old.IsReplaced(i) {
			key, value := old.GetKey(i), old.GetValue(i)
			t.writes.Add(old.Writes[i].Kind, key, value, nil)
			m.countWrite(len(key) + len(value))
		}
	}
}
