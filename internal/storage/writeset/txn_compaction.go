package writeset

import "github.com/slotkv/slotkv/internal/storage/effects"

// IsReplaced reports whether write i is a put or delete whose key a later operation writes or deletes.
func (s *Set) IsReplaced(i int) bool {
	return s.IsOverwritten(i) || s.Writes[i].Kind != effects.OperationDeleteRange && s.tombstones.IsDeletedAfter(s.GetKey(i), uint64(i))
}

// MeasureReplacedBytes returns the encoded size of the replaced writes from index first on.
func (s *Set) MeasureReplacedBytes(first int) (byteCount int) {
	start := uint32(effects.GroupHeaderBytes)
	for i := range s.Writes {
		if i >= first && s.IsReplaced(i) {
			byteCount += int(s.Writes[i].end - start)
		}
		start = s.Writes[i].end
	}
	return byteCount
}
