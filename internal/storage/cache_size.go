package storage

const (
	// generationsPerCache is the size of the record cache over the dirty bytes that start a checkpoint.
	generationsPerCache = 3
	// maxShrinkDivisor bounds ShrinkCache, so that a write burst still finds room.
	maxShrinkDivisor = 2
)

// ShrinkCache makes the record cache byteCount bytes smaller than configured, by at most half, until
// the next call. It returns the effective reduction. The calling goroutine evicts the durable
// records in excess, which takes under 1 ms for each MiB; checkpoints free the dirty ones.
func (s *Store) ShrinkCache(byteCount int64) (reductionBytes int64) {
	reductionBytes = min(max(byteCount, 0), s.limits.recordCacheBytes/maxShrinkDivisor)
	previousBytes := s.cache.arena.capacityBytes.Swap(s.limits.recordCacheBytes - reductionBytes)
	s.cache.evict(int(previousBytes - s.limits.recordCacheBytes + reductionBytes))
	return reductionBytes
}

// resizeGeneration precedes each generation. Its size falls by at most a quarter at a time, because
// measureBackpressure would otherwise stop apply until the larger predecessor is written.
func (s *Store) resizeGeneration() {
	s.generationBytes.Store(max(s.cache.arena.capacityBytes.Load()/generationsPerCache, s.generationBytes.Load()*3/4))
}
