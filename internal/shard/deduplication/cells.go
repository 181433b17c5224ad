package deduplication

import "github.com/slotkv/slotkv/internal/storage/effects"

// A resolved row stays stored until a later row of its router overwrites it, or ExpireResults. So a write costs one put and no delete, and the record
// cache coalesces the puts of a checkpoint. See journal/request-deduplication.md.
const (
	// maxFreeCellCount free cells of a router remain after a burst. Each row deletes one of the others.
	maxFreeCellCount = 256
	// maxFreeCellBytes is the size above which a cell is deleted instead of kept for reuse.
	maxFreeCellBytes = 1 << 10
)

// cell is a storage key of a router, with the size of its value.
type cell struct{ cellIndex, byteCount uint32 }

// cellPool holds the cells of a router that have no current row.
type cellPool struct {
	// freeCells store obsolete rows, and deletedIndexes store nothing.
	freeCells      []cell
	deletedIndexes []uint32
	cellIndexLimit uint32
	// rowBytes is the size of the current rows, and freeBytes that of freeCells.
	rowBytes, freeBytes int
}

func (t *Table) allocateCell(r *router, byteCount int) cell {
	allocated := cell{cellIndex: r.cellIndexLimit, byteCount: uint32(byteCount)}
	switch last := len(r.deletedIndexes) - 1; {
	case len(r.freeCells) > 0:
		allocated.cellIndex = t.popFreeCell(r).cellIndex
	case last >= 0:
		allocated.cellIndex, r.deletedIndexes = r.deletedIndexes[last], r.deletedIndexes[:last]
	default:
		r.cellIndexLimit++
	}
	if len(r.freeCells) > maxFreeCellCount+len(r.results) {
		t.deleteFreeCell(r)
	}
	t.cellCount++
	t.storedBytes += byteCount
	r.rowBytes += byteCount
	return allocated
}

func (t *Table) releaseCell(r *router, released cell) {
	r.rowBytes -= int(released.byteCount)
	r.freeBytes += int(released.byteCount)
	r.freeCells = append(r.freeCells, released)
	if released.byteCount > maxFreeCellBytes {
		t.deleteFreeCell(r)
	}
}

// popFreeCell returns a cell that the caller overwrites or deletes.
func (t *Table) popFreeCell(r *router) cell {
	last := r.freeCells[len(r.freeCells)-1]
	r.freeCells = r.freeCells[:len(r.freeCells)-1]
	t.cellCount--
	t.storedBytes -= int(last.byteCount)
	r.freeBytes -= int(last.byteCount)
	return last
}

func (t *Table) deleteFreeCell(r *router) {
	deleted := t.popFreeCell(r)
	r.deletedIndexes = append(r.deletedIndexes, deleted.cellIndex)
	t.appendOperation(effects.OperationDelete, r, deleted, nil)
}
