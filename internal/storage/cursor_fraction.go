package storage

import "github.com/slotkv/slotkv/internal/base/slot"

// EstimateFractionBefore returns the fraction of the EstimateBytes of slots that precedes cursor. Dirty records
// are unsorted, so they count as distributed like the slot's tables. For a slot without tables the
// estimate uses recordBytes, the uncompressed size of the records before cursor.
func (s *Store) EstimateFractionBefore(slots slot.Set, cursor Cursor, recordBytes int64) float64 {
	if cursor.Slot >= slot.Count {
		return 1
	}
	completedBytes := float64(s.EstimateBytes(slots.Subtract(slot.NewRangeSet(cursor.Slot, slot.Count-1))))
	current := slots.Intersect(slot.NewSet(cursor.Slot))
	currentBytes, tableBytes := float64(s.EstimateBytes(current)), float64(s.disk.estimateSlotBytes(current))
	partialBytes := float64(recordBytes) - completedBytes
	if len(cursor.Key) == 0 {
		partialBytes = 0
	} else if tableBytes > 0 {
		partialBytes = currentBytes * float64(s.disk.estimateBytes(appendDiskKey(nil, cursor.Slot, nil), cursor.encodeDiskKey())) / tableBytes
	}
	return min((completedBytes+min(max(partialBytes, 0), currentBytes))/float64(max(s.EstimateBytes(slots), 1)), 1)
}
