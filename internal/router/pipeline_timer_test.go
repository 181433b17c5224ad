package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallsOfAPipelineShareOneTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	var timer pipelineTimer
	now := time.Unix(1, 0)
	selectTimeoutAfter := func(wait time.Duration) time.Duration {
		for range maxQueuedCount {
			timer.recordCommand(timer.creditedOffset + 10)
		}
		timer.waitingSince, now = now, now.Add(wait)
		timer.stopWaiting(now, timeout)
		return timer.selectTimeout(0, now, timeout)
	}
	for range 1000 {
		require.Equal(t, timeout, selectTimeoutAfter(400*time.Millisecond))
	}
	require.Equal(t, time.Second, selectTimeoutAfter(1500*time.Millisecond))
	require.Equal(t, timeout/minTimeoutDivisor, selectTimeoutAfter(1500*time.Millisecond))
	require.Zero(t, selectTimeoutAfter(1500*time.Millisecond))

	timer.endPipeline()
	require.Equal(t, timeout/minTimeoutDivisor, selectTimeoutAfter(time.Hour), "after one long command")
	for range 100 {
		selectTimeoutAfter(100 * time.Millisecond)
	}
	require.Equal(t, timeout, selectTimeoutAfter(0))
}

func TestShardWithoutALeaderStallsAPipelineOnce(t *testing.T) {
	r := newUnconnectedRouter(t)
	c, timeout := newConnection(r), r.config.RequestTimeout
	w := c.acquireWorkspace()
	w.now = time.Now()
	c.timer.recordTimeout(0, w.now)
	w.now = w.now.Add(2 * timeout)
	require.Zero(t, c.selectTimeout(0))

	c.timer.renewTimeout(0, w.now, true)
	require.Equal(t, timeout, c.selectTimeout(0))
}

func TestOwnWorkOfABatchDoesNotCountAsADelayOfItsPipeline(t *testing.T) {
	const timeout = 1800 * time.Millisecond
	deadline := clientDeadline{start: time.Unix(1, 0)}
	now := deadline.start.Add(5 * time.Second)
	deadline.recordBatch(700*time.Millisecond, 250*time.Millisecond, false, timeout)
	require.Positive(t, deadline.limitTimeout(timeout, now, timeout, deadlineQuarters))
	deadline.recordBatch(700*time.Millisecond, 0, false, timeout)
	require.Zero(t, deadline.limitTimeout(timeout, now, timeout, deadlineQuarters))
}

func TestIdleConnectionKeepsNoTimeoutOfItsLastPipeline(t *testing.T) {
	const timeout = time.Second
	c, now := &connection{router: &Router{}}, time.Unix(1, 0)
	c.acquireWorkspace()
	c.timer.waitingSince = now
	c.timer.recordTimeout(0, now)
	c.releaseWorkspace()
	now = now.Add(timeout / 2)
	c.timer.stopWaiting(now, timeout)
	require.Equal(t, timeout, c.timer.selectTimeout(0, now, timeout))
}
