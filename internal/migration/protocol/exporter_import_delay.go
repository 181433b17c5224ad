package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxUncommittedDelayCount bounds the whole delays of a change that count as progress although it never commits.
// Each new connection starts its delay again.
const maxUncommittedDelayCount = 3

// computeImportDelay returns how long the current import limit delays the whole of r.
func (e *Exporter) computeImportDelay(r *request) time.Duration {
	return time.Duration(computeImportSeconds(e.importLimit, r.cost) * float64(time.Second))
}

// measureSilence returns the time for which the oldest request in flight has had no answer.
func (e *Exporter) measureSilence() time.Duration {
	return e.now.Sub(chooseLaterTime(e.inFlight[0].sentAt, e.lastAckAt))
}

// HandleImportLimit reports that the connection's peer still leads the destination, and has limit. The time
// for which that limit delays the oldest change in flight counts as progress.
func (e *Exporter) HandleImportLimit(now time.Time, limit api.ImportLimit) {
	if e.now = now; len(e.inFlight) == 0 {
		return
	}
	e.importLimit = limit
	oldest := &e.inFlight[0]
	if oldest.admittedFraction >= 1 || oldest.kind != KindImportChanges {
		return
	}
	fraction := min(float64(e.measureSilence())/float64(max(e.computeImportDelay(oldest), 1)), 1-oldest.admittedFraction)
	oldest.admittedFraction, e.lastAckAt = oldest.admittedFraction+fraction, now
	if e.uncommittedDelayCount += fraction; e.uncommittedDelayCount <= maxUncommittedDelayCount {
		e.progressAt = now
	}
}
