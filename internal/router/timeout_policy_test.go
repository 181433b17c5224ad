package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestDeadlineFollowsTheTimeoutOfTheClient(t *testing.T) {
	const requestTimeout, millisecond = shardclient.DefaultTimeout, time.Millisecond
	goRedis := timeoutPolicy{assumedTimeout: 5 * time.Second}
	reply := timeoutPolicy{declared: wire.ClientTimeout{Duration: time.Minute}}
	pipeline := timeoutPolicy{declared: wire.ClientTimeout{Duration: 10 * time.Second, CoversPipeline: true}, assumedTimeout: 5 * time.Second}
	for name, test := range map[string]struct {
		policy timeoutPolicy
		// These count from the start of the pipeline.
		start, now, expected time.Duration
		isDelayed            bool
	}{
		"default":                         {timeoutPolicy{}, time.Hour, time.Hour, time.Hour + requestTimeout, true},
		"late in the kernel":              {timeoutPolicy{}, 0, 2 * time.Second, requestTimeout, false},
		"declared for a reply":            {reply, time.Hour, time.Hour, time.Hour + 54*time.Second, true},
		"declared for a pipeline":         {pipeline, 0, 0, 8 * time.Second, false},
		"end of a declared pipeline":      {pipeline, time.Minute, time.Minute, 8 * time.Second, false},
		"go-redis, early":                 {goRedis, time.Second, time.Second, time.Second + requestTimeout, true},
		"go-redis, before its timeout":    {goRedis, 3 * time.Second, 3 * time.Second, 4 * time.Second, false},
		"go-redis, healthy":               {goRedis, 5 * time.Second, 5 * time.Second, 5450 * millisecond, false},
		"go-redis, delayed":               {goRedis, 4100 * millisecond, 4100 * millisecond, 4 * time.Second, true},
		"go-redis, with a longer timeout": {goRedis, 12 * time.Second, 12 * time.Second, 12*time.Second + requestTimeout, true},
	} {
		origin := time.Unix(1, 0)
		test.policy.requestTimeout = requestTimeout
		deadline := test.policy.computeDeadline(origin.Add(test.start), origin.Add(test.now), pipelineState{start: origin, isDelayed: test.isDelayed})
		require.Equal(t, test.expected, deadline.Sub(origin), name)
	}
}

func TestOnlyFaultsAndLongQueuesDelayAPipelineUntilItEnds(t *testing.T) {
	const requestTimeout, millisecond = shardclient.DefaultTimeout, time.Millisecond
	for name, test := range map[string]struct {
		queuedDuration, sentDuration time.Duration
		result                       shardclient.Result
		isDelayed                    bool
	}{
		"fast":         {time.Second, 400 * millisecond, shardclient.Result{}, false},
		"failover":     {0, 700 * millisecond, shardclient.Result{}, true},
		"own work":     {0, 1100 * millisecond, shardclient.Result{WorkDuration: 500 * millisecond}, false},
		"long command": {0, time.Minute, shardclient.Result{WorkDuration: time.Minute - 500*millisecond}, false},
		"long queue":   {requestTimeout, millisecond, shardclient.Result{}, true},
		"timeout":      {0, 0, shardclient.Result{Err: outcome.NewRefusal(outcome.Timeout)}, true},
	} {
		c, arrival := newConnection(newUnconnectedRouter(t)), time.Unix(1, 0)
		b := &batch{entries: []*entry{{Request: request{arrival: arrival}}}, sentAt: arrival.Add(test.queuedDuration)}
		c.acquireWorkspace().now, b.call.Result, c.pipeline.start = b.sentAt.Add(test.sentDuration), test.result, arrival
		c.recordDelay(b)
		require.Equal(t, test.isDelayed, c.pipeline.isDelayed, name)
		c.releaseWorkspace()
		require.Zero(t, c.pipeline, "the state of an idle connection after %s", name)
	}
}

func TestSlowPipelineOfGoRedisOnManySlotsLeavesTimeForItsRefusals(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		queuedCount int
		// expectedExpiry is 0 if the pipeline may continue.
		wait, expectedExpiry time.Duration
	}{
		"fast":           {maxQueuedCount, 400 * millisecond, 0},
		"slow":           {maxQueuedCount, 500 * millisecond, 4 * time.Second},
		"slow and short": {10, 2 * time.Second, 4 * time.Second},
		"slow and long":  {maxQueuedCount, 2 * time.Second, 2500 * millisecond},
	} {
		c, start := newConnection(newUnconnectedRouter(t)), time.Unix(1, 0)
		w := c.acquireWorkspace()
		for range test.queuedCount {
			w.queue.PushAnswered(new(entry))
		}
		c.timeouts.assumedTimeout, c.pipeline.start, w.now = 5*time.Second, start, start.Add(test.wait)
		c.recordDelay(&batch{entries: []*entry{{Request: request{arrival: start}}}, otherSlots: []slot.ID{1}, sentAt: w.now})
		var expiry time.Duration
		for age := 5 * time.Second; age > 0; age -= 100 * millisecond {
			if w.now = start.Add(age); c.hasPipelineExpired() {
				expiry = age
			}
		}
		require.Equal(t, test.expectedExpiry, expiry, name)
	}
}

func TestWorkExtendsNoDelayedPipelineBeyondAnAssumedTimeout(t *testing.T) {
	policy, start := timeoutPolicy{assumedTimeout: 5 * time.Second}, time.Unix(1, 0)
	delayed := pipelineState{start: start, isDelayed: true}
	require.Equal(t, 500*time.Millisecond, policy.computeMaxExtension(start.Add(4*time.Second), delayed))
	require.Zero(t, policy.computeMaxExtension(start.Add(4*time.Second), pipelineState{start: start}))
	require.Zero(t, policy.computeMaxExtension(start.Add(time.Minute), delayed))
	require.Zero(t, new(timeoutPolicy).computeMaxExtension(start.Add(time.Second), delayed))
}
