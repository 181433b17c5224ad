package keyspace

import "bytes"

// minCompactedBytes is the least growth of the effects that is worth a compaction.
const minCompactedBytes = 1 << 20

// CompactWrites drops the writes that later ones have replaced, so that the size limit and the memory budget count
// what a transaction commits. A small change of a value can rewrite kilobytes of it. The call takes amortized constant
// time for each written byte, and invalidates every Savepoint.
func (t *Transaction) CompactWrites() { t.CompactWritesAfter(Savepoint{}) }

// CompactWritesAfter is CompactWrites that keeps savepoint and the earlier ones valid.
func (t *Transaction) CompactWritesAfter(savepoint Savepoint) {
	if t.Txn == nil {
		return
	}
	effectBytes := len(t.Txn.GetEffects())
	if !t.mayCompact() || effectBytes < min(2*t.compactedBytes, MaxEffectBytes) {
		return
	}
	// Far from the limit, a small gain does not justify the copy.
	if effectBytes > MaxEffectBytes/2 || t.Txn.MeasureFinalBytes() < effectBytes*3/4 {
		t.Txn.CompactWrites(savepoint.writes)
		t.ModifiedKeys, t.ReadyKeys, t.keyArena = cloneDistinctKeys(t.ModifiedKeys), cloneDistinctKeys(t.ReadyKeys), nil
	}
	t.compactedBytes = len(t.Txn.GetEffects())
}

func (t *Transaction) mayCompact() bool {
	return len(t.Txn.GetEffects()) >= t.compactedBytes+minCompactedBytes
}

// exceedsAfterCompaction reports whether the effects have more than maxBytes, even after a CompactWrites.
func (t *Transaction) exceedsAfterCompaction(maxBytes int) bool {
	return len(t.Txn.GetEffects()) > maxBytes && (!t.mayCompact() || t.Txn.MeasureFinalBytes() > maxBytes)
}

func cloneDistinctKeys(keys [][]byte) (distinct [][]byte) {
	isListed := map[string]bool{}
	for _, key := range keys {
		if !isListed[string(key)] {
			isListed[string(key)], distinct = true, append(distinct, bytes.Clone(key))
		}
	}
	return distinct
}
