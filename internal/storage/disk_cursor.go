package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
	"github.com/slotkv/slotkv/internal/storage/ordered"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// diskIteratorSource lends Pebble iterators. Their bounds are arbitrary.
type diskIteratorSource interface {
	AcquireIterator() *pebble.Iterator
	ReleaseIterator(*pebble.Iterator)
}

// diskCursor is the cursor over the part of a slot that Pebble holds. It opens forward or iterator at the first seek.
type diskCursor struct {
	disk         *lsm.Disk
	source       diskIteratorSource
	slot         slot.ID
	lower, upper []byte
	// isCurrent permits any state from now on instead of that of source. forward then serves, until
	// it declines the range or a seek goes backward.
	isCurrent  bool
	forward    pointread.Cursor
	iterator   *pebble.Iterator
	keyStorage [128]byte
}

// addDisk adds the oldest layer.
func (it *Iterator) addDisk(d *lsm.Disk, source diskIteratorSource, id slot.ID) {
	it.disk = diskCursor{disk: d, source: source, slot: id, lower: it.lower, upper: it.upper}
	it.addInput(&it.disk)
}

func (c *diskCursor) Seek(target []byte, mode ordered.SeekMode) ([]byte, bool) {
	if c.iterator == nil {
		if mode != ordered.SeekBefore && (c.forward.IsOpen() || c.openForward()) {
			diskKey := lsm.AppendDiskKey(c.keyStorage[:0], c.slot, target)
			if mode == ordered.SeekAfter {
				diskKey = append(diskKey, 0)
			}
			return c.getForwardPosition(c.forward.SeekGE(diskKey))
		}
		c.forward.Close()
		c.iterator = c.source.AcquireIterator()
		c.iterator.SetBounds(c.appendBounds(c.keyStorage[:0]))
	}
	if mode == ordered.SeekBefore {
		return c.getPosition(c.iterator.SeekLT(lsm.AppendDiskUpperBound(c.keyStorage[:0], c.slot, target)))
	}
	diskKey := lsm.AppendDiskKey(c.keyStorage[:0], c.slot, target)
	isValid := c.iterator.SeekGE(diskKey)
	if isValid && mode == ordered.SeekAfter && bytes.Equal(c.iterator.Key(), diskKey) {
		isValid = c.iterator.Next()
	}
	return c.getPosition(isValid)
}

func (c *diskCursor) appendBounds(buffer []byte) (lower, upper []byte) {
	lower = lsm.AppendDiskKey(buffer, c.slot, c.lower)
	return lower, lsm.AppendDiskUpperBound(lower[len(lower):], c.slot, c.upper)
}

func (c *diskCursor) openForward() bool {
	if !c.isCurrent {
		return false
	}
	lower, upper := c.appendBounds(c.keyStorage[:0])
	isOpen, err := c.disk.PointReader.OpenCursor(c.disk.Database, &c.forward, lower, bytes.Clone(upper))
	c.disk.CheckTableRead("open cursor", err)
	return isOpen
}

func (c *diskCursor) getForwardPosition(diskKey []byte, err error) ([]byte, bool) {
	if diskKey == nil {
		c.disk.CheckTableRead("iterate", err)
		return nil, false
	}
	return diskKey[lsm.SlotPrefixBytes:], true
}

func (c *diskCursor) Step(isForward bool) ([]byte, bool) {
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
		c.disk.Check("iterate", c.iterator.Error())
		return nil, false
	}
	return c.iterator.Key()[lsm.SlotPrefixBytes:], true
}

func (c *diskCursor) LoadValue() ([]byte, bool) {
	if c.iterator == nil {
		return c.forward.GetValue(), true
	}
	value, err := c.iterator.ValueAndErr()
	c.disk.Check("read value", err)
	return value, true
}

func (c *diskCursor) GetTombstones() effects.TombstoneSet { return nil }

func (c *diskCursor) close() {
	c.forward.Close()
	if c.iterator != nil {
		c.source.ReleaseIterator(c.iterator)
		c.iterator = nil
	}
}
