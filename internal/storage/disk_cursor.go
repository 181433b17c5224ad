package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// diskIteratorSource lends Pebble iterators. Their bounds are arbitrary.
type diskIteratorSource interface {
	acquireIterator() *pebble.Iterator
	releaseIterator(*pebble.Iterator)
}

// diskCursor is the cursor over the part of a slot that Pebble holds. It opens forward or iterator at the first seek.
type diskCursor struct {
	disk         *disk
	source       diskIteratorSource
	slot         slot.ID
	lower, upper []byte
	// isCurrent permits any state from now on instead of that of source. forward then serves, until
	// it declines the range or a seek goes backward.
	isCurrent  bool
	forward    pointread.Cursor
	iterator   *pebble.Iterator
	keyStorage [128]byte
	// scheduler is nil unless an event loop runs the caller.
	scheduler deviceread.Scheduler
}

// addDisk adds the oldest layer.
func (it *Iterator) addDisk(d *disk, source diskIteratorSource, id slot.ID) {
	it.disk = diskCursor{disk: d, source: source, slot: id, lower: it.lower, upper: it.upper}
	it.addInput(&it.disk)
}

func (c *diskCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	if c.iterator == nil {
		if mode != seekBefore && (c.forward.IsOpen() || c.openForward()) {
			diskKey := appendDiskKey(c.keyStorage[:0], c.slot, target)
			if mode == seekAfter {
				diskKey = append(diskKey, 0)
			}
			return c.getForwardPosition(c.forward.SeekGE(diskKey))
		}
		if c.forward.Close(); c.scheduler != nil {
			c.scheduler.Suspend() // The reads of Pebble block.
		}
		c.iterator = c.source.acquireIterator()
		c.iterator.SetBounds(c.appendBounds(c.keyStorage[:0]))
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

func (c *diskCursor) appendBounds(buffer []byte) (lower, upper []byte) {
	lower = appendDiskKey(buffer, c.slot, c.lower)
	return lower, appendDiskUpperBound(lower[len(lower):], c.slot, c.upper)
}

func (c *diskCursor) openForward() bool {
	if !c.isCurrent {
		return false
	}
	lower, upper := c.appendBounds(c.keyStorage[:0])
	c.forward.Scheduler = c.scheduler
	isOpen, err := c.disk.pointReader.OpenCursor(c.disk.database, &c.forward, lower, bytes.Clone(upper))
	c.disk.checkTableRead("open cursor", err)
	return isOpen
}

func (c *diskCursor) getForwardPosition(diskKey []byte, err error) ([]byte, bool) {
	if diskKey == nil {
		c.disk.checkTableRead("iterate", err)
		return nil, false
	}
	return diskKey[slotPrefixBytes:], true
}

func (c *diskCursor) step(isForward bool) ([]byte, bool) {
	if c.iterator == nil {
		return c.getForwardPosition(c.forward.Next())
	}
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
	if c.iterator == nil {
		return c.forward.GetValue(), true
	}
	value, err := c.iterator.ValueAndErr()
	c.disk.check("read value", err)
	return value, true
}

func (c *diskCursor) getTombstones() effects.TombstoneSet { return nil }

func (c *diskCursor) close() {
	c.forward.Close()
	if c.iterator != nil {
		c.source.releaseIterator(c.iterator)
		c.iterator = nil
	}
}
