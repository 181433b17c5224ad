package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// DamagedStore reads what is intact in a store that was set aside. It changes no file, and damage is an
// ordinary error. It is safe for concurrent use.
type DamagedStore struct {
	database   *pebble.DB
	index      uint64
	isVerified bool
}

// newReadOnlyDisk returns a disk of which only the options are set.
func newReadOnlyDisk(options Options) *disk {
	d := &disk{options: options}
	d.pebbleOptions = d.makePebbleOptions(divideMemoryBudget(options.MemoryBudgetBytes))
	d.pebbleOptions.FS = d.withFooterChecks(integrity.WithCorrectedManifest(options.getLocation()))
	d.pebbleOptions.ReadOnly, d.pebbleOptions.DisableTableStats = true, true
	// A missing or short table is damage like any other.
	d.pebbleOptions.DisableConsistencyCheck, d.pebbleOptions.Logger = true, tolerantLogger{pebbleLogger{d}}
	d.pebbleOptions.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return d
}

// openReadOnly returns a disk of which only the options and the database are set.
func openReadOnly(options Options) (*disk, error) {
	d := newReadOnlyDisk(options)
	var err error
	if d.database, err = pebble.Open(options.Directory, d.pebbleOptions); err != nil {
		return nil, d.describeError("open", err)
	}
	return d, nil
}

// OpenDamaged opens the store in options.Directory at its last checkpoint.
func OpenDamaged(options Options) (*DamagedStore, error) {
	options = options.applyDefaults()
	index, err := readSalvageIndex(options)
	if err != nil {
		// No peer can supply the index. This open has its own block cache, so no corrected block supplies a key.
		corrected := options
		corrected.FS = integrity.WithCorrectedBlocks(options.FS)
		index, err = readSalvageIndex(corrected)
	}
	if err != nil {
		return nil, err
	}
	d, err := openReadOnly(options)
	if err != nil {
		return nil, err
	}
	return &DamagedStore{d.database, index, d.hasFile(verifiedFileName)}, nil
}

// IsVerified is Store.IsVerified at the time when the store was set aside.
func (s *DamagedStore) IsVerified() bool { return s.isVerified }

// readSalvageIndex returns the index of the last checkpoint. It fails unless the store holds the exact state of that index.
func readSalvageIndex(options Options) (uint64, error) {
	d, err := openReadOnly(options)
	if err != nil {
		return 0, err
	}
	record, err := d.readCheckpointRecord()
	if index, isFound := d.findIndexInManifest(); isFound && err != nil && !errors.As(err, new(formatVersionError)) {
		record.index, err = index, nil
	}
	if d.hasPendingDeltas(record.index) {
		err = errors.Join(err, fmt.Errorf("the restore at index %d is incomplete", record.index))
	}
	exactIndex, readErr := d.readExactIndex()
	if exactIndex != 0 {
		readErr = fmt.Errorf("the state of an earlier salvage is not exact before index %d", exactIndex)
	}
	if err = errors.Join(err, readErr, d.checkRestoreID(), d.checkSalvageSource()); err != nil {
		return 0, errors.Join(d.describeError("open", err), d.database.Close())
	}
	return record.index, d.database.Close()
}

// tolerantLogger lets the read of a missing table return its error.
type tolerantLogger struct{ pebbleLogger }

func (l tolerantLogger) Fatalf(format string, arguments ...any) { l.Infof(format, arguments...) }

// GetIndex returns the log index of the contents.
func (s *DamagedStore) GetIndex() uint64 { return s.index }

// Close must follow all reads.
func (s *DamagedStore) Close() error { return s.database.Close() }

// Chunk holds puts for all keys from some position up to Next.
type Chunk struct {
	Effects effects.Effects `json:"effects"`
	Next    Cursor          `json:"next"`
	// Index is that of the store.
	Index uint64 `json:"index"`
}

// ReadChunk returns the next keys from start on, up to end. The chunk ends before any
// damage. It is an error if that leaves no key.
func (s *DamagedStore) ReadChunk(start, end Cursor) (Chunk, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: start.encodeDiskKey(), UpperBound: end.encodeDiskKey()})
	if err != nil {
		return Chunk{}, err
	}
	var builder effects.Builder
	var lastKey []byte
	for iterator.First(); iterator.Valid() && len(builder.Effects) < streamChunkBytes; iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			break
		}
		id, key := splitDiskKey(iterator.Key())
		builder.Append(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: key, Value: value})
		lastKey = append(lastKey[:0], iterator.Key()...)
	}
	isAtEnd := !iterator.Valid()
	switch err := iterator.Close(); {
	case err == nil && isAtEnd:
		return Chunk{builder.Effects, end, s.index}, nil
	case lastKey == nil:
		return Chunk{}, fmt.Errorf("%w: the keys from slot %d on are unreadable: %w", ErrCorruption, start.Slot, err)
	}
	return Chunk{builder.Effects, decodeDiskCursor(append(lastKey, 0)), s.index}, nil
}

// ChunkSource is ReadChunk of another replica's store, whose index must be at least minIndex and at most maxIndex.
type ChunkSource func(start, end Cursor, minIndex, maxIndex uint64) (Chunk, error)

// WriteSalvaged writes a stream for Store.Restore at GetIndex. It takes what it cannot read from source, at an
// index up to maxIndex. Effects are blind writes, so a replay of the log through that index makes the state exact.
// The replay reads MetadataSlot, so maxMetadataIndex must precede the next change of ownership.
func (s *DamagedStore) WriteSalvaged(writer io.Writer, source ChunkSource, maxIndex, maxMetadataIndex uint64) error {
	stream := effects.NewChunkWriter(writer)
	if s.index == 0 {
		return stream.Finish() // Without a checkpoint, the replay writes every key and ingests every table.
	}
	ranges := []struct {
		end      Cursor
		maxIndex uint64
	}{{Cursor{Slot: MetadataSlot}, maxIndex}, {Cursor{Slot: SlotLimit}, maxMetadataIndex}}
	position, exactIndex := Cursor{}, s.index
	for _, r := range ranges {
		for !position.Equal(r.end) {
			chunk, ownErr := s.ReadChunk(position, r.end)
			if ownErr != nil {
				var err error
				if chunk, err = source(position, r.end, s.index, r.maxIndex); err != nil {
					return errors.Join(ownErr, err)
				}
				if chunk.Next.Compare(position) <= 0 || chunk.Next.Compare(r.end) > 0 {
					return fmt.Errorf("the chunk from slot %d ends outside its range, in slot %d", position.Slot, chunk.Next.Slot)
				}
			}
			if err := stream.WriteChunk(chunk.Effects); err != nil {
				return err
			}
			position, exactIndex = chunk.Next, max(exactIndex, chunk.Index)
		}
	}
	if exactIndex > s.index {
		if err := stream.WriteChunk(effects.AppendPut(nil, MetadataSlot, exactIndexKey, binary.AppendUvarint(nil, exactIndex))); err != nil {
			return err
		}
	}
	return stream.Finish()
}
