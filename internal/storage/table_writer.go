package storage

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

// tableWriter writes ascending keys to disjoint scratch tables for one
// ingestion. The first error makes all later calls no-ops; finish returns it.
type tableWriter struct {
	disk        *disk
	targetBytes int64
	// boundaries are further ascending positions at which a table ends.
	boundaries []Cursor
	// sizeBoundaries are the positions at which a table has ended because of targetBytes.
	sizeBoundaries []Cursor

	paths      []string
	table      *sstable.Writer // nil between tables
	tableBytes int64           // uncompressed
	// tombstones, in disk keys, are not written yet, because a table may end
	// inside them.
	tombstones []effects.Tombstone
	diskKey    []byte
	err        error
}

// addTombstones precedes the points of slot id. These are not hidden, because
// all keys of an ingested table share one sequence number.
func (w *tableWriter) addTombstones(id slot.ID, tombstones effects.TombstoneSet) {
	w.tombstones = appendDiskTombstones(w.tombstones, id, tombstones)
}

// appendDiskTombstones converts tombstones to disk keys and merges adjacent ones.
func appendDiskTombstones(dst []effects.Tombstone, id slot.ID, tombstones effects.TombstoneSet) []effects.Tombstone {
	for _, span := range tombstones {
		lower, upper := appendDiskKey(nil, id, span.Lower), appendDiskUpperBound(nil, id, span.Upper)
		if last := len(dst) - 1; last >= 0 && bytes.Equal(dst[last].Upper, lower) {
			dst[last].Upper = upper
		} else {
			dst = append(dst, effects.Tombstone{Lower: lower, Upper: upper})
		}
	}
	return dst
}

func (w *tableWriter) addPoint(id slot.ID, key, value []byte, isLive bool) {
	w.diskKey = appendDiskKey(w.diskKey[:0], id, key)
	if w.passBoundaries(id, key) {
		w.finishTable(w.diskKey)
	} else if w.tableBytes >= w.targetBytes {
		w.sizeBoundaries = append(w.sizeBoundaries, Cursor{Slot: id, Key: bytes.Clone(key[:min(len(key), maxBoundaryBytes)])})
		w.finishTable(w.diskKey)
	}
	if !w.openTable() {
		return
	}
	w.tableBytes += int64(len(w.diskKey) + len(value))
	if isLive {
		w.err = w.table.Set(w.diskKey, value)
	} else {
		w.err = w.table.Delete(w.diskKey)
	}
}

// passBoundaries drops the boundaries up to a key, and reports whether there were any.
func (w *tableWriter) passBoundaries(id slot.ID, key []byte) (isPassed bool) {
	for len(w.boundaries) > 0 && w.boundaries[0].Compare(Cursor{Slot: id, Key: key}) <= 0 {
		w.boundaries, isPassed = w.boundaries[1:], true
	}
	return isPassed
}

// openTable reports whether a table is ready for writing.
func (w *tableWriter) openTable() bool {
	if w.table == nil && w.err == nil {
		var file vfs.File
		if file, w.err = w.createFile(); w.err == nil {
			w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.disk.makeWriterOptions())
		}
	}
	return w.err == nil
}

// createFile adds an empty file to the tables.
func (w *tableWriter) createFile() (vfs.File, error) {
	path := w.disk.makeScratchPath()
	file, err := w.disk.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w.paths = append(w.paths, path)
	return vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

func (d *disk) makeWriterOptions() sstable.WriterOptions {
	return d.pebbleOptions.MakeWriterOptions(0, tableFormat)
}

// finishTable writes the tombstones below the disk key limit, and syncs and
// closes the table.
func (w *tableWriter) finishTable(limit []byte) {
	for len(w.tombstones) > 0 && bytes.Compare(w.tombstones[0].Lower, limit) < 0 && w.openTable() {
		span := w.tombstones[0]
		if bytes.Compare(span.Upper, limit) > 0 {
			span.Upper = bytes.Clone(limit)
			w.tombstones[0].Lower = span.Upper
		} else {
			w.tombstones = w.tombstones[1:]
		}
		w.err = w.table.DeleteRange(span.Lower, span.Upper)
	}
	w.closeTable()
}

func (w *tableWriter) closeTable() {
	if w.table != nil {
		w.err = errors.Join(w.err, w.table.Close())
		w.table, w.tableBytes = nil, 0
	}
}

// finish returns the paths of all tables. The record gets a table of its own,
// so that the others span only the slots that they hold.
func (w *tableWriter) finish(record *checkpointRecord) ([]string, error) {
	w.finishTable(checkpointKey)
	if w.openTable() {
		w.err = errors.Join(w.table.Set(checkpointKey, record.encode()), w.table.Delete(encodeIndexKey(record.index)))
	}
	w.closeTable()
	return w.paths, w.err
}

// ingest finishes the tables and adds them to the database, atomically and durably.
func (w *tableWriter) ingest(record *checkpointRecord) error {
	paths, err := w.finish(record)
	if err == nil {
		if err = w.disk.database.Ingest(context.Background(), paths); err == nil {
			w.paths = nil
		}
	}
	return err
}

// discard removes the tables that are not ingested. A failed removal is repeated by the next Open.
func (w *tableWriter) discard() {
	w.closeTable()
	for _, path := range w.paths {
		_ = w.disk.options.FS.Remove(path)
	}
}
