package membudget

import "maps"

// minShrunkLength is the capacity of the smallest Go map.
const minShrunkLength = 8

// MapShrinker returns the memory of a map whose entries are charged to a budget. A Go map keeps its size after delete.
type MapShrinker struct{ peakLength int }

// DeleteAndShrink deletes key from entries. It returns entries, or a smaller copy once three quarters of its peak length are unused.
func DeleteAndShrink[K comparable, V any](s *MapShrinker, entries map[K]V, key K) map[K]V {
	s.peakLength = max(s.peakLength, len(entries))
	if delete(entries, key); s.peakLength <= minShrunkLength || len(entries) > s.peakLength/4 {
		return entries
	}
	s.peakLength = len(entries)
	return maps.Collect(maps.All(entries)) // maps.Clone would keep the capacity.
}
