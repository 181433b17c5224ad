package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// anyShard stands for the shards of a task in the pipelineTimer.
const anyShard = ^api.ShardID(0)

// timeoutGraceDivisor gives the time that a request has left after it has waited for the timeout of an earlier one, as PUBLISH does.
// By default that is 150 ms, so its answer still precedes a client's timeout of 2 s.
const timeoutGraceDivisor = 12

func isTimeout(err outcome.Error) bool {
	return err.Cause == outcome.Timeout || err.Cause == outcome.NoAnswer
}

// stopPipelineTimer precedes the parsing of input. The wait behind a task is accounted for once its outcome is known.
func (c *connection) stopPipelineTimer() {
	if c.work.task == nil {
		c.timer.stopWaiting(c.work.now, c.router.config.RequestTimeout)
	}
}

// startPipelineTimer follows the parsing of input. The wait for the rest of a command neither counts nor ends the pipeline.
func (c *connection) startPipelineTimer() {
	switch isWaiting := c.hasWaitingInput(); {
	case isWaiting && c.timer.waitingSince.IsZero():
		c.timer.waitingSince = c.work.now
	case !isWaiting && c.input.IsEmpty():
		c.timer.endPipeline()
	}
}

// selectTimeout returns the time that a command of the current pipeline on slot id has left.
func (c *connection) selectTimeout(id slot.ID) time.Duration {
	shard, _ := c.router.shards.GetOwner(id)
	if c.timer.hasExpiredTimeout(shard, c.work.now, c.router.config.RequestTimeout) {
		c.timer.renewTimeout(shard, c.work.now, c.router.shards.HasLeader(shard))
	}
	return c.timer.selectTimeout(shard, c.work.now, c.router.config.RequestTimeout)
}

// computeBatchDeadline restarts the timeout of a request that has waited for its client, for memory or for a long predecessor.
func (c *connection) computeBatchDeadline(first *entry) time.Time {
	w, deadline := c.work, first.Request.deadline
	if first.Request.arrival.Before(w.resumedAt) {
		deadline = w.resumedAt.Add(c.selectTimeout(first.Slot))
	}
	timeout := c.router.config.RequestTimeout
	if r := &first.Request; r.deadline.After(r.arrival) {
		credit := time.Duration(w.answeredCount-r.answeredCountAtArrival) * creditPerCommand
		deadline = creditProgress(deadline, r.arrival, w.now, credit, timeout)
	}
	if arrival := first.Request.arrival; arrival.Before(w.timedOutAt) && deadline.After(arrival) {
		deadline = deadline.Add(timeout / timeoutGraceDivisor)
	}
	return w.now.Add(c.limitTimeout(deadline.Sub(w.now)))
}

// limitTimeout applies the clientDeadline to a call that starts now.
func (c *connection) limitTimeout(remaining time.Duration) time.Duration {
	w, quarterCount := c.work, deadlineQuarters
	if w.now.Equal(c.clientDeadline.start) || !c.detectLibrary().Has(compat.HasPipelineTimeout) {
		return remaining
	}
	if compat.HasShortPipelineTimeout(c.identity.LibraryVersion.Load()) {
		quarterCount = shortDeadlineQuarters
	}
	return c.clientDeadline.limitTimeout(remaining, w.now, c.router.config.RequestTimeout, quarterCount)
}

// computeTaskDeadline returns the deadline of the next call of the connection's task, on whose goroutine it runs.
func (c *connection) computeTaskDeadline() time.Time { return time.Now().Add(c.taskTimeout) }

// excuseWait restarts the timeouts of the unsent requests, after the client's own request has taken long.
func (c *connection) excuseWait() { c.work.resumedAt, c.timer.waitingSince = c.work.now, time.Time{} }
