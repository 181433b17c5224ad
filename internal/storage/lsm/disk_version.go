package lsm

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// DiskVersion is an immutable state of Pebble. It is an open iterator and not
// a Pebble snapshot, because an excise removes data from snapshots. It is safe
// for concurrent use.
type DiskVersion struct {
	Disk *Disk

	mutex sync.Mutex
	base  *pebble.Iterator // never positioned; nil once closed
	idle  *pebble.Iterator // a released clone of base
}

// PinVersion returns the current state. Its files stay on disk until it is closed.
func (d *Disk) PinVersion() *DiskVersion { return d.newVersion(d.NewIterator()) }

func (d *Disk) newVersion(base *pebble.Iterator) *DiskVersion {
	d.references.Add(1)
	version := &DiskVersion{Disk: d, base: base}
	d.PinTimes.Store(version, time.Now())
	return version
}

// PinTransientVersion is pinVersion for a caller that closes the version within inputReleaseTimeout.
func (d *Disk) PinTransientVersion() *DiskVersion {
	version := d.PinVersion()
	d.PinTimes.Delete(version)
	return version
}

func (v *DiskVersion) AcquireIterator() *pebble.Iterator {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if idle := v.idle; idle != nil {
		v.idle = nil
		return idle
	}
	clone, err := v.base.Clone(pebble.CloneOptions{})
	v.Disk.Check("clone iterator", err)
	v.Disk.references.Add(1)
	return clone
}

func (v *DiskVersion) ReleaseIterator(iterator *pebble.Iterator) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.base != nil && v.idle == nil {
		v.idle = iterator
		return
	}
	v.closeIterator(iterator)
}

// CloseIdleIterator frees the blocks that the last released iterator has read.
func (v *DiskVersion) CloseIdleIterator() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.closeIterator(v.idle)
	v.idle = nil
}

func (v *DiskVersion) Close() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.closeIterator(v.idle)
	v.closeIterator(v.base)
	v.idle, v.base = nil, nil
	v.Disk.PinTimes.Delete(v)
}

func (v *DiskVersion) closeIterator(iterator *pebble.Iterator) {
	if iterator != nil {
		v.Disk.Check("close iterator", iterator.Close())
		v.Disk.Check("close database", v.Disk.Release())
	}
}
