package driver

import "time"

const (
	maxPartsPerTable = 4
	// maxTablesInFlight bounds the cores that scan the snapshot.
	maxTablesInFlight = 3
	// Each table costs connections, syncs and an ingestion on every replica, and yields one sample
	// for the pace. These bounds of its duration balance the two.
	minTableDuration, maxTableDuration = 80 * time.Millisecond, 250 * time.Millisecond
	// A table that waits for the pace for less than minIdleShare of its duration cannot keep up.
	minIdleShare, maxIdleShare = 0.05, 0.6
)

// tableTiming is how long a table took, and how much of that it waited for the pace.
type tableTiming struct{ total, idle time.Duration }

// stagingShape is the size of the tables of a transfer, and their number in flight.
type stagingShape struct{ partCount, parallelism int }

// adjust seeks the fewest tables in flight that keep up with the pace.
func (s *stagingShape) adjust(last tableTiming) {
	if last.total < minTableDuration {
		s.partCount = min(s.partCount+1, maxPartsPerTable)
	} else if last.total > maxTableDuration {
		s.partCount = max(s.partCount-1, 1)
	}
	if idleShare := last.idle.Seconds() / last.total.Seconds(); idleShare < minIdleShare {
		s.parallelism = min(s.parallelism+1, maxTablesInFlight)
	} else if idleShare > maxIdleShare {
		s.parallelism = max(s.parallelism-1, 1)
	}
}
