package storage

import (
	"bytes"
	"context"
	"runtime"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// warmStepBytes is the work between two checks of the context.
const warmStepBytes = 64 << 10

// WarmSlots loads the keys of slots from the disk into the record cache, in the given order, until
// they fill half of it or ctx ends. A scan costs far less for each key than the lookups it saves.
func (s *Store) WarmSlots(ctx context.Context, slots []slot.ID) {
	remainingBytes := s.limits.recordCacheBytes / 2
	for _, id := range slots {
		var next []byte
		for isDone := false; !isDone && remainingBytes > 0 && ctx.Err() == nil; remainingBytes -= warmStepBytes {
			next, isDone = s.warmKeys(id, next)
			runtime.Gosched()
		}
	}
}

// warmKeys caches about warmStepBytes of slot id from start on, and returns the key after them.
func (s *Store) warmKeys(id slot.ID, start []byte) (next []byte, isDone bool) {
	// As in a lookup, the revision precedes the disk read, so fill drops an overtaken value.
	state := &s.cache.slots[id]
	state.lockForRead()
	revision := state.revision
	state.mutex.Unlock()
	if !s.slotsOnDisk.contains(id) {
		return nil, true
	}
	iterator := s.disk.newIterator()
	defer func() { s.disk.check("warm cache", iterator.Close()) }()
	iterator.SetBounds(appendDiskKey(nil, id, start), appendDiskUpperBound(nil, id, nil))
	var cached []byte
	var result lookupResult
	for byteCount, isValid := 0, iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()[slotPrefixBytes:]
		if byteCount >= warmStepBytes {
			return bytes.Clone(key), false
		}
		value, err := iterator.ValueAndErr()
		s.disk.check("read value", err)
		byteCount += computeRecordSize(len(key), len(value))
		hash := hashKey(key)
		if cached, result, _ = s.cache.lookup(cached[:0], id, key, hash, 0); result == keyUnknown {
			s.cache.fill(id, key, hash, value, true, revision)
		}
	}
	return nil, true
}
