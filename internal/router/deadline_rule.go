package router

import "time"

// timeoutGraceDivisor gives the time that a request has left after it has waited for the timeout of an earlier one, as PUBLISH does.
// By default that is 150 ms, so its answer still precedes a client's timeout of 2 s.
const timeoutGraceDivisor = 12

// deadlineInput is all that the deadline of a batch or task depends on.
type deadlineInput struct {
	now            time.Time
	requestTimeout time.Duration
	// arrival is when the request was parsed, and timeout what the pipelineTimer then left of requestTimeout.
	arrival time.Time
	timeout time.Duration
	// resumedAt and resumedTimeout replace them after a wait for the client, for memory or for a long predecessor, and after a reply
	// to a client with compat.HasTimeoutPerReply. Otherwise they are zero.
	resumedAt      time.Time
	resumedTimeout time.Duration
	// answeredCount requests of the connection have been answered since arrival, and followsTimeout is set if one has timed out.
	answeredCount  int
	followsTimeout bool
	// clientQuarterCount is 0 unless client applies.
	client             clientDeadline
	clientQuarterCount int
}

// computeDeadline is the router's rule for deadlines. A request has one timeout, which the stalls of its pipeline reduce and which
// only its own connection restarts. After it is sent, only its own execution and bytes extend the result (shardclient.Request.Deadline).
func computeDeadline(in *deadlineInput) time.Time {
	deadline := in.arrival.Add(in.timeout)
	grace := in.requestTimeout / timeoutGraceDivisor
	switch {
	case in.resumedAt.IsZero():
	case in.followsTimeout:
		// A second whole timeout would double the delay of an outage.
		remaining := min(in.resumedTimeout, in.requestTimeout/minTimeoutDivisor-grace)
		deadline = in.resumedAt.Add(max(remaining, min(deadline.Sub(in.resumedAt), in.resumedTimeout)))
	default:
		deadline = in.resumedAt.Add(in.resumedTimeout)
	}
	if in.timeout > 0 {
		// Answers return a part of a stall. The request gets no more than its whole timeout, and its batch no more than any stall leaves.
		extension := min(time.Duration(in.answeredCount)*creditPerCommand,
			in.arrival.Add(in.requestTimeout).Sub(deadline), in.now.Add(in.requestTimeout/minTimeoutDivisor).Sub(deadline))
		deadline = deadline.Add(max(extension, 0))
	}
	if in.followsTimeout && deadline.After(in.arrival) {
		deadline = deadline.Add(grace)
	}
	if in.clientQuarterCount > 0 {
		return in.now.Add(in.client.limitTimeout(deadline.Sub(in.now), in.now, in.requestTimeout, in.clientQuarterCount))
	}
	return deadline
}
