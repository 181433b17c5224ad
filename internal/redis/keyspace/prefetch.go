package keyspace

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxPrefetchedNameBytes bounds the buffer that a Prefetcher keeps.
const maxPrefetchedNameBytes = 1 << 10

// PrefetchKey loads the record of key. If that is a large hash, set or sorted set, and name is not nil, it then loads that field
// or member. The result is that of storage.Prefetcher.LoadKey.
func PrefetchKey(p *storage.Prefetcher, key, name []byte) (isLoaded bool) {
	if len(key)+len(name) > maxPrefetchedNameBytes {
		return true
	}
	id := slot.HashKey(key)
	p.KeyBuffer = AppendRecordKey(p.KeyBuffer[:0], key)
	encoded, isLoaded := p.LoadKey(id, p.KeyBuffer)
	var record Record
	if name == nil || record.decode(encoded) != nil || record.IsPacked() || record.Type != TypeHash && record.Type != TypeSet && record.Type != TypeSortedSet {
		return isLoaded
	}
	p.KeyBuffer = AppendFieldKey(p.KeyBuffer[:0], record.Version, name)
	_, isLoaded = p.LoadKey(id, p.KeyBuffer)
	return isLoaded
}
