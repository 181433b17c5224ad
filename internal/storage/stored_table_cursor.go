package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// storedTableCursor is the cursor over one stored table. It moves only forward.
//
// Like every layer, a table holds one version of a key, and its range deletes hide none of its own
// keys: without Pebble snapshots, a compaction drops whatever is hidden.
type storedTableCursor struct {
	reader tableReader
	points sstable.Iterator
	// lower and upper are the disk keys between which the table is read. The file of a virtual table
	// holds excised keys outside them.
	lower, upper   []byte
	diskTombstones tombstoneSet

	// The remaining fields describe the selected slot.
	slot                 slot.ID
	slotLower, slotUpper []byte
	tombstones           tombstoneSet
	value                []byte
	isLive               bool
}

// openTableCursor returns a cursor over the part of table within the disk keys [lower, upper).
func (d *disk) openTableCursor(table *storedTable, lower, upper []byte) *storedTableCursor {
	c := &storedTableCursor{reader: d.openTableReader(table), lower: maxKey(lower, table.Smallest.UserKey), upper: minKey(upper, table.getEnd())}
	c.points, c.diskTombstones = c.reader.newPointIterator(), c.reader.readTombstones(c.lower, c.upper)
	return c
}

func (c *storedTableCursor) close() {
	c.reader.check(c.points.Close())
	c.reader.close()
}

// selectSlot makes c read slot id, and reports whether its bounds overlap that slot.
func (c *storedTableCursor) selectSlot(id slot.ID) bool {
	c.slot, c.slotLower, c.slotUpper = id, maxKey(c.lower, appendDiskKey(nil, id, nil)), minKey(c.upper, appendDiskKey(nil, id+1, nil))
	if bytes.Compare(c.slotLower, c.slotUpper) >= 0 {
		return false
	}
	c.tombstones = clipTombstones(c.diskTombstones, c.slotLower, c.slotUpper)
	for i, span := range c.tombstones {
		// The start of the next slot becomes the empty key, which is the end of this one.
		c.tombstones[i] = tombstone{lower: span.lower[slotPrefixBytes:], upper: span.upper[slotPrefixBytes:]}
	}
	return true
}

func (c *storedTableCursor) seek(target []byte, mode seekMode) ([]byte, bool) {
	if mode != seekAtOrAfter {
		panic("storage: a cursor over a stored table supports only seekAtOrAfter")
	}
	point := c.points.SeekGE(maxKey(appendDiskKey(nil, c.slot, target), c.slotLower), 0)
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
	return key.UserKey[slotPrefixBytes:], bytes.Compare(key.UserKey, c.slotUpper) < 0
}

func (c *storedTableCursor) loadValue() ([]byte, bool) { return c.value, c.isLive }

func (c *storedTableCursor) getTombstones() tombstoneSet { return c.tombstones }
