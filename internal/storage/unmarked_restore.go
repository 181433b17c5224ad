package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// release020BlockSize is in Pebble's OPTIONS file if release 0.2.0 or 0.1.0 was the last to write to the store.
const release020BlockSize = "\n  block_size=8192\n"

// firstSequenceNumber is that of the first table of a store's first checkpoint. The excise of a restore takes a number before its tables.
const firstSequenceNumber = 10

// mayHaveUnmarkedRestore reports whether the current MANIFEST may hold a restore that has written no marker. Each open
// writes a new MANIFEST, whose first record includes both ingestions.
func mayHaveUnmarkedRestore(options Options) bool {
	description, err := pebble.Peek(options.Directory, options.FS)
	return err == nil && bytes.Contains(readFileOrNil(options.FS, description.OptionsFilename), []byte(release020BlockSize))
}

// checkUnmarkedRestoreReadOnly precedes a pebble.Open that may write, which deletes the tables that the MANIFEST does not list.
func checkUnmarkedRestoreReadOnly(options Options) error {
	if !mayHaveUnmarkedRestore(options) {
		return nil
	}
	d, err := openReadOnly(options)
	if err != nil {
		return nil //nolint:nilerr // The next pebble.Open reports the cause.
	}
	if err := errors.Join(d.checkUnmarkedRestore(), d.database.Close()); err != nil {
		return d.describeError("open", err)
	}
	return nil
}

// checkUnmarkedRestore returns ErrCorruption if the MANIFEST ends with what may be the first ingestion of a restore,
// and the directory has a later table. No compaction runs in that state, and a crash within the next ingestion also
// leaves its source in the scratch directory.
func (d *disk) checkUnmarkedRestore() error {
	record, err := d.readCheckpointRecord()
	if err != nil || record.index == 0 || d.hasPendingDeltas(record.index) {
		return err
	}
	if sources, _ := d.options.FS.List(d.options.FS.PathJoin(d.options.Directory, scratchDirectory)); len(sources) > 0 {
		return nil
	}
	levels, err := d.database.SSTables()
	if err != nil {
		return err
	}
	var lastFileNumber uint64
	for level, tables := range levels {
		for _, table := range tables {
			// An ingested table has one sequence number, and a compaction into the last level resets it.
			if level != len(levels)-1 || table.SmallestSeqNum <= firstSequenceNumber || table.SmallestSeqNum != table.LargestSeqNum {
				return nil
			}
			lastFileNumber = max(lastFileNumber, uint64(table.FileNum))
		}
	}
	names, err := d.options.FS.List(d.options.Directory)
	for _, name := range names {
		if number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, ".sst"), 10, 64); parseErr == nil && number > lastFileNumber {
			return fmt.Errorf("%w: the MANIFEST has lost records: table %s follows its last ingestion, at index %d", ErrCorruption, name, record.index)
		}
	}
	return err
}
