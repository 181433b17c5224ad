package shard

import "github.com/slotkv/slotkv/internal/storage"

// RestoreScripts stores the script records of a backup. Like those of a migration they are exempt from
// the shard's limit, because another shard has accepted them.
func (l *Leader) RestoreScripts(puts storage.Effects) (CommitFuture, error) {
	err := l.accessScripts(func(txn *storage.Txn) error {
		if l.heldSlotCount.Load() > 0 {
			return errHeld
		}
		for put := range puts.IterateOperations() {
			txn.Put(put.Key, put.Value)
		}
		l.scripts.storedBytes, l.scripts.isCounted = 0, false
		return nil
	})
	return l.committer.addRead(), err
}

// IsDiskFull reports whether the shard refuses writes that free no space.
func (s *Shard) IsDiskFull() bool { return s.config.IsDiskFull != nil && s.config.IsDiskFull() }
