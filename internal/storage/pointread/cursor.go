package pointread

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// Cursor reads the live keys of a range in ascending order. Pebble's iterator would allocate a cache
// entry for each block, and read ahead beyond the range. The zero value is closed.
type Cursor struct {
	// Scheduler, if set, runs the reads until Close.
	Scheduler deviceread.Scheduler

	version *version
	upper   []byte
	// inputs have not reached upper. They are sorted by key, and newest first among equal keys.
	inputs []*runCursor
}

// OpenCursor opens c on the current tables, for the keys in [lower, upper). It reports false, and
// leaves the range to Pebble, if that overlaps a range delete or an unsupported table. c keeps upper.
func (r *Reader) OpenCursor(database *pebble.DB, c *Cursor, lower, upper []byte) (isOpen bool, err error) {
	if c.version, err = r.acquireVersion(database); err != nil {
		return false, err
	}
	c.upper = upper
	for _, run := range c.version.runs {
		for _, t := range run.selectTables(lower, upper) {
			if isPlain, err := t.file.hasOnlyPoints(c.Scheduler, lower, upper); !isPlain {
				c.Close()
				return false, t.file.describeError(err)
			}
		}
	}
	return true, nil
}

// hasOnlyPoints reports whether the table is supported and has no range delete in [lower, upper).
func (f *tableFile) hasOnlyPoints(scheduler deviceread.Scheduler, lower, upper []byte) (isPlain bool, err error) {
	if err := f.ensureOpen(scheduler); !f.isSupported {
		return false, err
	}
	isPlain = true
	err = f.visitRangeDelete(lower, upper, func(start []byte, _ pebble.SeqNum) { isPlain = bytes.Compare(start, upper) >= 0 })
	return isPlain && err == nil, err
}

// IsOpen reports whether OpenCursor has succeeded since the last Close.
func (c *Cursor) IsOpen() bool { return c.version != nil }

// SeekGE returns the first key from target on, which must not precede the range. It is nil at the end,
// and valid until the next move.
func (c *Cursor) SeekGE(target []byte) (key []byte, err error) {
	c.releaseInputs()
	for age, run := range c.version.runs {
		if tables := run.selectTables(target, c.upper); len(tables) > 0 {
			input := newRunCursor(age, tables, c.upper, c.Scheduler)
			c.inputs = slices.Insert(c.inputs, 0, input)
			if err := input.seekGE(target); err != nil {
				return nil, err
			}
			c.reorderFirstInput()
		}
	}
	return c.skipDeletedKeys()
}

// Next is SeekGE for the successor of the current key.
func (c *Cursor) Next() (key []byte, err error) {
	if err := c.passKey(); err != nil {
		return nil, err
	}
	return c.skipDeletedKeys()
}

// GetValue returns the value of the current key, which is valid until the next move.
func (c *Cursor) GetValue() []byte { return c.inputs[0].value }

func (c *Cursor) skipDeletedKeys() (key []byte, err error) {
	for ; len(c.inputs) > 0 && err == nil; err = c.passKey() {
		switch first := c.inputs[0]; first.outcome {
		case keyLive:
			return first.key, nil
		case tableUnsupported:
			return nil, first.tables[0].file.describeError(fmt.Errorf("%w: key %q is neither set nor deleted", pebble.ErrCorruption, first.key))
		}
	}
	return nil, err
}

// passKey advances all inputs that are at the key of the first.
func (c *Cursor) passKey() error {
	for isShared := true; isShared; c.reorderFirstInput() {
		isShared = len(c.inputs) > 1 && bytes.Equal(c.inputs[0].key, c.inputs[1].key)
		if err := c.inputs[0].advance(); err != nil {
			return err
		}
	}
	return nil
}

// reorderFirstInput follows a move of the first input. One run usually holds most keys, and stays first.
func (c *Cursor) reorderFirstInput() {
	moved, index := c.inputs[0], 0
	if moved.key == nil {
		moved.release()
		c.inputs = slices.Delete(c.inputs, 0, 1)
		return
	}
	for ; index+1 < len(c.inputs) && c.inputs[index+1].precedes(moved); index++ {
		c.inputs[index] = c.inputs[index+1]
	}
	c.inputs[index] = moved
}

func (c *Cursor) releaseInputs() {
	for _, input := range c.inputs {
		input.release()
	}
	c.inputs = c.inputs[:0]
}

// Close is idempotent.
func (c *Cursor) Close() {
	if c.version != nil {
		c.releaseInputs()
		c.version.userCount.Add(-1)
		*c = Cursor{}
	}
}
