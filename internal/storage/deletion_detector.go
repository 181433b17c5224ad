package storage

import "sync/atomic"

const (
	// A mass deletion has at least minMassDeleteCount point deletes, and has ended once they are
	// massDeleteFactor times the writes of a reclaimInterval.
	minMassDeleteCount = 1000
	massDeleteFactor   = 10
	// recentRoundCount allows for the checkpoint, and for Pebble's estimate of what it deletes.
	recentRoundCount = 4
)

// deletionDetector finds the end of a mass deletion or expiry, after which too few writes follow to
// cause a checkpoint.
type deletionDetector struct {
	// writeCount covers the current round, and deleteCount the rounds since the last detection.
	writeCount, deleteCount  atomic.Int64
	roundCount, lastEndRound atomic.Int64
}

func (d *deletionDetector) recordWrites(writeCount, deleteCount int64) {
	d.writeCount.Add(writeCount)
	d.deleteCount.Add(deleteCount)
}

// detectEnd ends a round.
func (d *deletionDetector) detectEnd() (hasJustEnded, hasRecentlyEnded bool) {
	round := d.roundCount.Add(1)
	if deleteCount := d.deleteCount.Load(); deleteCount >= max(massDeleteFactor*d.writeCount.Swap(0), minMassDeleteCount) {
		d.deleteCount.Add(-deleteCount)
		d.lastEndRound.Store(round)
		return true, true
	}
	lastEndRound := d.lastEndRound.Load()
	return false, lastEndRound > 0 && round-lastEndRound < recentRoundCount
}
