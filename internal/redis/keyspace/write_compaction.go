package keyspace

import "bytes"

// minCompactedBytes is the least growth of the effects that is worth a compaction.
const minCompactedBytes = 1 << 20

// CompactWrites drops the writes that later ones have replaced, so that the size limit and the memory budget count
// what a transaction commits. A small change of a value can rewrite kilobytes of it. The call takes amortized constant
// time for each written byte, and invalidates every Savepoint.
func (t *Transaction) CompactWrites() {
	if t.Txn != nil && t.compactWritesAfter(Savepoint{}, &t.compactedBytes) {
		t.lastSavepoint, t.shrunkBytes = 0, 0
		t.ModifiedKeys, t.ReadyKeys, t.keyArena = cloneDistinctKeys(t.ModifiedKeys), cloneDistinctKeys(t.ReadyKeys), nil
	}
}

// CommandCompactor compacts the writes of one command, and so keeps the savepoint of its script valid. It has its own
// compactedBytes, because it leaves the replaced writes of earlier commands to CompactWrites.
type CommandCompactor struct {
	transaction    *Transaction
	start          Savepoint
	compactedBytes int
}

// NewCommandCompactor precedes the writes that it covers.
func (t *Transaction) NewCommandCompactor() CommandCompactor {
	return CommandCompactor{t, t.CreateSavepoint(), len(t.Txn.GetEffects())}
}

// CompactWrites fails with ErrEffectsTooLarge at most minCompactedBytes after the effects have exceeded MaxEffectBytes.
func (c *CommandCompactor) CompactWrites() error {
	wasDue := c.transaction.compactWritesAfter(c.start, &c.compactedBytes)
	if !wasDue {
		return nil
	}
	return c.transaction.CheckEffectSize()
}

func (t *Transaction) compactWritesAfter(savepoint Savepoint, compactedBytes *int) (wasDue bool) {
	effectBytes := len(t.Txn.GetEffects())
	if effectBytes < max(*compactedBytes+minCompactedBytes, min(*compactedBytes*2, MaxEffectBytes)) {
		return false
	}
	// Far from the limit, a small gain does not justify the copy.
	if effectBytes > MaxEffectBytes/2 || t.Txn.MeasureFinalBytes() < effectBytes*3/4 {
		t.Txn.CompactWrites(savepoint.writes)
	}
	*compactedBytes = len(t.Txn.GetEffects())
	return true
}

// shrinkLongCommand bounds the buffer of one command that keeps rewriting the same pages.
func (t *Transaction) shrinkLongCommand() {
	if len(t.Txn.GetEffects()) > max(t.shrunkBytes, MaxEffectBytes)+MaxEffectBytes/2 {
		t.Txn.CompactWrites(t.lastSavepoint)
		t.shrunkBytes = len(t.Txn.GetEffects())
	}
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
