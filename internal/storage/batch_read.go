package storage

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

const (
	// A batch is divided among up to maxBatchReaders goroutines, with at least minKeysPerReader each.
	maxBatchReaders  = 4
	minKeysPerReader = 32
	// maxBytesPerReader keeps large values from evicting each other before they are used.
	maxBytesPerReader = 1 << 20
)

// missingKey is a key that the cache did not know at revision.
type missingKey struct {
	key      []byte
	hash     uint64
	revision uint64
	isAbsent bool
}

// LoadKeys reads those of keys that Get would read from the disk, and keeps keys until End. In key
// order, one block serves several lookups, and several goroutines overlap their I/O.
func (t *Txn) LoadKeys(keys [][]byte) {
	store := t.overlay.store
	if !store.slotsOnDisk.contains(t.slot) {
		return
	}
	missing := make([]missingKey, 0, len(keys))
	for _, key := range keys {
		candidate := missingKey{key: key, hash: hashKey(key)}
		var result lookupResult
		if _, result, candidate.revision = store.cache.lookup(&t.applied.values, t.slot, key, candidate.hash, 0); result == keyUnknown {
			missing = append(missing, candidate)
		}
	}
	if len(missing) == 0 {
		return
	}
	store.cache.missCount.Add(uint64(len(missing)))
	slices.SortFunc(missing, func(a, b missingKey) int { return bytes.Compare(a.key, b.key) })
	readerCount := max(min(len(missing)/minKeysPerReader, maxBatchReaders, runtime.GOMAXPROCS(0)), 1)
	id, partLength := t.slot, (len(missing)+readerCount-1)/readerCount
	scheduler := t.applied.lastBlock.Scheduler
	if readerCount > 1 && scheduler != nil {
		scheduler.Suspend()
	}
	var readers sync.WaitGroup
	for part := range slices.Chunk(missing[partLength:], partLength) {
		readers.Go(func() { store.loadSortedKeys(nil, id, part) })
	}
	store.loadSortedKeys(scheduler, id, missing[:partLength])
	readers.Wait()
	t.applied.absentKeys = make(map[uint64][]byte, len(missing))
	for _, loaded := range missing {
		if loaded.isAbsent {
			t.applied.absentKeys[loaded.hash] = loaded.key
		}
	}
}

func (s *Store) loadSortedKeys(scheduler deviceread.Scheduler, id slot.ID, keys []missingKey) {
	var diskKey []byte
	var values valueBuffer
	lastBlock := pointread.LastBlock{Scheduler: scheduler}
	defer lastBlock.Release()
	for byteCount := 0; len(keys) > 0 && byteCount < maxBytesPerReader; keys = keys[1:] {
		diskKey = appendDiskKey(diskKey[:0], id, keys[0].key)
		value, isFound := s.disk.getValue(&lastBlock, &values, diskKey)
		byteCount += len(value)
		if keys[0].isAbsent = !isFound; isFound {
			s.cache.fill(id, keys[0].key, keys[0].hash, value, true, keys[0].revision)
		}
		values.reset()
	}
}
