package router

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// A connection's oldest request is answered within one request timeout of its arrival or of the previous reply, whichever is later.
// A timeout that the client declares replaces the request timeout. docs/design/router.md explains the rule.

const (
	// A request's deadline is at these parts of a client's timeout. A pipeline needs time for the refusals of its remaining commands.
	replyTimeoutPercent, pipelineTimeoutPercent = 90, 80
	// backloggedTimeoutPercent replaces pipelineTimeoutPercent of an assumed timeout if the refusals may have far more input to read.
	backloggedTimeoutPercent = 50
	// delayDivisor gives the part of the request timeout for which a batch can wait without a fault or an overload.
	delayDivisor = 4
	// A client that still waits after assumedTimeoutCount deadlines has outlasted its library's defaults for both the write and the read.
	assumedTimeoutCount = 3
	// laterCallDivisor gives the part of the request timeout that the call of a task has at least, even if it follows a long one.
	laterCallDivisor = 12
)

// timeoutPolicy is what the router knows of a client's own timeout. It has no clock.
type timeoutPolicy struct {
	requestTimeout time.Duration
	// declared is that of the connection, or else of its user.
	declared wire.ClientTimeout
	// assumedTimeout is the default of a library that resends a whole pipeline after it, or 0. It applies unless a timeout is declared.
	assumedTimeout time.Duration
	// isConnectionShared is set if the library puts independent callers on one connection.
	isConnectionShared bool
}

// pipelineState lasts until a connection has neither work nor input.
type pipelineState struct {
	start time.Time
	// isDelayed is set once a fault or an overload has delayed a request.
	isDelayed bool
	// isBacklogged is set once a request has waited for a whole request timeout in a long queue. It implies isDelayed.
	isBacklogged bool
}

var errPipelineTimeout = outcome.NewRefusal(outcome.Timeout).WithDetailf(
	"the pipeline would exceed its client's timeout, which CLIENT SETTIMEOUT declares; the command was not executed")

// getReplyTimeout returns the time that one request has.
func (p *timeoutPolicy) getReplyTimeout() time.Duration {
	return cmp.Or(p.declared.Duration*replyTimeoutPercent/100, p.requestTimeout)
}

// getMaxExtension leaves half of the margin before a declared timeout to a fence. It returns 0 if none is declared.
func (p *timeoutPolicy) getMaxExtension() time.Duration {
	if p.declared.CoversPipeline {
		return p.declared.Duration * (100 - pipelineTimeoutPercent) / 200
	}
	return p.declared.Duration * (100 - replyTimeoutPercent) / 200
}

// computeMaxExtension is getMaxExtension, but also ends the extension of a delayed pipeline's deadline before an assumed timeout.
func (p *timeoutPolicy) computeMaxExtension(deadline time.Time, pipeline pipelineState) time.Duration {
	remaining := pipeline.start.Add(p.assumedTimeout * replyTimeoutPercent / 100).Sub(deadline)
	if p.declared.Duration == 0 && pipeline.isDelayed && remaining > 0 {
		return remaining
	}
	return p.getMaxExtension()
}

