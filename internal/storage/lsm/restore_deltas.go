package lsm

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
	DeltaDirectoryPrefix = "restore-"
	// incomingDirectorySuffix names the sibling of that directory in which all tables arrive.
	incomingDirectorySuffix = "-incoming"
	ingestedDirectorySuffix = "-ingested"
	restoreMarkerName       = "restore"
)

// restoreIDKey is within the range that a restore excises.
var restoreIDKey = AppendDiskKey(nil, 0xFFFE, []byte("restore"))

func (d *Disk) getDeltaDirectory(index uint64) string {
	return d.Options.FS.PathJoin(d.Options.Directory, fmt.Sprint(DeltaDirectoryPrefix, index))
}

func (d *Disk) hasPendingDeltas(index uint64) bool {
	_, err := d.Options.FS.Stat(d.getDeltaDirectory(index))
	return err == nil
}

func (d *Disk) syncDirectory(path string) error {
	directory, err := d.Options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// FinishRestore completes the restore at durableIndex if there is one, and removes the deltas of any other.
func (d *Disk) FinishRestore(durableIndex uint64) error {
	directory := d.getDeltaDirectory(durableIndex)
	names, err := d.Options.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return d.RemoveDeltaDirectories()
	} else if err != nil {
		return err
	}
	restoreID := rand.Text()
	if err := d.ingestDeltas(directory, names, restoreID); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(d.Options.FS, d.Options.Directory, restoreMarkerName)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Move(restoreID), marker.Close()); err != nil {
		return err
	}
	// After a crash during the removal, the remaining deltas must not pass for all of them.
	if err := errors.Join(d.Options.FS.Rename(directory, directory+ingestedDirectorySuffix), d.syncDirectory(d.Options.Directory)); err != nil {
		return err
	}
	return d.RemoveDeltaDirectories()
}

func (d *Disk) ingestDeltas(directory string, names []string, restoreID string) error {
	writer := &TableWriter{Disk: d}
	defer writer.Discard()
	if writer.openTable() {
		writer.Err = writer.table.Set(restoreIDKey, []byte(restoreID))
	}
	writer.closeTable()
	for _, name := range names {
		// Pebble removes the files that it ingests.
		link := d.MakeScratchPath()
		writer.Paths = append(writer.Paths, link)
		writer.Err = errors.Join(writer.Err, vfs.LinkOrCopy(d.Options.FS, d.Options.FS.PathJoin(directory, name), link))
	}
	if writer.Err != nil {
		return writer.Err
	}
	return d.Database.Ingest(context.Background(), writer.Paths)
}

// CheckRestoreID returns ErrCorruption if the MANIFEST has lost an ingestion of the last restore.
func (d *Disk) CheckRestoreID() error {
	expectedID, err := atomicfs.ReadMarker(d.Options.FS, d.Options.Directory, restoreMarkerName)
	if err != nil || expectedID == "" {
		return err
	}
	storedID, closer, err := d.Database.Get(restoreIDKey)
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

func (d *Disk) RemoveDeltaDirectories() error {
	names, err := d.Options.FS.List(d.Options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, DeltaDirectoryPrefix) {
			err = errors.Join(err, d.Options.FS.RemoveAll(d.Options.FS.PathJoin(d.Options.Directory, name)), d.syncDirectory(d.Options.Directory))
		}
	}
	return err
}
