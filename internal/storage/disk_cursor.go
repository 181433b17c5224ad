package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// diskIteratorSource lends Pebble iterators. Their bounds are arbitrary.
type diskIteratorSource interface {
	acquireIterator() *pebble.Iterator
	releaseIterator(*pebble.Iterator)
}

// diskCursor is the cursor over the part of a slot that Pebble holds. It
// acquires its Pebble iterator at the first seek.
type diskCursor struct {
	disk         *disk
	source       diskIteratorSource
	slot         slot.ID
	lower, upper []byte
	iterator     *pebble.Iterator
	keyStorage   [128]byte
}

// addDisk adds the oldest layer.
func (it *Iterator) addDisk(d *disk, source diskIteratorSource, id slot.ID) {
	it.disk = diskCursor{disk: d, source: source, slot: id, lower: it.lower, upper: it.upper}
	it.addInput(&it.disk)
}

func (c *diskCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	if c.iterator == nil {
		c.iterator = c.source.acquireIterator()
		lower := appendDiskKey(c.keyStorage[:0], c.slot, c.lower)
		c.iterator.SetBounds(lower, appendDiskUpperBound(lower[len(lower):], c.slot, c.upper))
	}
	if mode == seekBefore {
		return c.getPosition(c.iterator.SeekLT(appendDiskUpperBound(c.keyStorage[:0], c.slot, target)))
	}
	diskKey := appendDiskKey(c.keyStorage[:0], c.slot, target)
	isValid := c.iterator.SeekGE(diskKey)
	if isValid && mode == seekAfter && bytes.Equal(c.iterator.Key(), diskKey) {
		isValid = c.iterator.Next()
	}
	return c.getPosition(isValid)
}

func (c *diskCursor) step(isForward bool) ([]byte, bool) {
	if isForward {
		return c.getPosition(c.iterator.Next())
	}
	return c.getPosition(c.iterator.Prev())
}

func (c *diskCursor) getPosition(isValid bool) ([]byte, bool) {
	if !isValid {
		c.disk.check("iterate", c.iterator.Error())
		return nil, false
	}
	return c.iterator.Key()[slotPrefixBytes:], true
}

func (c *diskCursor) loadValue() ([]byte, bool) {
	value, err := c.iterator.ValueAndErr()
	c.disk.check("read value", err)
	return value, true
}

func (c *diskCursor) getTombstones() tombstoneSet { return nil }

func (c *diskCursor) close() {
	if c.iterator != nil {
		c.source.releaseIterator(c.iterator)
		c.iterator = nil
	}
}
