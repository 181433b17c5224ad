package storage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxExcisedRangeCount bounds the time for which excises delay a checkpoint. Each syncs the manifest.
const maxExcisedRangeCount = 16

// tryExcise removes slots from the tables that hold them, without rewriting
// any. An excise cancels the compactions that it overlaps, so it declines while
// they are behind: a series of migrations would otherwise starve them. It also declines scattered slots.
//
// The point reader sees it only with the next ingestion. So the slots must be
// deleted on disk already, or unreadable until that ingestion.
func (d *disk) tryExcise(slots slot.Set) (isExcised bool, err error) {
	ranges := slots.ListRanges()
	if len(ranges) > maxExcisedRangeCount {
		return false, nil
	}
	d.exciseCount.Add(1)
	defer d.exciseCount.Add(-1)
	for _, r := range ranges {
		if d.compactionCount.Load() > 0 && d.level0Sublevels.Load() > level0UrgentSublevels {
			return false, nil
		}
		if err := d.database.Excise(context.Background(), getDiskSpan(r)); err != nil {
			return false, err
		}
	}
	return true, nil
}

// exciseGuardedFile makes a failed read of a table fatal during an excise. Pebble 2.1 takes such a failure for the
// absence of keys beside the excised range, and drops those keys from its manifest.
type exciseGuardedFile struct {
	vfs.File
	disk *disk
	path string
}

func (f exciseGuardedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		// Every read of a table lies within the size that the table was written with.
		err = fmt.Errorf("%w: table %s ends before offset %d", ErrCorruption, f.path, offset+int64(len(data)))
	}
	if err != nil && f.disk.exciseCount.Load() > 0 {
		f.disk.check("excise slots", err)
	}
	return count, err
}
