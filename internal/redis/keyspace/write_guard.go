package keyspace

// WriteGuard selects the keys whose writes HasGuardedWrites reports.
type WriteGuard interface{ IsGuarded(key []byte) bool }

// HasGuardedWrites reports whether a key of WriteGuard was written. Expirations, ONCE tokens and writes that were
// rolled back do not count.
func (t *Transaction) HasGuardedWrites() bool { return t.changes.guardedWriteCount > 0 }

// CountGuardedWrite records a write of key, which need not change it.
func (t *Transaction) CountGuardedWrite(key []byte) {
	t.isLastWriteGuarded = t.WriteGuard != nil && t.WriteGuard.IsGuarded(key)
	if t.isLastWriteGuarded {
		t.changes.guardedWriteCount++
	}
}

// exemptLastWrite reverts the last CountGuardedWrite.
func (t *Transaction) exemptLastWrite() {
	if t.isLastWriteGuarded {
		t.changes.guardedWriteCount--
	}
	t.isLastWriteGuarded = false
}
