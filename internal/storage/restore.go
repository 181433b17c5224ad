package storage

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Restore replaces all contents, atomically and durably, by the stream that
// Snapshot.WriteTo wrote at index. An error leaves the store unchanged; it
// wraps ErrNoSpace if the new state does not fit beside the old one. The apply goroutine calls it between entries.
func (s *Store) Restore(index uint64, reader io.Reader) error {
	record := &checkpointRecord{index: index}
	writer := &tableWriter{disk: s.disk, targetBytes: 4 * s.limits.tableBytes}
	var paths []string
	err := s.guardRestoreSpace(func() (err error) {
		if paths, err = s.disk.receiveSnapshot(bufio.NewReader(reader), writer, record); err != nil {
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
	s.disk.check("ingest the deltas of a snapshot", s.disk.ingestDeltas(index))
	s.slotsOnDisk.Store(&record.slotsOnDisk)
	s.cache.reset()
	s.writer.active.release(s.cache.arena)
	s.startGeneration()
	s.appliedIndex.Store(index)
	s.durableIndex.Store(index)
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

// receiveSnapshot returns the tables of the first ingestion. A sender of format version 1 writes
// all slots into the chunk stream, and no table stream.
func (d *disk) receiveSnapshot(reader *bufio.Reader, writer *tableWriter, record *checkpointRecord) (_ []string, err error) {
	deltaDirectory := d.getDeltaDirectory(record.index)
	if err := d.options.FS.MkdirAll(deltaDirectory, 0o755); err != nil {
		return nil, err
	}
	if record.slotsOnDisk, err = d.receiveTableStream(reader, writer, deltaDirectory); err != nil {
		return nil, err
	}
	if err := errors.Join(d.syncDirectory(deltaDirectory), d.syncDirectory(d.options.Directory)); err != nil {
		return nil, err
	}
	return copyStreamToTables(NewChunkReader(reader), writer, record)
}

func copyStreamToTables(stream *ChunkReader, writer *tableWriter, record *checkpointRecord) ([]string, error) {
	var diskKey []byte
	for writer.err == nil {
		effects, err := stream.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := checkSpareBytes(int64(len(effects)), writer.disk.measureSpareBytes(BulkRepair)); err != nil {
			return nil, err
		}
		for operation := range effects.IterateOperations() {
			diskKey = appendDiskKey(diskKey[:0], operation.Slot, operation.Key)
			if operation.Kind != OperationPut || bytes.Compare(diskKey, writer.diskKey) <= 0 {
				return nil, fmt.Errorf("%w: operation in slot %d is not a put in key order", ErrCorruptStream, operation.Slot)
			}
			record.slotsOnDisk.add(operation.Slot)
			writer.addPoint(operation.Slot, operation.Key, operation.Value, true)
		}
	}
	return writer.finish(record)
}
