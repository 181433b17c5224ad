package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// ReceivedTables is a snapshot whose Parts have arrived as synced files.
type ReceivedTables struct {
	BasePaths, DeltaPaths []string
	// Slots includes every slot that has keys in the tables.
	Slots slot.Set
	// Remainder is the chunk stream of all later slots.
	Remainder io.Reader
}

// ReceiveSnapshot returns the tables of the first ingestion.
func (d *Disk) ReceiveSnapshot(receive func(string) (ReceivedTables, error), writer *TableWriter, record *CheckpointRecord) ([]string, error) {
	fs, deltaDirectory := d.Options.FS, d.getDeltaDirectory(record.Index)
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
	if err := errors.Join(err, d.syncDirectory(deltaDirectory), d.syncDirectory(d.Options.Directory)); err != nil {
		return nil, err
	}
	for id := range received.Slots.All() {
		record.SlotsOnDisk.Add(id)
	}
	paths, err := copyStreamToTables(effects.NewChunkReader(received.Remainder), writer, record)
	return append(received.BasePaths, paths...), err
}

func copyStreamToTables(stream *effects.ChunkReader, writer *TableWriter, record *CheckpointRecord) ([]string, error) {
	var diskKey []byte
	for writer.Err == nil {
		encodedEffects, err := stream.ReadChunk()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := CheckSpareBytes(int64(len(encodedEffects)), writer.Disk.MeasureSpareBytes(space.BulkRepair)); err != nil {
			return nil, err
		}
		for operation := range encodedEffects.IterateOperations() {
			diskKey = AppendDiskKey(diskKey[:0], operation.Slot, operation.Key)
			if operation.Kind != effects.OperationPut || bytes.Compare(diskKey, writer.diskKey) <= 0 {
				return nil, fmt.Errorf("%w: operation in slot %d is not a put in key order", effects.ErrCorruptStream, operation.Slot)
			}
			record.SlotsOnDisk.Add(operation.Slot)
			writer.AddPoint(operation.Slot, operation.Key, operation.Value, true)
		}
	}
	return writer.finish(record)
}
