package keyspace

import "bytes"

// Every removed field leaves a tombstone that listings and random picks must
// skip until Pebble compacts it away. A small member map with many more tombstones
// than fields therefore moves to a new version, which one range tombstone
// separates from the old. The removals pay for the move.
const (
	maxCompactedFields = 8192
	removalsPerField   = 4
	// minCompactionRemovals bounds the rate of range tombstones.
	minCompactionRemovals = 512
)

// Commit stores the changes, and deletes the key if no field is left.
func (t *MemberMap) Commit() {
	isCompactable := t.isRecordDirty && 0 < t.Count && t.Count <= maxCompactedFields && t.backlog.observedCount == 0
	if isCompactable && t.countRemovals() >= removalsPerField*t.Count+minCompactionRemovals {
		t.compact()
	}
	t.collection.Commit()
}

func (t *MemberMap) compact() {
	fields, fieldBytes := make([]Field, 0, t.Count), 0
	for reader := t.NewReader(); reader.Next(t.transaction.Txn); {
		if fieldBytes += len(reader.Name()) + len(reader.Value()); fieldBytes > partialCommitBytes {
			// Too large to move in passing: try again after as many removals.
			t.stored.removedCount = maxPointDeletes + 1
			return
		}
		fields = append(fields, Field{Name: bytes.Clone(reader.Name()), Value: bytes.Clone(reader.Value()), ExpireAtMillis: reader.ExpireAtMillis()})
	}
	t.StartRewrite(nil)
	for _, field := range fields {
		t.Store(&Field{Name: field.Name}, field.Value, field.ExpireAtMillis)
	}
}
