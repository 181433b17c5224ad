package router

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// anyShard stands for the shards of a task in the pipelineTimer.
const anyShard = ^api.ShardID(0)

// restartIntervalDivisor gives the part of the request timeout that separates the restarts by replies, each of which costs a system call.
const restartIntervalDivisor = 32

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

func (c *connection) computeBatchDeadline(first *entry) time.Time {
	w, r := c.work, &first.Request
	in := c.newDeadlineInput(r.arrival, r.deadline.Sub(r.arrival))
	in.answeredCount, in.followsTimeout = w.answeredCount-r.answeredCountAtArrival, r.arrival.Before(w.timedOutAt)
	if r.arrival.Before(w.resumedAt) {
		in.resumedAt, in.resumedTimeout = w.resumedAt, c.selectTimeout(first.Slot)
	}
	return computeDeadline(&in)
}

// selectTaskTimeout returns the timeout of each call of a task that starts now.
func (c *connection) selectTaskTimeout() time.Duration {
	now := c.work.now
	in := c.newDeadlineInput(now, c.timer.selectTimeout(anyShard, now, c.router.config.RequestTimeout))
	return computeDeadline(&in).Sub(now)
}

func (c *connection) newDeadlineInput(arrival time.Time, timeout time.Duration) deadlineInput {
	in := deadlineInput{now: c.work.now, requestTimeout: c.router.config.RequestTimeout, arrival: arrival, timeout: timeout, client: c.clientDeadline}
	if !in.now.Equal(c.clientDeadline.start) && c.detectLibrary().Has(compat.HasPipelineTimeout) {
		in.clientQuarterCount = deadlineQuarters
		if compat.HasShortPipelineTimeout(c.identity.LibraryVersion.Load()) {
			in.clientQuarterCount = shortDeadlineQuarters
		}
	}
	return in
}

// computeTaskDeadline returns the deadline of the next call of the connection's task, on whose goroutine it runs.
// A call that follows a long one, such as the upload of a large script, has the time of a request behind a timeout.
func (c *connection) computeTaskDeadline() time.Time {
	now, timeout := time.Now(), c.taskTimeout
	if !c.taskDeadline.IsZero() {
		timeout = min(timeout, max(c.taskDeadline.Sub(now), c.router.config.RequestTimeout/timeoutGraceDivisor))
	}
	return now.Add(timeout)
}

// excuseWait restarts the timeouts of the unsent requests, after the client's own request has taken long.
func (c *connection) excuseWait() { c.work.resumedAt, c.timer.waitingSince = c.work.now, time.Time{} }

// restartAfterReply follows the sending of replies. If shards have answered, it restarts the timeouts of the unsent requests as
// the client restarts its own. A client with further input in the socket may be blocked in a write, whose timeout no reply restarts.
func (c *connection) restartAfterReply() {
	w, interval := c.work, c.router.config.RequestTimeout/restartIntervalDivisor
	hasProgress := w.answeredCount != w.answeredCountAtReply
	w.answeredCountAtReply = w.answeredCount
	if hasProgress && w.queue.Len() > 0 && w.now.Sub(c.clientDeadline.start) >= interval && w.now.Sub(w.resumedAt) >= interval &&
		c.detectLibrary().Has(compat.HasTimeoutPerReply) && c.socket.EstimateArrivedBytes() <= clientconn.InputBufferBytes {
		w.resumedAt = w.now
		c.timer.forgetStalls()
	}
}
