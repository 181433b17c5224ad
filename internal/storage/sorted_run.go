package storage

import (
	"bytes"
	"math"
	"sort"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
	"github.com/slotkv/slotkv/internal/storage/ordered"
)

// sortedRun is an immutable copy of in-memory layers of one slot. Its points
// are newer than its tombstones.
type sortedRun struct {
	buffer     []byte // encoded operations in key order
	offsets    []int
	tombstones effects.TombstoneSet
}

// appendPoint adds a key that follows all keys added before.
func (r *sortedRun) appendPoint(key, value []byte, isLive bool) {
	r.offsets = append(r.offsets, len(r.buffer))
	if isLive {
		r.buffer = effects.AppendOperation(r.buffer, effects.OperationPut, key, value)
	} else {
		r.buffer = effects.AppendOperation(r.buffer, effects.OperationDelete, key, nil)
	}
}

// copyInputs returns the merged contents of the inputs of it, which must all
// be in memory.
func copyInputs(it *Iterator) *sortedRun { return copyInputsUpTo(it, math.MaxInt64) }

// copyInputsUpTo is copyInputs, or nil if the contents exceed maxBytes.
func copyInputsUpTo(it *Iterator, maxBytes int64) *sortedRun {
	run := &sortedRun{}
	for _, input := range it.inputs {
		for _, span := range input.cursor.GetTombstones() {
			run.tombstones = run.tombstones.Insert(bytes.Clone(span.Lower), bytes.Clone(span.Upper), 0)
		}
	}
	it.includesDeletions = true
	var keptBytes int
	if it.txn != nil {
		keptBytes = it.txn.Meter.GetScratchBytes()
	}
	for isValid := it.First(); isValid; isValid = it.Next() {
		if it.txn != nil {
			it.txn.ChargeScratch(len(it.key) + len(it.value))
		}
		if run.appendPoint(it.key, it.value, it.isLive); int64(len(run.buffer)) > maxBytes {
			if it.txn != nil {
				it.txn.Meter.RefundScratch(keptBytes)
			}
			return nil
		}
	}
	return run
}

func (r *sortedRun) getOperation(i int) effects.Operation {
	operation, _ := effects.DecodeOperation(r.buffer[r.offsets[i]:])
	return operation
}

// sortedRunCursor is the cursor over a sortedRun.
type sortedRunCursor struct {
	run     *sortedRun
	index   int
	current effects.Operation
}

func (c *sortedRunCursor) Seek(target []byte, mode ordered.SeekMode) ([]byte, bool) {
	isForward := mode != ordered.SeekBefore
	c.index = sort.Search(len(c.run.offsets), func(i int) bool {
		return mode.Accepts(c.run.getOperation(i).Key, target) == isForward
	})
	if !isForward {
		c.index--
	}
	return c.getPosition()
}

func (c *sortedRunCursor) Step(isForward bool) ([]byte, bool) {
	if isForward {
		c.index++
	} else {
		c.index--
	}
	return c.getPosition()
}

func (c *sortedRunCursor) getPosition() ([]byte, bool) {
	if c.index < 0 || c.index >= len(c.run.offsets) {
		return nil, false
	}
	c.current = c.run.getOperation(c.index)
	return c.current.Key, true
}

func (c *sortedRunCursor) LoadValue() ([]byte, bool) {
	return c.current.Value, c.current.Kind == effects.OperationPut
}

func (c *sortedRunCursor) GetTombstones() effects.TombstoneSet { return c.run.tombstones }

// newVersionIterator merges runs, which are newest first and may be nil, with slot id of v.
func newVersionIterator(v *lsm.DiskVersion, id slot.ID, lower, upper []byte, runs ...*sortedRun) *Iterator {
	it := newIterator(lower, upper)
	for _, run := range runs {
		if run != nil {
			it.addInput(&sortedRunCursor{run: run})
		}
	}
	it.addDisk(v.Disk, v, id)
	return it
}
