package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// storedTableCursor is the cursor over one stored table. It moves only forward.
//
// Like every layer, a table holds one version of a key, and its range deletes hide none of its own
// keys: without Pebble snapshots, a compaction drops whatever is hidden.
type storedTableCursor struct {
	table *storedTable
	// end is table.getEnd(). The file of a virtual table holds excised keys outside its bounds.
	end []byte

	// points is nil while the table is closed.
	points         sstable.Iterator
	reader         tableReader
	diskTombstones effects.TombstoneSet

	// The remaining fields describe the selected segment.
	slot       slot.ID
	upper      []byte
	tombstones effects.TombstoneSet
	value      []byte
	isLive     bool
}

func (c *storedTableCursor) close() {
	if c.points != nil {
		c.reader.check(c.points.Close())
		c.reader.close()
		c.points, c.diskTombstones = nil, nil
	}
}

// selectSegment makes c read the disk keys [lower, upper), which are within one slot and within the
// bounds of the table. It opens the table if needed.
func (c *storedTableCursor) selectSegment(d *disk, lower, upper []byte) {
	if c.points == nil {
		c.reader = d.openTableReader(c.table)
		c.points, c.diskTombstones = c.reader.newPointIterator(), c.reader.readTombstones()
	}
	c.slot, c.upper, c.tombstones = decodeDiskCursor(lower).Slot, upper, clipTombstones(c.diskTombstones, lower, upper)
	for i, span := range c.tombstones {
		// The start of the next slot becomes the empty key, which is the end of this one.
		c.tombstones[i] = effects.Tombstone{Lower: span.Lower[slotPrefixBytes:], Upper: span.Upper[slotPrefixBytes:]}
	}
}

func (c *storedTableCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	if mode != seekAtOrAfter {
		panic("storage: a cursor over a stored table supports only seekAtOrAfter")
	}
	point := c.points.SeekGE(appendDiskKey(nil, c.slot, target), 0)
	if point == nil {
		return c.reachEnd()
	}
	return c.setPosition(&point.K, point.InPlaceValue())
}

func (c *storedTableCursor) step(bool) ([]byte, bool) {
	point := c.points.Next()
	if point == nil {
		return c.reachEnd()
	}
	return c.setPosition(&point.K, point.InPlaceValue())
}

func (c *storedTableCursor) reachEnd() ([]byte, bool) {
	c.reader.check(c.points.Error())
	return nil, false
}

func (c *storedTableCursor) setPosition(key *sstable.InternalKey, value []byte) ([]byte, bool) {
	c.value, c.isLive = value, key.Kind() == sstable.InternalKeyKindSet || key.Kind() == sstable.InternalKeyKindSetWithDelete
	return key.UserKey[slotPrefixBytes:], bytes.Compare(key.UserKey, c.upper) < 0
}

func (c *storedTableCursor) loadValue() ([]byte, bool) { return c.value, c.isLive }

func (c *storedTableCursor) getTombstones() effects.TombstoneSet { return c.tombstones }
