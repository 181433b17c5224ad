package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

var errErasurePostponed = errors.New("a reader, an import or a lack of disk space has postponed the compaction")

// EraseDeletedData rewrites the tables that may hold a value which was deleted or overwritten before the call.
// A table stays on the disk until its last reader closes.
func (s *Store) EraseDeletedData(ctx context.Context) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	storedBytes := s.GetStats().DiskBytes
	if !s.compactGarbage(ctx, storedBytes, true) {
		return errErasurePostponed
	}
	// The file of a virtual table also holds the ranges that were excised from it, such as migrated slots.
	virtualTables, err := s.disk.ListTables(func(table pebble.SSTableInfo) bool { return table.Virtual })
	for _, table := range virtualTables {
		if err != nil || ctx.Err() != nil {
			break
		} else if !s.waitForInputRelease() || s.IsDiskFull() {
			return errErasurePostponed
		}
		key := table.Smallest.UserKey
		if err = s.rewriteKey(key); err == nil {
			s.compactPart(ctx, pebble.KeyRange{Start: key, End: append(slices.Clip(key), 0)})
		}
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	remaining, err := s.disk.ListTables(func(table pebble.SSTableInfo) bool {
		return slices.ContainsFunc(virtualTables, func(old pebble.SSTableInfo) bool { return old.BackingSSTNum == table.BackingSSTNum })
	})
	if len(remaining) > 0 {
		return fmt.Errorf("%d tables still share their files with excised ranges", len(remaining))
	}
	return err
}

func (s *Store) rewriteKey(diskKey []byte) error {
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	return s.disk.RewriteKey(diskKey)
}
