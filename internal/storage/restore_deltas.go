package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// One ingestion cannot hold overlapping tables, so a restore takes two. The first replaces all contents
// by the bases and the checkpoint record, and commits the restore. The second adds the deltas. These
// wait durably in a directory that is named after the index, so that Open can repeat the second.
//
// Pebble takes a damaged record of its MANIFEST for the end. A replay of the log repairs the loss of any
// record, except those of a restore. So the second ingestion stores a random ID, which a marker file repeats.
const (
	deltaDirectoryPrefix = "restore-"
	// incomingDirectorySuffix names the sibling of that directory in which all tables arrive.
	incomingDirectorySuffix = "-incoming"
	ingestedDirectorySuffix = "-ingested"
	restoreMarkerName       = "restore"
)

// restoreIDKey is within the range that a restore excises.
var restoreIDKey = appendDiskKey(nil, 0xFFFE, []byte("restore"))

func (d *disk) getDeltaDirectory(index uint64) string {
	return d.options.FS.PathJoin(d.options.Directory, fmt.Sprint(deltaDirectoryPrefix, index))
}

func (d *disk) hasPendingDeltas(index uint64) bool {
	_, err := d.options.FS.Stat(d.getDeltaDirectory(index))
	return err == nil
}

func (d *disk) syncDirectory(path string) error {
	directory, err := d.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// finishRestore completes the restore at durableIndex if there is one, and removes the deltas of any other.
func (d *disk) finishRestore(durableIndex uint64) error {
	directory := d.getDeltaDirectory(durableIndex)
	names, err := d.options.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return d.removeDeltaDirectories()
	} else if err != nil {
		return err
	}
	restoreID := rand.Text()
	if err := d.ingestDeltas(directory, names, restoreID); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(d.options.FS, d.options.Directory, restoreMarkerName)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Move(restoreID), marker.Close()); err != nil {
		return err
	}
	// After a crash during the removal, the remaining deltas must not pass for all of them.
	if err := errors.Join(d.options.FS.Rename(directory, directory+ingestedDirectorySuffix), d.syncDirectory(d.options.Directory)); err != nil {
		return err
	}
	return d.removeDeltaDirectories()
}

func (d *disk) ingestDeltas(directory string, names []string, restoreID string) error {
	writer := &tableWriter{disk: d}
	defer writer.discard()
	if writer.openTable() {
		writer.err = writer.table.Set(restoreIDKey, []byte(restoreID))
	}
	writer.closeTable()
	for _, name := range names {
		// Pebble removes the files that it ingests.
		link := d.makeScratchPath()
		writer.paths = append(writer.paths, link)
		writer.err = errors.Join(writer.err, vfs.LinkOrCopy(d.options.FS, d.options.FS.PathJoin(directory, name), link))
	}
	if writer.err != nil {
		return writer.err
	}
	return d.database.Ingest(context.Background(), writer.paths)
}

// checkRestoreID returns ErrCorruption if the MANIFEST has lost an ingestion of the last restore.
func (d *disk) checkRestoreID() error {
	expectedID, err := atomicfs.ReadMarker(d.options.FS, d.options.Directory, restoreMarkerName)
	if err != nil || expectedID == "" {
		return err
	}
	storedID, closer, err := d.database.Get(restoreIDKey)
	if err == nil {
		defer closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if string(storedID) != expectedID {
		return fmt.Errorf("%w: the MANIFEST has lost records: its last restore is %q, expected %q", ErrCorruption, storedID, expectedID)
	}
	return nil
}

func (d *disk) removeDeltaDirectories() error {
	names, err := d.options.FS.List(d.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, deltaDirectoryPrefix) {
			err = errors.Join(err, d.options.FS.RemoveAll(d.options.FS.PathJoin(d.options.Directory, name)), d.syncDirectory(d.options.Directory))
		}
	}
	return err
}
