package stream

const (
	// MaxNameBytes bounds the name of a group or consumer. Each pending entry stores that of its consumer.
	MaxNameBytes = 4 << 10
	// Unknown is the read count of a group at an arbitrary ID, and the active time of a consumer that has received nothing.
	Unknown = -1
)

// Summary holds the counters of a stream.
type Summary struct {
	// Length is the number of entries, and AddedCount the number that were ever added.
	Length, AddedCount int64
	// FirstID is that of the first entry, or zero. The entry of LastID may have been removed.
	FirstID, LastID ID
	// MaxDeletedID is the greatest ID that XDEL has removed. Trimming does not change it.
	MaxDeletedID ID
}

// Position is the progress of a consumer group.
type Position struct {
	// LastID is the last ID delivered.
	LastID ID
	// ReadCount is the number of entries ever added up to LastID, or Unknown.
	ReadCount int64
}

// hasGapFrom reports whether XDEL may have removed an entry from id on.
func (s *Summary) hasGapFrom(id ID) bool {
	return s.Length > 0 && !s.MaxDeletedID.IsZero() && !s.MaxDeletedID.IsBelow(id)
}

// EstimateReadCount returns the ReadCount of a group at id, if the counters determine it.
func (s *Summary) EstimateReadCount(id ID) int64 {
	switch {
	case s.AddedCount == 0:
		return 0
	case id == s.LastID, s.Length == 0 && id.IsBelow(s.LastID):
		return s.AddedCount
	case s.LastID.IsBelow(id), !id.IsZero() && id.IsBelow(s.MaxDeletedID), !s.MaxDeletedID.IsZero() && !s.MaxDeletedID.IsBelow(s.FirstID):
		return Unknown
	case id.IsBelow(s.FirstID):
		return s.AddedCount - s.Length
	case id == s.FirstID:
		return s.AddedCount - s.Length + 1
	}
	return Unknown
}

// AdvancePosition returns the position after the delivery of id, the first entry after position.
func (s *Summary) AdvancePosition(position Position, id ID) Position {
	switch {
	case position.ReadCount != Unknown && !position.LastID.IsBelow(s.FirstID) && !s.hasGapFrom(position.LastID):
		position.ReadCount++
	case s.AddedCount > 0:
		position.ReadCount = s.EstimateReadCount(id)
	}
	position.LastID = id
	return position
}

// ComputeLag returns the number of entries that a group has yet to read, if the counters determine it.
func (s *Summary) ComputeLag(position Position) (lag int64, isKnown bool) {
	readCount := position.ReadCount
	if s.AddedCount == 0 || readCount == Unknown || s.hasGapFrom(position.LastID) {
		readCount = s.EstimateReadCount(position.LastID)
	}
	return s.AddedCount - readCount, readCount != Unknown
}
