package protocol

import (
	"slices"
	"time"
)

const (
	// A hold starts once the commits of the last predictionWindow predict its end within maxPredictedHold.
	maxPredictedHold = 250 * time.Millisecond
	predictionWindow = 500 * time.Millisecond
	// commitProbeInterval spaces the entries that measure the source's commits.
	commitProbeInterval = 20 * time.Millisecond
	// An overloaded shard never predicts a short hold. So after maxPredictionWait, both shards pause
	// their bulk work for bulkPauseDuration, and the prediction counts for only predictionWindow more.
	maxPredictionWait = time.Second
	bulkPauseDuration = 2 * predictionWindow
)

// recentLatencies holds the samples that have ended within predictionWindow.
type recentLatencies []timedLatency

type timedLatency struct {
	endedAt time.Time
	latency time.Duration
}

func (r *recentLatencies) addSample(now time.Time, latency time.Duration) {
	// An earlier sample that is no higher can never be the maximum again.
	*r = append(slices.DeleteFunc(*r, func(s timedLatency) bool { return s.latency <= latency || now.Sub(s.endedAt) > predictionWindow }), timedLatency{now, latency})
}

func (r recentLatencies) getMax(now time.Time) (_ time.Duration, isKnown bool) {
	for _, s := range r {
		if now.Sub(s.endedAt) <= predictionWindow {
			return s.latency, true
		}
	}
	return 0, false
}

// predictHold allows two commits on each shard: the writes in flight and Handoff, and the rest of the stream and Activate.
func (e *Exporter) predictHold() (_ time.Duration, isKnown bool) {
	commit, isKnown := e.cutover.recentCommits.getMax(e.now)
	if len(e.advanceLogProposals) > 0 {
		commit = max(commit, e.now.Sub(e.advanceLogProposals[0]))
	}
	round, _ := e.cutover.recentRounds.getMax(e.now)
	return 2 * (commit + round), isKnown
}

// probeCommit measures what Handoff would wait for.
func (e *Exporter) probeCommit() {
	if len(e.advanceLogProposals) == 0 && e.now.Sub(e.advanceLogProposedAt) >= commitProbeInterval {
		e.proposeAdvanceLog()
	}
}

func (e *Exporter) proposeAdvanceLog() {
	e.advanceLogProposedAt, e.advanceLogProposals = e.now, append(e.advanceLogProposals, e.now)
	e.host.Propose(&Entry{Kind: KindAdvanceLog, Epoch: e.spec.ID, Index: e.acknowledged.Stream.Index})
}

// isAwaitingShortCommits reports whether the hold is postponed because it would be long.
func (e *Exporter) isAwaitingShortCommits() bool {
	c := &e.cutover
	e.probeCommit()
	if predicted, isKnown := e.predictHold(); isKnown && predicted <= maxPredictedHold {
		return false
	}
	if c.slowCutoverAt.IsZero() && e.now.Sub(c.caughtUpAt) >= maxPredictionWait {
		c.slowCutoverAt = e.now
		e.host.PauseBulkWork(bulkPauseDuration)
	}
	return c.slowCutoverAt.IsZero() || e.now.Sub(c.slowCutoverAt) < predictionWindow
}
