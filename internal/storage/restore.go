package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// Restore replaces all contents, atomically and durably, by the stream that
// Snapshot.WriteTo wrote at index. An error leaves the store unchanged; it
// wraps ErrNoSpace if the new state does not fit beside the old one. The apply goroutine calls it between entries.
func (s *Store) Restore(index uint64, reader io.Reader) error {
	return s.RestoreTables(index, func(string) (ReceivedTables, error) { return ReceivedTables{Remainder: reader}, nil })
}

// ReceivedTables is a snapshot whose Parts have arrived as synced files.
type ReceivedTables struct {
	BasePaths, DeltaPaths []string
	// Slots includes every slot that has keys in the tables.
	Slots slot.Set
	// Remainder is the chunk stream of all later slots.
	Remainder io.Reader
}

// RestoreTables is Restore for a snapshot whose tables receive stores in directory, which the store removes afterwards.
func (s *Store) RestoreTables(index uint64, receive func(directory string) (ReceivedTables, error)) error {
	record := &checkpointRecord{index: index}
	writer := &tableWriter{disk: s.disk, targetBytes: 4 * s.limits.tableBytes}
	var paths []string
	err := s.guardRestoreSpace(func() (err error) {
		if paths, err = s.disk.receiveSnapshot(receive, writer, record); err != nil {
			writer.discard()
			s.disk.check("remove deltas", s.disk.removeDeltaDirectories())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("restore snapshot at index %d: %w", index, err)
	}

	if err := s.lockWithoutPendingWrites(); err != nil {
		writer.discard()
		return errors.Join(err, s.disk.removeDeltaDirectories())
	}
	defer s.applyMutex.Unlock()
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	everything := pebble.KeyRange{Start: appendDiskKey(nil, 0, nil), End: appendDiskKey(nil, 0xFFFF, nil)}
	_, err = s.disk.database.IngestAndExcise(context.Background(), paths, nil, nil, everything)
	s.disk.check("ingest snapshot", err)
	s.disk.check("ingest the deltas of a snapshot", s.disk.finishRestore(index))
	s.exactIndex, err = s.disk.readExactIndex()
	s.disk.check("read the exact index", err)
	s.slotsOnDisk.Store(&record.slotsOnDisk)
	s.cache.reset()
	s.writer.active.release(s.cache.arena)
	s.startGeneration()
	s.appliedIndex.Store(index)
	s.durableIndex.Store(index)
	if !s.isRestoreUnverified.Load() {
		s.MarkVerified()
	}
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

// receiveSnapshot returns the tables of the first ingestion.
func (d *disk) receiveSnapshot(receive func(string) (ReceivedTables, error), writer *tableWriter, record *checkpointRecord) ([]string, error) {
	fs, deltaDirectory := d.options.FS, d.getDeltaDirectory(record.index)
	incomingDirectory := deltaDirectory + incomingDirectorySuffix
	if err := errors.Join(fs.MkdirAll(deltaDirectory, 0o755), fs.MkdirAll(incomingDirectory, 0o755)); err != nil {
		return nil, err
	}
	received, err := receive(incomingDirectory)
	if err != nil {
		return nil, err
	}
	for _, path := range received.DeltaPaths {
		err = errors.Join(err, fs.Rename(path, fs.PathJoin(deltaDirectory, fs.PathBase(path))))
	}
	if err := errors.Join(err, d.syncDirectory(deltaDirectory), d.syncDirectory(d.options.Directory)); err != nil {
		return nil, err
	}
	for id := range received.Slots.All() {
		record.slotsOnDisk.add(id)
	}
	paths, err := copyStreamToTables(effects.NewChunkReader(received.Remainder), writer, record)
	return append(received.BasePaths, paths...), err
}

func copyStreamToTables(stream *effects.ChunkReader, writer *tableWriter, record *checkpointRecord) ([]string, error) {
	var diskKey []byte
	for writer.err == nil {
		encodedEffects, err := stream.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := checkSpareBytes(int64(len(encodedEffects)), writer.disk.measureSpareBytes(space.BulkRepair)); err != nil {
			return nil, err
		}
		for operation := range encodedEffects.IterateOperations() {
			diskKey = appendDiskKey(diskKey[:0], operation.Slot, operation.Key)
			if operation.Kind != effects.OperationPut || bytes.Compare(diskKey, writer.diskKey) <= 0 {
				return nil, fmt.Errorf("%w: operation in slot %d is not a put in key order", effects.ErrCorruptStream, operation.Slot)
			}
			record.slotsOnDisk.add(operation.Slot)
			writer.addPoint(operation.Slot, operation.Key, operation.Value, true)
		}
	}
	return writer.finish(record)
}
