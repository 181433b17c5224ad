package keyspace

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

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

func isNegativeZero(score float64) bool { return score == 0 && math.Signbit(score) }

// normalizeZerosOfListpack replaces each score of -0 by 0 if the set fits a listpack, which stores it as an integer.
func (s *SortedSet) normalizeZerosOfListpack() {
	var negativeZeros ranktree.Leaf
	if s.FitsListpack() {
		s.Scan(ranktree.Span{End: s.Count}, false, func(entry ranktree.Entry) bool {
			if isNegativeZero(entry.Score) {
				negativeZeros = ranktree.AppendEntry(negativeZeros, entry)
			}
			return true
		})
	}
	for entry := range negativeZeros.All() {
		s.ChangeScore(entry, 0)
	}
	s.hasStoredNegativeZero = false
}
