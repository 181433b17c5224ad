package protocol

import (
	"errors"
	"time"
)

// A prepared migration copies its slots and then keeps streaming, until Release or Abort applies in the source's log.

// A prepared export that has caught up waits preparedRoundInterval after a round with writes, and idleRoundInterval after any other.
const preparedRoundInterval, idleRoundInterval = 50 * time.Millisecond, 250 * time.Millisecond

// awaitedRelease is the result of findHoldObstacle for a prepared export with a current copy.
const awaitedRelease = "the release"

var errNotReleased = errors.New("the export is prepared and has not been released")

// IsAwaitingRelease reports whether the export may not hand off yet.
func (e *Export) IsAwaitingRelease() bool { return e.Spec.IsPrepared() && !e.IsReleased }

// HasGrowingImport omits the prepared imports whose snapshot is complete. They last for hours, in which the store must free its garbage.
func (s *State) HasGrowingImport() bool {
	for _, record := range s.imports {
		if !record.Spec.IsPrepared() || !record.Progress.IsSnapshotComplete {
			return true
		}
	}
	return false
}

// releaseExport also begins the export, because it may overtake BeginExport.
func (s *State) releaseExport(index uint64, entry *Entry) error {
	if err := s.beginExport(index, entry, Outcome{}); err != nil {
		return err
	}
	if export := s.exports[entry.Epoch]; export.IsLive() && export.IsAwaitingRelease() {
		export.IsReleased = true
		s.saveExport(export)
	}
	return nil
}

// observeRelease starts the next round at once.
func (e *Exporter) observeRelease(export Export) {
	if e.isAwaitingRelease && !export.IsAwaitingRelease() {
		if e.isAwaitingRelease = false; e.phase == phaseStreaming {
			e.sendAt = e.now
			e.control.meter.reset()
			e.probeCommit()
		}
	}
}

func (e *Exporter) delayPreparedRound(answered request) {
	if e.sendAt = e.now.Add(preparedRoundInterval); answered.cost.OperationCount == 0 {
		e.sendAt = e.now.Add(idleRoundInterval)
	}
}

func (e *Exporter) checkPreparationTimeout() {
	if e.isAwaitingRelease && e.now.After(e.spec.PreparedUntil) {
		e.abortExport("the prepared migration was not released by %s", e.spec.PreparedUntil.UTC().Format(time.RFC3339))
	}
}
