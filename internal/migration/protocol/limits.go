package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Limits bound the time and the resources of one export.
type Limits struct {
	// HoldTimeout is how long the first hold may wait for the drain. Each later attempt adds
	// a quarter of it, and maxDrainFactor extends it on slow disks.
	HoldTimeout time.Duration
	// The export aborts after MaxHoldAttempts abandoned holds, or once they have lasted MaxAbandonedHoldDuration in all.
	MaxHoldAttempts          int
	MaxAbandonedHoldDuration time.Duration
	// MultiEntryWriteTimeout is how long a cutover waits for a command that builds a large key.
	MultiEntryWriteTimeout time.Duration
	// MaxBatchBytes bounds one ImportChanges entry, and MaxBatchesInFlight the unacknowledged ones.
	MaxBatchBytes      int
	MaxBatchesInFlight int
	// MaxFinalChangeBytes bounds the end of the change stream that travels inside Handoff and Activate,
	// which saves the hold one commit at the destination.
	MaxFinalChangeBytes int
	// AckTimeout is how long the destination may be silent before the source looks for another
	// leader. It doubles at each timeout, until the snapshot advances or changes are acknowledged within half of it.
	AckTimeout time.Duration
	// SnapshotTimeout is how long a snapshot transfer may make no progress before another, from
	// another replica, replaces it. It doubles each time.
	SnapshotTimeout time.Duration
	// StallTimeout is how long the destination may make no progress, or a throttle may fail to
	// reduce the lag, before the export aborts.
	StallTimeout time.Duration
	// MaxLogBytes is the size of the log that the export retains at which the export aborts.
	MaxLogBytes int64
	// MaxSnapshotLagBytes is the lag up to which writes may outpace a snapshot that has no import limit.
	MaxSnapshotLagBytes int64
	// MaxThrottleDuration is how long writers may be throttled before the export aborts.
	MaxThrottleDuration time.Duration
}

// NewDefaultLimits returns the limits that docs/design/migration.md states.
func NewDefaultLimits() Limits {
	return Limits{
		HoldTimeout:              100 * time.Millisecond,
		MaxHoldAttempts:          10,
		MaxAbandonedHoldDuration: 10 * time.Second,
		MultiEntryWriteTimeout:   time.Minute,
		MaxBatchBytes:            1 << 20,
		MaxBatchesInFlight:       4,
		MaxFinalChangeBytes:      32 << 10,
		AckTimeout:               time.Second,
		SnapshotTimeout:          4 * time.Second,
		StallTimeout:             30 * time.Second,
		MaxLogBytes:              8 << 30,
		MaxSnapshotLagBytes:      64 << 20,
		MaxThrottleDuration:      10 * time.Minute,
	}
}

const (
	// limitedEntriesPerSecond keeps the entries of a limited import frequent enough to measure.
	limitedEntriesPerSecond = 20
	// smallOperationBytes converts a limit on operations into a conservative entry size.
	smallOperationBytes = 64
	minEntryBytes       = 1 << 10
)

// ChooseEntryBytes returns the payload size, at most maxBytes, for an import under limit.
func ChooseEntryBytes(limit api.ImportLimit, maxBytes int) int {
	for _, bytesPerSecond := range []float64{float64(limit.BytesPerSecond), float64(limit.KeysPerSecond) * smallOperationBytes} {
		if bytesPerSecond > 0 {
			maxBytes = int(min(float64(maxBytes), max(minEntryBytes, bytesPerSecond/limitedEntriesPerSecond)))
		}
	}
	return maxBytes
}

// divideLimit returns one of shareCount equal shares, rounded up because 0 means no limit.
func divideLimit(limit api.ImportLimit, shareCount int) api.ImportLimit {
	divide := func(rate uint64) uint64 { return rate/uint64(shareCount) + min(1, rate%uint64(shareCount)) }
	return api.ImportLimit{KeysPerSecond: divide(limit.KeysPerSecond), BytesPerSecond: divide(limit.BytesPerSecond)}
}
