package pointread

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// EstimateBytes returns the size of the tables and data blocks that hold keys in [lower, upper].
// It replaces Pebble's EstimateDiskUsage, whose cached sums race with the compaction picker in v2.1.7
// (Annotator.findAnnotation copies them while another goroutine stores one).
func (r *Reader) EstimateBytes(database *pebble.DB, lower, upper []byte) (total int64, err error) {
	v, err := r.acquireVersion(database)
	if err != nil {
		return 0, err
	}
	defer v.userCount.Add(-1)
	for _, run := range v.runs {
		for _, t := range run[run.findFirstAbove(lower):] {
			if bytes.Compare(t.smallest, upper) > 0 {
				break
			}
			byteCount, err := t.estimateBytes(lower, upper)
			if err != nil {
				return 0, t.file.describeError(err)
			}
			total += byteCount
		}
	}
	return total, nil
}

func (t *table) estimateBytes(lower, upper []byte) (int64, error) {
	coversStart, coversEnd := bytes.Compare(lower, t.smallest) <= 0, bytes.Compare(bytes.TrimSuffix(t.limit, []byte{0}), upper) <= 0
	if coversStart && coversEnd {
		return t.sizeBytes, nil
	}
	f := t.file
	if err := f.ensureOpen(nil); !f.isSupported {
		// Without its index, half of the table is the estimate with the smallest error.
		return t.sizeBytes / 2, err
	}
	if coversStart {
		lower = t.smallest
	} else if coversEnd {
		upper = t.limit
	}
	first, err := f.findDataBlock(nil, lower)
	if !first.isValid() {
		return 0, err
	}
	last, err := f.findDataBlock(nil, upper)
	if !last.isValid() {
		return max(f.dataBytes-int64(first.getHandle().Offset), 0), err
	}
	return int64(last.getHandle().Offset + last.getHandle().Length + block.TrailerLen - first.getHandle().Offset), nil
}
