package storage

import (
	"errors"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// prefetchedPrefixBytes of a value cover the metadata of a key record.
const prefetchedPrefixBytes = 64

// Prefetcher loads the keys of commands before their turn, so that their device reads overlap. It needs
// no lock, and one goroutine at a time may use it. See journal/overlapping-misses.md.
type Prefetcher struct {
	Store *Store
	// WaitsForDevice makes LoadKey block until it has the value.
	WaitsForDevice bool
	// MissCount counts the keys that were not in the record cache.
	MissCount int
	// KeyBuffer is scratch space for the caller.
	KeyBuffer []byte

	reader slotReader
}

// LoadKey caches the applied value of key, and returns its first bytes, which are valid until the next call and empty for an absent
// key. If that would block, it only starts the read of the data block into the page cache, and isLoaded is false.
func (p *Prefetcher) LoadKey(id slot.ID, key []byte) (valuePrefix []byte, isLoaded bool) {
	s, r, hash := p.Store, &p.reader, hashKey(key)
	if !s.slotsOnDisk.contains(id) {
		return nil, true
	}
	r.values.reset()
	state := &s.cache.slots[id]
	if state.mutex.Lock(); state.pendingImport != nil {
		state.mutex.Unlock()
		return nil, false
	}
	value, result, revision := s.cache.lookupLocked(state, &r.values, key, hash, prefetchedPrefixBytes)
	if state.mutex.Unlock(); result != keyUnknown {
		return value, true
	}
	p.MissCount++
	r.diskKey, r.lastBlock.NeverWaits = appendDiskKey(r.diskKey[:0], id, key), !p.WaitsForDevice
	value, isFound, err := s.disk.pointReader.GetValue(s.disk.database, &r.lastBlock, &r.values, r.diskKey)
	if r.lastBlock.Release(); errors.Is(err, pointread.ErrWouldBlock) {
		return nil, false
	}
	s.disk.checkTableRead("read key", err)
	s.cache.missCount.Add(1)
	s.cache.fill(id, key, hash, value, isFound, revision)
	return value[:min(len(value), prefetchedPrefixBytes)], true
}
