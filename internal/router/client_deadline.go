package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// These are in quarters of the request timeout, so a longer one also allows for a longer timeout of the client.
const (
	// deadlineQuarters is 4.05 s by default, which leaves time to refuse the rest of a pipeline within 5 s.
	deadlineQuarters = 9
	// shortDeadlineQuarters is 2.25 s by default, for a timeout of 3 s.
	shortDeadlineQuarters = 5
	// A client that still waits after expiryFactor deadlines has outlasted its default timeouts for both the write and the read.
	expiryFactor = 3
)

// clientDeadline keeps an outage from delaying a pipeline beyond the default timeout of a client with compat.HasPipelineTimeout.
// From the deadline on, each batch has a quarter of the request timeout, and a pipeline that has ever waited that long is refused.
// A healthy one continues, because its client may have set a longer timeout.
type clientDeadline struct {
	// start is when the connection last had neither work nor input.
	start     time.Time
	isDelayed bool
}

// limitTimeout returns the part of remaining that a batch has if it is sent at now.
func (d *clientDeadline) limitTimeout(remaining time.Duration, now time.Time, timeout time.Duration, quarterCount int) time.Duration {
	quarter := timeout / minTimeoutDivisor
	switch age, deadline := now.Sub(d.start), quarter*time.Duration(quarterCount); {
	case age >= expiryFactor*deadline:
		return remaining
	case age >= deadline && d.isDelayed:
		return 0
	default:
		return min(remaining, max(deadline-age, quarter))
	}
}

// recordBatch takes the time for which a batch was in flight, and its shardclient.Result.WorkDuration. A batch's own work is no delay.
func (d *clientDeadline) recordBatch(duration, workDuration time.Duration, hasTimedOut bool, timeout time.Duration) {
	maxWorkDuration := workDuration + 2*min(workDuration, wire.RunningInterval)
	d.isDelayed = d.isDelayed || hasTimedOut || duration-maxWorkDuration >= timeout/minTimeoutDivisor
}
