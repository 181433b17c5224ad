package storage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// Restore replaces all contents, atomically and durably, by the stream that
// Snapshot.WriteTo wrote at index. An error leaves the store unchanged; it
// wraps ErrNoSpace if the new state does not fit beside the old one. The apply goroutine calls it between entries.
func (s *Store) Restore(index uint64, reader io.Reader) error {
	return s.RestoreTables(index, func(string) (lsm.ReceivedTables, error) { return lsm.ReceivedTables{Remainder: reader}, nil })
}

// RestoreTables is Restore for a snapshot whose tables receive stores in directory, which the store removes afterwards.
func (s *Store) RestoreTables(index uint64, receive func(directory string) (lsm.ReceivedTables, error)) error {
	record := &lsm.CheckpointRecord{Index: index}
	writer := &lsm.TableWriter{Disk: s.disk, TargetBytes: 4 * s.limits.TableBytes}
	var paths []string
	err := s.guardRestoreSpace(func() (err error) {
		if paths, err = s.disk.ReceiveSnapshot(receive, writer, record); err != nil {
			writer.Discard()
			s.disk.Check("remove deltas", s.disk.RemoveDeltaDirectories())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", index, err)
	}

	if err := s.lockWithoutPendingWrites(); err != nil {
		writer.Discard()
		return errors.Join(err, s.disk.RemoveDeltaDirectories())
	}
	defer s.applyMutex.Unlock()
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	everything := pebble.KeyRange{Start: lsm.AppendDiskKey(nil, 0, nil), End: lsm.AppendDiskKey(nil, 0xFFFF, nil)}
	_, err = s.disk.Database.IngestAndExcise(context.Background(), paths, nil, nil, everything)
	s.disk.Check("ingest snapshot", err)
	s.disk.Check("ingest the deltas of a snapshot", s.disk.FinishRestore(index))
	exactIndex, err := s.disk.ReadExactIndex()
	s.disk.Check("read the exact index", err)
	s.exactIndex.Store(exactIndex)
	s.slotsOnDisk.Store(&record.SlotsOnDisk)
	s.cache.reset()
	s.writer.active.release(s.cache.arena)
	s.startGeneration()
	s.appliedIndex.Store(index)
	s.durableIndex.Store(index)
	s.MarkVerified()
	return nil
}

// lockWithoutPendingWrites acquires applyMutex with no table or checkpoint queued, so that none
// can start. It waits without the mutex, which the checkpointer may be waiting for.
func (s *Store) lockWithoutPendingWrites() error {
	err := s.WaitForTables(context.Background())
	for err == nil {
		if s.applyMutex.Lock(); s.frozenCount.Load() == 0 {
			break
		}
		s.applyMutex.Unlock()
		err = s.waitForWrite(context.Background(), s.expediteFrozen())
	}
	return err
}
