package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A pipeline is stalled while it advances by less than 1,000 commands or 1 MB a second.
	creditPerCommand = time.Millisecond
	creditPerByte    = time.Microsecond
	// minTimeoutDivisor gives the part of the request timeout that is left after any stall, and that bounds the credit.
	minTimeoutDivisor = 4
	// stallDecayDivisor gives the part of the time without a stall by which earlier stalls are reduced.
	stallDecayDivisor = 4
)

// pipelineTimer keeps timeouts from adding up for input that waits behind a full queue or an exclusive command. Some clients have
// one timeout for a whole pipeline, and then resend it. The time in which the pipeline advances normally does not count, because
// a bulk load waits in its socket for any time. The zero value has no waiting input.
type pipelineTimer struct {
	// waitingSince is zero unless input waits for the router.
	waitingSince time.Time
	// credit is the time that may pass before the pipeline is stalled. It includes the input up to creditedOffset.
	credit                            time.Duration
	creditedOffset                    int64
	stallDuration, stallAtLastCommand time.Duration
	// refusedUntil applies to all shards.
	refusedUntil time.Time
	// timedOutAt holds the shards that have let a request of the pipeline time out.
	timedOutAt map[api.ShardID]time.Time
}

// stopWaiting accounts for the time since waitingSince.
func (t *pipelineTimer) stopWaiting(now time.Time, timeout time.Duration) {
	if t.waitingSince.IsZero() {
		return
	}
	t.credit = min(t.credit, timeout/minTimeoutDivisor)
	elapsed := now.Sub(t.waitingSince)
	credited := min(elapsed, t.credit)
	t.waitingSince, t.credit = time.Time{}, t.credit-credited
	// One long command alone does not end its pipeline.
	t.stallDuration = min(max(t.stallDuration-credited/stallDecayDivisor, 0)+elapsed-credited, t.stallAtLastCommand+timeout)
	if elapsed > credited && t.stallDuration >= timeout+timeout/minTimeoutDivisor {
		t.refusedUntil, t.stallDuration = now.Add(timeout), timeout
	}
}

// recordCommand takes the offset in the input at which a parsed command ends.
func (t *pipelineTimer) recordCommand(endOffset int64) {
	t.credit += creditPerCommand + time.Duration(endOffset-t.creditedOffset)*creditPerByte
	t.creditedOffset, t.stallAtLastCommand = endOffset, t.stallDuration
}

func (t *pipelineTimer) recordTimeout(shard api.ShardID, now time.Time) {
	if t.timedOutAt == nil {
		t.timedOutAt = map[api.ShardID]time.Time{}
	}
	t.timedOutAt[shard] = now
}

func (t *pipelineTimer) hasExpiredTimeout(shard api.ShardID, now time.Time, timeout time.Duration) bool {
	timedOutAt, hasTimedOut := t.timedOutAt[shard]
	return hasTimedOut && now.Sub(timedOutAt) >= timeout
}

// renewTimeout follows hasExpiredTimeout. A shard without a leader would stall the pipeline again.
func (t *pipelineTimer) renewTimeout(shard api.ShardID, now time.Time, hasLeader bool) {
	if hasLeader {
		delete(t.timedOutAt, shard)
	} else {
		t.timedOutAt[shard] = now
	}
}

// forgetStalls keeps the timeouts of shards.
func (t *pipelineTimer) forgetStalls() { t.stallDuration, t.stallAtLastCommand = 0, 0 }

// endPipeline follows the dispatch of all input that has arrived.
func (t *pipelineTimer) endPipeline() { *t = pipelineTimer{creditedOffset: t.creditedOffset} }

// selectTimeout returns the part of timeout that the next command on shard has.
func (t *pipelineTimer) selectTimeout(shard api.ShardID, now time.Time, timeout time.Duration) time.Duration {
	if timedOutAt, hasTimedOut := t.timedOutAt[shard]; hasTimedOut && now.Sub(timedOutAt) < timeout || now.Before(t.refusedUntil) {
		return 0
	}
	return max(timeout-t.stallDuration, timeout/minTimeoutDivisor)
}
