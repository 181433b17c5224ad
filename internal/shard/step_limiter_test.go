package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var deciderAddresses = []string{"a", "b", "c"}

func TestStepsTakeTurnsWhileTheirShardHasNoQuorum(t *testing.T) {
	const stepCount, outageDuration = 1000, time.Minute
	synctest.Test(t, func(t *testing.T) {
		var limiter stepLimiter
		var callCount atomic.Int64
		var steps sync.WaitGroup
		recoveredAt := time.Now().Add(outageDuration)
		callReplica := func(_ context.Context, address string) (stepResponse, error) {
			if time.Now().Before(recoveredAt) {
				callCount.Add(1)
			} else if address != deciderAddresses[0] {
				return stepResponse{}, nil
			}
			return stepResponse{}, ErrNotLeader
		}
		for range stepCount {
			steps.Go(func() {
				_, isDone := limiter.repeatStep(t.Context(), func() []string { return deciderAddresses }, func() bool { return true }, callReplica)
				assert.True(t, isDone)
			})
		}
		steps.Wait()
		// Without the limiter, each step makes about 90 calls.
		require.Less(t, callCount.Load(), int64(12*stepCount))
		// Two turns find a running replica, and each step needs two calls, at one each second.
		require.LessOrEqual(t, time.Since(recoveredAt), 4*time.Second)
	})
}

// finishFirstRound returns a step that has called each replica at now.
func finishFirstRound(t *testing.T, limiter *stepLimiter, now time.Time) *stepSchedule {
	step := &stepSchedule{start: now, sentAt: now}
	for _, expected := range deciderAddresses {
		address, _ := limiter.admitCall(step, deciderAddresses, now, stepHedgeDelay)
		require.Equal(t, expected, address)
	}
	return step
}

func TestTurnsOfDifferentStepsReachEachReplica(t *testing.T) {
	var limiter stepLimiter
	now := time.Unix(1, 0)
	for _, expected := range deciderAddresses {
		step := finishFirstRound(t, &limiter, now)
		now = now.Add(stepHedgeDelay)
		address, _ := limiter.admitCall(step, deciderAddresses, now, stepHedgeDelay)
		require.Equal(t, expected, address)
	}
}

func TestStepWithoutATurnIsSentAfterItsBackoffOrAnAnswer(t *testing.T) {
	var limiter stepLimiter
	start := time.Unix(1, 0)
	competitor, step := finishFirstRound(t, &limiter, start), finishFirstRound(t, &limiter, start)
	listCallTimes := func(from, to time.Duration) (callTimes []time.Duration) {
		for elapsed := from; elapsed < to; elapsed += maxStepTurnInterval {
			limiter.admitCall(competitor, deciderAddresses, start.Add(elapsed), maxStepTurnInterval)
			if _, isAdmitted := limiter.admitCall(step, deciderAddresses, start.Add(elapsed), maxStepTurnInterval); isAdmitted {
				callTimes = append(callTimes, elapsed)
			}
		}
		return callTimes
	}
	require.Equal(t, []time.Duration{minStepBackoff, time.Second, 2 * time.Second, 4 * time.Second}, listCallTimes(0, 5*time.Second))

	now := start.Add(5 * time.Second)
	limiter.recordAnswer(deciderAddresses, now)
	var addresses []string
	for range deciderAddresses {
		now = now.Add(time.Millisecond)
		limiter.getDestination(deciderAddresses).nextTurnAt = now.Add(time.Second)
		address, _ := limiter.admitCall(step, deciderAddresses, now, stepHedgeDelay)
		addresses = append(addresses, address)
	}
	require.ElementsMatch(t, deciderAddresses, addresses)
}
