package storage

import (
	"bytes"
	"math"
	"sort"

	"github.com/slotkv/slotkv/internal/storage/effects"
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
		for _, span := range input.cursor.getTombstones() {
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

func (c *sortedRunCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	isForward := mode != seekBefore
	c.index = sort.Search(len(c.run.offsets), func(i int) bool {
		return mode.accepts(c.run.getOperation(i).Key, target) == isForward
	})
	if !isForward {
		c.index--
	}
	return c.getPosition()
}

func (c *sortedRunCursor) step(isForward bool) ([]byte, bool) {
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

func (c *sortedRunCursor) loadValue() ([]byte, bool) {
	return c.current.Value, c.current.Kind == effects.OperationPut
}

func (c *sortedRunCursor) getTombstones() effects.TombstoneSet { return c.run.tombstones }
