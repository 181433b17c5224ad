package shard

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
)

// maxPrefetchedKeyBytes skips keys that cost more to hash twice than a cache miss does.
const maxPrefetchedKeyBytes = 256

// PrefetchGroup collects the keys of commands that are about to run. The zero value is empty.
type PrefetchGroup struct {
	hints [storage.PrefetchGroupLength]storage.LookupHint
	count int
}

// Add adds the first key of a command to a group that is not full.
func (g *PrefetchGroup) Add(key []byte, access storage.Access) {
	if len(key) <= maxPrefetchedKeyBytes {
		var buffer [maxPrefetchedKeyBytes + 8]byte
		recordKey, groupHash := keyspace.LocateRecord(buffer[:0], key)
		g.hints[g.count] = storage.NewLookupHint(slot.HashKey(key), recordKey, groupHash, access)
		g.count++
	}
}

// Prefetch overlaps the CPU cache misses of the commands of g, which otherwise dominate their cost.
// It never blocks.
func (s *Shard) Prefetch(g *PrefetchGroup) {
	leader := s.leader.Load()
	if leader == nil {
		return
	}
	for _, hint := range g.hints[:g.count] {
		prefetch.ValueForWrite(&leader.slots[hint.Slot])
		prefetch.ValueForWrite(&s.load.slots[hint.Slot])
	}
	leader.overlay.PrefetchLookups(g.hints[:g.count])
}

// prefetchSlot overlaps the misses of one command on the per-slot tables.
func (l *Leader) prefetchSlot(id slot.ID) {
	prefetch.ValueForWrite(&l.slots[id])
	l.overlay.PrefetchSlot(id)
	prefetch.ValueForWrite(&l.shard.load.slots[id])
}
