package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// One ingestion cannot hold overlapping tables, so a restore takes two. The first replaces all contents
// by the bases and the checkpoint record, and commits the restore. The second adds the deltas. These
// wait durably in a directory that is named after the index, so that Open can repeat the second.
const (
	deltaDirectoryPrefix = "restore-"
	// incomingDirectorySuffix names the sibling of that directory in which all tables arrive.
	incomingDirectorySuffix = "-incoming"
)

func (d *disk) getDeltaDirectory(index uint64) string {
	return d.options.FS.PathJoin(d.options.Directory, fmt.Sprint(deltaDirectoryPrefix, index))
}

func (d *disk) syncDirectory(path string) error {
	directory, err := d.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ingestDeltas completes the restore at durableIndex if there is one, and removes the deltas of any other.
func (d *disk) ingestDeltas(durableIndex uint64) error {
	directory := d.getDeltaDirectory(durableIndex)
	paths, err := d.options.FS.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for i, name := range paths {
		paths[i] = d.options.FS.PathJoin(directory, name)
	}
	if len(paths) > 0 {
		if err := d.database.Ingest(context.Background(), paths); err != nil {
			return err
		}
	}
	return d.removeDeltaDirectories()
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