// computeDeadline returns the deadline of a request whose timeout began at start, and which is sent at now.
func (p *timeoutPolicy) computeDeadline(start, now time.Time, pipeline pipelineState) time.Time {
	deadline := start.Add(p.getReplyTimeout())
	limit := pipeline.start.Add(cmp.Or(p.declared.Duration, p.assumedTimeout) * pipelineTimeoutPercent / 100)
	switch {
	case p.declared.CoversPipeline:
	case p.declared.Duration > 0, p.assumedTimeout == 0, now.Sub(pipeline.start) >= assumedTimeoutCount*limit.Sub(pipeline.start):
		return deadline
	case pipeline.isBacklogged:
		limit = pipeline.start.Add(p.assumedTimeout * backloggedTimeoutPercent / 100)
	case !pipeline.isDelayed || now.Before(limit):
		// The client may have set a longer timeout, so its pipeline continues while each batch is fast.
		limit = selectLater(limit, now.Add(p.requestTimeout/delayDivisor))
	}
	return selectEarlier(deadline, limit)
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

func handleClientSetTimeout(c *connection, _ *command.Command, args [][]byte) error {
	timeout, err := session.ParseClientTimeout(args)
	if err == nil {
		c.ownTimeout = timeout
		c.updateTimeoutPolicy()
	}
	return c.queueOKUnless(err)
}

// updateTimeoutPolicy follows each change of the connection's library, user or timeout.
func (c *connection) updateTimeoutPolicy() {
	library, requestTimeout := c.detectLibrary(), c.router.config.RequestTimeout
	c.timeouts = timeoutPolicy{
		requestTimeout: requestTimeout, declared: cmp.Or(c.ownTimeout, c.userTimeout), isConnectionShared: library.Has(compat.SharesConnection),
	}
	if libraryTimeout := library.GetPipelineTimeout(c.identity.LibraryVersion.Load()); libraryTimeout > 0 {
		// An operator who raises the request timeout has raised those of the clients too.
		c.timeouts.assumedTimeout = time.Duration(float64(libraryTimeout) * float64(requestTimeout) / float64(shardclient.DefaultTimeout))
		c.timeouts.declared.CoversPipeline = c.timeouts.declared.Duration > 0
	}
}

// computeBatchDeadline gives a batch behind an unanswered request a timeout of its own, which ends no later than the rule requires.
func (c *connection) computeBatchDeadline(first *entry) time.Time {
	w, start := c.work, c.work.now
	if w.queue.IsOldest(first) {
		start = selectLater(first.Request.arrival, c.repliedAt)
	}
	return c.timeouts.computeDeadline(start, w.now, c.pipeline)
}

// shouldRepeatBatch reports whether b has only waited behind the other work of its connection, which advances.
// After a fault, all batches that were in flight are refused together.
func (c *connection) shouldRepeatBatch(b *batch, first *entry) bool {
	w, err := c.work, b.call.Result.Err
	hasExpired := err.Cause == outcome.Timeout || err.Cause == outcome.Overloaded && b.call.Request.MaxCreditWait == 0
	return err.Kind == outcome.NotExecuted && hasExpired && !b.isOldest && w.expiredAt.Before(b.sentAt) &&
		c.computeBatchDeadline(first).Sub(w.now) >= min(c.timeouts.getReplyTimeout(), c.timeouts.requestTimeout)/2
}

// recordDelay follows the result of b. The work of the client's own requests is no delay, and neither is the wait for the client.
func (c *connection) recordDelay(b *batch) {
	w, result, requestTimeout := c.work, &b.call.Result, c.timeouts.requestTimeout
	if result.IsLong() {
		w.resumedAt = w.now
	}
	maxWorkDuration := result.WorkDuration + 2*min(result.WorkDuration, wire.RunningInterval)
	wait, maxWait := w.now.Sub(selectLater(b.entries[0].Request.arrival, w.resumedAt)), requestTimeout
	if len(b.otherSlots) > 0 {
		maxWait /= delayDivisor // The end of a turn returns the other slots, which would otherwise have waited at the node.
	}
	if isTimeout(result.Err) || w.now.Sub(b.sentAt)-maxWorkDuration >= requestTimeout/delayDivisor || wait >= maxWait {
		c.pipeline.isDelayed = true
	}
	if wait >= requestTimeout && w.queue.Len() >= maxQueuedCount/2 {
		c.pipeline.isBacklogged = true
	}
}

// hasPipelineExpired reports whether no further request of the pipeline has any time.
func (c *connection) hasPipelineExpired() bool {
	return !c.timeouts.computeDeadline(c.work.now, c.work.now, c.pipeline).After(c.work.now)
}

func isTimeout(err outcome.Error) bool {
	return err.Cause == outcome.Timeout || err.Cause == outcome.NoAnswer
}

// selectTaskTimeout returns the timeout of each call of a task that starts now.
func (c *connection) selectTaskTimeout() time.Duration {
	return c.timeouts.computeDeadline(selectLater(c.inputArrivedAt, c.repliedAt), c.work.now, c.pipeline).Sub(c.work.now)
}

// computeTaskDeadline returns the deadline of the next call of the connection's task, on whose goroutine it runs.
func (c *connection) computeTaskDeadline() time.Time {
	now := time.Now()
	switch {
	case c.taskDeadline.IsZero():
		return now.Add(c.taskTimeout)
	case c.timeouts.declared.Duration > 0:
		return c.taskDeadline
	default:
		return now.Add(min(c.taskTimeout, max(c.taskDeadline.Sub(now), c.timeouts.requestTimeout/laterCallDivisor)))
	}
}
