package keyspace

import (
	"bytes"
	"encoding/binary"
)

// The values of cleanup records.
var (
	cleanupDropsVersion    = []byte{1}
	cleanupCollectsGarbage = []byte{2}
)

// collectGarbage deletes up to about budget unreachable storage keys of a
// version, which may have been dropped since, and reports whether none is left.
// The sorted-set type, the only one that leaves garbage, sets it.
var collectGarbage func(t *Transaction, version uint64, budget int) (done bool)

// ScheduleGarbageCollection makes Sweep call collectGarbage for version, which
// must not be under construction, until it is done.
func (t *Transaction) ScheduleGarbageCollection(version uint64) {
	t.Txn.Put(t.encodeCleanupKey(version), cleanupCollectsGarbage)
	t.requestSweep(t.NowMillis)
}

func (t *Transaction) runCleanups(budget int) {
	scanner := NewScanner(getPrefixBounds(cleanupPrefix))
	for ; scanner.Next(t.Txn); budget /= 2 {
		version := binary.BigEndian.Uint64(scanner.Key()[1:])
		if bytes.Equal(scanner.Value(), cleanupDropsVersion) {
			t.Txn.DeleteRange(GetMemberBounds(version))
		} else if budget == 0 || t.isCleanupLimitReached() || !collectGarbage(t, version, budget) {
			t.requestSweep(t.NowMillis)
			return
		}
		t.Txn.Delete(scanner.Key())
	}
}

func (t *Transaction) encodeCleanupKey(version uint64) []byte {
	t.keyBuffer = appendCleanupKey(t.keyBuffer[:0], version)
	return t.keyBuffer
}
