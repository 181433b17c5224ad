package keyspace

// WriteGuard selects the keys whose change HasGuardedWrites reports.
type WriteGuard interface{ IsGuarded(key []byte) bool }

// HasGuardedWrites reports whether a key of WriteGuard has changed. Expirations, ONCE tokens and changes that were
// rolled back do not count.
func (t *Transaction) HasGuardedWrites() bool { return t.changes.guardedWriteCount > 0 }

func (t *Transaction) countGuardedWrite(key []byte) {
	t.isLastWriteGuarded = t.WriteGuard != nil && t.WriteGuard.IsGuarded(key)
	if t.isLastWriteGuarded {
		t.changes.guardedWriteCount++
	}
}

// exemptLastWrite reverts the last countGuardedWrite.
func (t *Transaction) exemptLastWrite() {
	if t.isLastWriteGuarded {
		t.changes.guardedWriteCount--
	}
	t.isLastWriteGuarded = false
}
