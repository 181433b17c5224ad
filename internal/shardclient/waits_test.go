package shardclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func newWait(command string) Request {
	request := newRequest(command)
	request.Mode, request.Wait, request.IsWrite = wire.ModeWait, &Wait{Start: time.Now()}, true
	return request
}

func TestCancelledWaitWithoutATimeoutEndsOnASilentShard(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() { f.shard.leader.intercept = func(*fakeStream, wire.Request) bool { return true } })
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		kinds := make(chan outcome.Kind, 1)
		go func() {
			result, _ := f.client.Execute(ctx, newWait("INCR a"))
			kinds <- result.Err.Kind
		}()
		time.Sleep(time.Second + 2*DefaultTimeout)
		synctest.Wait()
		require.Len(f, kinds, 1)
		require.Equal(f, outcome.Unknown, <-kinds)
	})
}

func TestCancelledWaitEndsByItsDeadlineAndTheRequestTimeout(t *testing.T) {
	const cancelDelay = time.Second
	for _, test := range []struct{ requestTimeout, waitTimeout, expectedDuration time.Duration }{
		{DefaultTimeout, 1500 * time.Millisecond, 1500 * time.Millisecond},
		{5 * time.Second, time.Minute, cancelDelay + 5*time.Second},
	} {
		runFixture(t, Config{RequestTimeout: test.requestTimeout}, func(f *fixture) {
			f.applyChange(func() { f.shard.leader.intercept = func(*fakeStream, wire.Request) bool { return true } })
			ctx, cancel := context.WithTimeout(f.Context(), cancelDelay)
			defer cancel()
			request, start := newWait("INCR a"), time.Now()
			request.Deadline = start.Add(test.waitTimeout)
			result, _ := f.client.Execute(ctx, request)
			require.Equal(f, outcome.Unknown, result.Err.Kind)
			require.InDelta(f, test.expectedDuration, time.Since(start), float64(waitCheckInterval+tickInterval))
		})
	}
}

func TestOnlyTheLargeResultOfAWaitIsReleased(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		var requests []wire.Request
		f.applyChange(func() {
			f.shard.leader.intercept = func(_ *fakeStream, request wire.Request) bool {
				requests = append(requests, request)
				return false
			}
		})
		for _, command := range []string{"REPEAT 100", "REPEAT 10000"} {
			require.Zero(f, (<-f.startRequest(newWait(command))).Err)
		}
		time.Sleep(time.Second)
		f.applyChange(func() {
			require.Len(f, requests, 3)
			wait, release := requests[1], requests[2]
			require.Equal(f, wire.ModeFence, release.Mode)
			require.Equal(f, wait.ID.Lane, release.ID.Lane)
			require.Greater(f, release.ID.LowestUnresolved, wait.ID.Sequence)
		})
	})
}
