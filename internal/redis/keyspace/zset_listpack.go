package keyspace

import "github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"

// These are Valkey's default limits of a sorted set in the encoding listpack, on which some of its replies depend.
const (
	maxListpackMemberCount = 128
	maxListpackMemberBytes = 64
)

// FitsListpack reports whether Valkey would load the set as a listpack.
func (s *SortedSet) FitsListpack() bool {
	fits := s.Count <= maxListpackMemberCount
	if fits {
		s.Scan(ranktree.Span{End: s.Count}, false, func(entry ranktree.Entry) bool {
			fits = len(entry.Member) <= maxListpackMemberBytes
			return fits
		})
	}
	return fits
}
