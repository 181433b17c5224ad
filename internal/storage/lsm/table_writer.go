package lsm

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// TableWriter writes ascending keys to disjoint scratch tables for one
// ingestion. The first error makes all later calls no-ops; finish returns it.
type TableWriter struct {
	Disk        *Disk
	TargetBytes int64
	// Boundaries are further ascending positions at which a table ends.
	Boundaries []Cursor
	// SizeBoundaries are the positions at which a table has ended because of targetBytes.
	SizeBoundaries []Cursor

	Paths      []string
	table      *sstable.Writer // nil between tables
	tableBytes int64           // uncompressed
	// tombstones, in disk keys, are not written yet, because a table may end
	// inside them.
	Tombstones []effects.Tombstone
	diskKey    []byte
	Err        error
}

// AddTombstones precedes the points of slot id. These are not hidden, because
// all keys of an ingested table share one sequence number.
func (w *TableWriter) AddTombstones(id slot.ID, tombstones effects.TombstoneSet) {
	w.Tombstones = AppendDiskTombstones(w.Tombstones, id, tombstones)
}

// AppendDiskTombstones converts tombstones to disk keys and merges adjacent ones.
func AppendDiskTombstones(dst []effects.Tombstone, id slot.ID, tombstones effects.TombstoneSet) []effects.Tombstone {
	for _, span := range tombstones {
		lower, upper := AppendDiskKey(nil, id, span.Lower), AppendDiskUpperBound(nil, id, span.Upper)
		if last := len(dst) - 1; last >= 0 && bytes.Equal(dst[last].Upper, lower) {
			dst[last].Upper = upper
		} else {
			dst = append(dst, effects.Tombstone{Lower: lower, Upper: upper})
		}
	}
	return dst
}

func (w *TableWriter) AddPoint(id slot.ID, key, value []byte, isLive bool) {
	w.diskKey = AppendDiskKey(w.diskKey[:0], id, key)
	if w.passBoundaries(id, key) {
		w.FinishTable(w.diskKey)
	} else if w.tableBytes >= w.TargetBytes {
		w.SizeBoundaries = append(w.SizeBoundaries, Cursor{Slot: id, Key: bytes.Clone(key[:min(len(key), maxBoundaryBytes)])})
		w.FinishTable(w.diskKey)
	}
	if !w.openTable() {
		return
	}
	w.tableBytes += int64(len(w.diskKey) + len(value))
	if isLive {
		w.Err = w.table.Set(w.diskKey, value)
	} else {
		w.Err = w.table.Delete(w.diskKey)
	}
}

// passBoundaries drops the boundaries up to a key, and reports whether there were any.
func (w *TableWriter) passBoundaries(id slot.ID, key []byte) (isPassed bool) {
	for len(w.Boundaries) > 0 && w.Boundaries[0].Compare(Cursor{Slot: id, Key: key}) <= 0 {
		w.Boundaries, isPassed = w.Boundaries[1:], true
	}
	return isPassed
}

// openTable reports whether a table is ready for writing.
func (w *TableWriter) openTable() bool {
	if w.table == nil && w.Err == nil {
		var file vfs.File
		if file, w.Err = w.createFile(); w.Err == nil {
			w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.Disk.MakeWriterOptions())
		}
	}
	return w.Err == nil
}

// createFile adds an empty file to the tables.
func (w *TableWriter) createFile() (vfs.File, error) {
	path := w.Disk.MakeScratchPath()
	file, err := w.Disk.Options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w.Paths = append(w.Paths, path)
	return vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

func (d *Disk) MakeWriterOptions() sstable.WriterOptions {
	return d.PebbleOptions.MakeWriterOptions(0, tableFormat)
}

// FinishTable writes the tombstones below the disk key limit, and syncs and
// closes the table.
func (w *TableWriter) FinishTable(limit []byte) {
	for len(w.Tombstones) > 0 && bytes.Compare(w.Tombstones[0].Lower, limit) < 0 && w.openTable() {
		span := w.Tombstones[0]
		if bytes.Compare(span.Upper, limit) > 0 {
			span.Upper = bytes.Clone(limit)
			w.Tombstones[0].Lower = span.Upper
		} else {
			w.Tombstones = w.Tombstones[1:]
		}
		w.Err = w.table.DeleteRange(span.Lower, span.Upper)
	}
	w.closeTable()
}

func (w *TableWriter) closeTable() {
	if w.table != nil {
		w.Err = errors.Join(w.Err, w.table.Close())
		w.table, w.tableBytes = nil, 0
	}
}

// finish returns the paths of all tables. The record gets a table of its own,
// so that the others span only the slots that they hold.
func (w *TableWriter) finish(record *CheckpointRecord) ([]string, error) {
	w.FinishTable(CheckpointKey)
	if w.openTable() {
		w.Err = w.table.Set(CheckpointKey, record.Encode())
	}
	w.closeTable()
	return w.Paths, w.Err
}

// Ingest finishes the tables and adds them to the database, atomically and durably.
func (w *TableWriter) Ingest(record *CheckpointRecord) error {
	paths, err := w.finish(record)
	if err == nil {
		if err = w.Disk.Database.Ingest(context.Background(), paths); err == nil {
			w.Paths = nil
		}
	}
	return err
}

// Discard removes the tables that are not ingested. A failed removal is repeated by the next Open.
func (w *TableWriter) Discard() {
	w.closeTable()
	for _, path := range w.Paths {
		_ = w.Disk.Options.FS.Remove(path)
	}
}
