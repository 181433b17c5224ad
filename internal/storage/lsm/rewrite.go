package lsm

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ListTables returns the selected tables of all levels.
func (d *Disk) ListTables(isSelected func(pebble.SSTableInfo) bool) ([]pebble.SSTableInfo, error) {
	levels, err := d.Database.SSTables()
	return slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return !isSelected(table) }), err
}

// RewriteKey ingests the current state of a disk key again, because Pebble rewrites a table of the last level only to merge another
// into it. No other ingestion or excise may be concurrent.
func (d *Disk) RewriteKey(diskKey []byte) error {
	value, closer, err := d.Database.Get(diskKey)
	if err == nil {
		defer closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	writer := &TableWriter{Disk: d}
	defer writer.Discard()
	switch {
	case !writer.openTable():
	case err == nil:
		writer.Err = writer.table.Set(diskKey, value)
	default:
		writer.Err = writer.table.Delete(diskKey)
	}
	if writer.closeTable(); writer.Err != nil {
		return writer.Err
	}
	return d.Database.Ingest(context.Background(), writer.Paths)
}
