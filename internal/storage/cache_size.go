package storage

import "sync"

const (
	// generationsPerCache is the size of the record cache over the dirty bytes that start a checkpoint.
	generationsPerCache = 3
	// maxShrinkDivisor bounds ShrinkCache, so that a write burst still finds room.
	maxShrinkDivisor = 2
	// The metadata cache may take 1/maxMetadataDivisor of the record cache, in steps of its own size over metadataStepDivisor.
	maxMetadataDivisor  = 3
	metadataStepDivisor = 8
)

// cacheReduction is the memory that others have taken from the record cache.
type cacheReduction struct {
	mutex                      sync.Mutex
	shrunkBytes, borrowedBytes int64
}

// ShrinkCache makes the record cache byteCount bytes smaller than configured, by at most half, until
// the next call. It returns the effective reduction. The calling goroutine evicts the durable
// records in excess, which takes under 1 ms for each MiB; checkpoints free the dirty ones.
func (s *Store) ShrinkCache(byteCount int64) (reductionBytes int64) {
	s.reduction.mutex.Lock()
	defer s.reduction.mutex.Unlock()
	s.reduction.shrunkBytes = max(byteCount, 0)
	return s.resizeCache()
}

// BorrowCache makes the record cache up to maxBytes smaller, within the limit of ShrinkCache, until the call of release.
func (s *Store) BorrowCache(maxBytes int64) (borrowedBytes int64, release func()) {
	r := &s.reduction
	r.mutex.Lock()
	defer r.mutex.Unlock()
	borrowedBytes = min(maxBytes, max(s.limits.recordCacheBytes/maxShrinkDivisor-r.shrunkBytes-r.borrowedBytes, 0))
	r.borrowedBytes += borrowedBytes
	s.resizeCache()
	return borrowedBytes, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.borrowedBytes -= borrowedBytes
		s.resizeCache()
	}
}

// balanceCaches lets a full metadata cache grow. A miss of an index costs five times as much as one of a record.
func (s *Store) balanceCaches() {
	s.reduction.mutex.Lock()
	defer s.reduction.mutex.Unlock()
	s.resizeCache()
}

// resizeCache requires s.reduction.mutex. The metadata cache gets only what the others leave of the limit.
func (s *Store) resizeCache() (reductionBytes int64) {
	recordBytes, metadataBytes := s.limits.recordCacheBytes, s.limits.metadataCacheBytes
	reductionBytes = min(s.reduction.shrunkBytes+s.reduction.borrowedBytes, recordBytes/maxShrinkDivisor)
	extraBytes := max(s.disk.pointReader.GetStats().CacheBytes+metadataBytes/metadataStepDivisor-metadataBytes, 0)
	extraBytes = min(extraBytes, recordBytes/maxMetadataDivisor, recordBytes/maxShrinkDivisor-reductionBytes)
	recordBytes -= reductionBytes + extraBytes
	s.cache.evict(int(s.cache.arena.CapacityBytes.Swap(recordBytes) - recordBytes))
	s.disk.pointReader.SetExtraCacheBytes(extraBytes)
	return reductionBytes
}

// resizeGeneration precedes each generation. Its size falls by at most a quarter at a time, because
// measureBackpressure would otherwise stop apply until the larger predecessor is written.
func (s *Store) resizeGeneration() {
	s.generationBytes.Store(max(s.cache.arena.CapacityBytes.Load()/generationsPerCache, s.generationBytes.Load()*3/4))
}
