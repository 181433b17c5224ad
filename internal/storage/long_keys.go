package storage

import "errors"

// Pebble keeps the first and the last key of each table in memory, so long keys take memory for as long
// as they are stored. The record cache gives way to them, and beyond that clients can add none.
const (
	// minLongKeyBytes is the length from which that memory exceeds 0.2% of the tables.
	minLongKeyBytes = 16 << 10
	// boundCopyCount allows for the copies in package pointread and in the MANIFEST's writer.
	boundCopyCount = 2
	boundsPerTable = 2
)

// ErrLongKeyMemory is the RESP error of a write that would add a long key beyond their limit.
var ErrLongKeyMemory = errors.New("OOM the memory for names of keys, fields and members above 16 KiB is exhausted; use shorter names or raise --memory")

// EstimateLongKeyBytes returns the memory that long keys take as the bounds of tables, including those of the next checkpoints.
func (s *Store) EstimateLongKeyBytes() int64 {
	return s.storedLongKeyBytes.Load() + s.dirtyLongKeyBytes.Load()
}

func (s *Store) measureStoredLongKeys() {
	boundBytes, err := s.disk.pointReader.MeasureBounds(s.disk.database, minLongKeyBytes)
	s.disk.check("list tables", err)
	s.storedLongKeyBytes.Store(boundCopyCount * boundBytes)
}

// countDirtyKey adds the share of a table that a key fills, times the memory of that table's bounds.
func (s *Store) countDirtyKey(key []byte) {
	if keyBytes := int64(len(key)); keyBytes >= minLongKeyBytes {
		tableBytes := max(min(s.limits.generationBytes/tablesPerCheckpoint, s.limits.tableBytes), keyBytes)
		byteCount := boundCopyCount * boundsPerTable * keyBytes * keyBytes / tableBytes
		s.writer.active.longKeyBytes += byteCount
		s.dirtyLongKeyBytes.Add(byteCount)
	}
}

// retireDirtyLongKeys follows the checkpoint of g.
func (s *Store) retireDirtyLongKeys(g *generation) {
	if g.longKeyBytes > 0 {
		s.measureStoredLongKeys()
		s.dirtyLongKeyBytes.Add(-g.longKeyBytes)
	}
}

// admitKey precedes a put. It unwinds to Run if a client's request would add a long key beyond their limit.
func (t *Txn) admitKey(key []byte) {
	if len(key) < minLongKeyBytes || !t.Meter.IsRunning() {
		return
	}
	store := t.overlay.store
	if store.EstimateLongKeyBytes() < store.limits.recordCacheBytes/maxShrinkDivisor {
		return
	}
	if _, exists := t.GetPrefix(key, 0); !exists {
		if store.dirtyLongKeyBytes.Load() > 0 {
			store.RequestCheckpoint() // It replaces the estimate, which counts every overwrite.
		}
		t.Interrupt(ErrLongKeyMemory)
	}
}
