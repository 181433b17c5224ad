package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// diskVersion is an immutable state of Pebble. It is an open iterator and not
// a Pebble snapshot, because an excise removes data from snapshots. It is safe
// for concurrent use.
type diskVersion struct {
	disk *disk

	mutex sync.Mutex
	base  *pebble.Iterator // never positioned; nil once closed
	idle  *pebble.Iterator // a released clone of base
}

// pinVersion returns the current state. Its files stay on disk until it is closed.
func (d *disk) pinVersion() *diskVersion { return d.newVersion(d.newIterator()) }

func (d *disk) newVersion(base *pebble.Iterator) *diskVersion {
	d.references.Add(1)
	version := &diskVersion{disk: d, base: base}
	d.pinTimes.Store(version, time.Now())
	return version
}

// pinTransientVersion is pinVersion for a caller that closes the version within inputReleaseTimeout.
func (d *disk) pinTransientVersion() *diskVersion {
	version := d.pinVersion()
	d.pinTimes.Delete(version)
	return version
}

// newIterator merges runs, which are newest first and may be nil, with slot id of v.
func (v *diskVersion) newIterator(id slot.ID, lower, upper []byte, runs ...*sortedRun) *Iterator {
	it := newIterator(lower, upper)
	for _, run := range runs {
		if run != nil {
			it.addInput(&sortedRunCursor{run: run})
		}
	}
	it.addDisk(v.disk, v, id)
	return it
}

func (v *diskVersion) acquireIterator() *pebble.Iterator {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if idle := v.idle; idle != nil {
		v.idle = nil
		return idle
	}
	clone, err := v.base.Clone(pebble.CloneOptions{})
	v.disk.check("clone iterator", err)
	v.disk.references.Add(1)
	return clone
}

func (v *diskVersion) releaseIterator(iterator *pebble.Iterator) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.base != nil && v.idle == nil {
		v.idle = iterator
		return
	}
	v.closeIterator(iterator)
}

// closeIdleIterator frees the blocks that the last released iterator has read.
func (v *diskVersion) closeIdleIterator() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.closeIterator(v.idle)
	v.idle = nil
}

func (v *diskVersion) close() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.closeIterator(v.idle)
	v.closeIterator(v.base)
	v.idle, v.base = nil, nil
	v.disk.pinTimes.Delete(v)
}

func (v *diskVersion) closeIterator(iterator *pebble.Iterator) {
	if iterator != nil {
		v.disk.check("close iterator", iterator.Close())
		v.disk.check("close database", v.disk.release())
	}
}
