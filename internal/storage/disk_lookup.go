package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// maxAbsentScore is the number of lookups over which disk.absentScore averages.
const maxAbsentScore = 16

// appendValue appends the value of diskKey to dst. Pebble's Get stops at the newest level that holds
// the key, but ignores the filters of the last level. An iterator uses them, but reads every level.
// So recent results decide between the two; see journal/write-back-cache.md.
func (d *disk) appendValue(dst, diskKey []byte) (result []byte, isFound bool) {
	score := d.absentScore.Load()
	if score > maxAbsentScore*3/4 && d.doFiltersFit.Load() {
		result, isFound = d.appendValueWithIterator(dst, diskKey)
	} else {
		result, isFound = d.appendValueWithGet(dst, diskKey)
	}
	if isFound && score > 0 {
		d.absentScore.Store(score - 1)
	} else if !isFound && score < maxAbsentScore {
		d.absentScore.Store(score + 1)
	}
	return result, isFound
}

func (d *disk) appendValueWithGet(dst, diskKey []byte) (result []byte, isFound bool) {
	value, closer, err := d.database.Get(diskKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return dst, false
	}
	d.check("read key", err)
	dst = append(dst, value...)
	d.check("read value", closer.Close())
	return dst, true
}

func (d *disk) appendValueWithIterator(dst, diskKey []byte) (result []byte, isFound bool) {
	iterator := d.newIterator()
	if isFound = iterator.SeekPrefixGE(diskKey); isFound {
		value, err := iterator.ValueAndErr()
		d.check("read value", err)
		dst = append(dst, value...)
	}
	d.check("read key", iterator.Close())
	return dst, isFound
}
