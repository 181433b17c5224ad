package retry

// Sequences numbers the attempts that one client sends to one shard. The zero value is ready for use.
type Sequences struct {
	last uint64
	// resolvedThrough is the sequence up to which all are resolved.
	resolvedThrough uint64
	unresolved      map[uint64]struct{}
}

// AllocateSequence returns the sequence of a new attempt.
func (s *Sequences) AllocateSequence() uint64 {
	if s.unresolved == nil {
		s.unresolved = map[uint64]struct{}{}
	}
	s.last++
	s.unresolved[s.last] = struct{}{}
	return s.last
}

// ResolveSequence records that the outcome of an attempt will not be asked for again.
func (s *Sequences) ResolveSequence(sequence uint64) {
	delete(s.unresolved, sequence)
	for s.resolvedThrough < s.last {
		if _, isUnresolved := s.unresolved[s.resolvedThrough+1]; isUnresolved {
			return
		}
		s.resolvedThrough++
	}
}

// GetLowestUnresolved returns the lowest unresolved sequence, or the next one if all are resolved.
func (s *Sequences) GetLowestUnresolved() uint64 { return s.resolvedThrough + 1 }
