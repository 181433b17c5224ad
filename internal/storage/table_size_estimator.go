package storage

import (
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// TableSizeEstimator measures the disk space that records take in the tables of a checkpoint, by writing
// such a table without a file.
type TableSizeEstimator struct {
	table       *sstable.Writer
	recordCount int64
	diskKey     []byte
	// bytesBySlot adds up to assignedBytes. It lacks the records of openSlot.
	bytesBySlot   map[slot.ID]int64
	assignedBytes int64
	openSlot      slot.ID
}

// NewTableSizeEstimator returns an estimator on which the caller must call FinishTable.
func NewTableSizeEstimator() *TableSizeEstimator {
	return &TableSizeEstimator{bytesBySlot: map[slot.ID]int64{}, table: sstable.NewWriter(discardingWritable{}, sstable.WriterOptions{
		TableFormat: tableFormat, BlockSize: dataBlockBytes, IndexBlockSize: indexBlockBytes, Compression: sstable.SnappyCompression,
	})}
}

// AddRecord takes the records in ascending order.
func (e *TableSizeEstimator) AddRecord(id slot.ID, key, value []byte) error {
	e.diskKey = appendDiskKey(e.diskKey[:0], id, key)
	if err := e.table.Set(e.diskKey, value); err != nil {
		return err
	}
	// Only the next record makes the writer compress a large last record of openSlot.
	if id != e.openSlot && e.recordCount > 0 {
		e.closeSlot(int64(e.table.Raw().EstimatedSize()) - int64(len(e.diskKey)+len(value)))
	}
	e.openSlot, e.recordCount = id, e.recordCount+1
	return nil
}

func (e *TableSizeEstimator) closeSlot(tableBytes int64) {
	slotBytes := max(tableBytes+e.recordCount*filterBitsPerKey/8-e.assignedBytes, 0)
	e.bytesBySlot[e.openSlot], e.assignedBytes = slotBytes, e.assignedBytes+slotBytes
}

// FinishTable returns the size of each slot. A block that adjacent slots share may count for either.
func (e *TableSizeEstimator) FinishTable() (map[slot.ID]int64, error) {
	if err := e.table.Close(); err != nil {
		return nil, err
	}
	metadata, err := e.table.Metadata()
	if err != nil {
		return nil, err
	}
	e.closeSlot(int64(metadata.Size))
	return e.bytesBySlot, nil
}

type discardingWritable struct{}

func (discardingWritable) Write([]byte) error { return nil }
func (discardingWritable) Finish() error      { return nil }
func (discardingWritable) Abort()             {}
