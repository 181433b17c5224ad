package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// denyRequests makes the leader answer StatusNotLeader to the requests that isDenied selects.
func (f *fixture) denyRequests(isDenied func(wire.Request) bool) {
	f.applyChange(func() {
		f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
			if !isDenied(request) {
				return false
			}
			stream.sendReply(request, wire.Reply{Status: wire.StatusNotLeader})
			return true
		}
	})
}

// startWrites starts count writes, on the connections from firstConnectionID.
func (f *fixture) startWrites(firstConnectionID uint64, count int) (results []<-chan timedResult) {
	for index := range uint64(count) {
		request := newRequest("INCR a")
		request.ConnectionID = firstConnectionID + index
		results = append(results, f.startRequest(request))
	}
	return results
}

func (f *fixture) countLeaderRequests(action func()) (requestCount int) {
	f.applyChange(func() { requestCount = -f.shard.leader.requestCount })
	action()
	f.applyChange(func() { requestCount += f.shard.leader.requestCount })
	return requestCount
}

func TestDenyingLeaderGetsOnlyProbesUntilItServes(t *testing.T) {
	const callCount, outageDuration = 1000, time.Second
	for name, hasSteppedDown := range map[string]bool{"stepped down": true, "still names itself": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{}, func(f *fixture) {
				f.applyChange(func() { f.shard.leader.intercept = func(*fakeStream, wire.Request) bool { return true } })
				for _, result := range f.startWrites(1, callCount) {
					f.requireError(outcome.Unknown, result)
				}
				f.denyRequests(func(wire.Request) bool { return true })
				f.applyChange(f.shard.leader.closeStreams)
				time.Sleep(time.Second)
				expectedCount := int(outageDuration/retry.ProbeInterval) + 1
				if hasSteppedDown {
					f.applyChange(func() {
						state := wire.ShardState{ClusterID: "cluster", HasShard: true, Route: f.shard.getRoute(), CommitIndex: f.shard.index}
						state.Leader = ""
						f.shard.leader.streams[0].output <- state.AppendFrame(nil)
					})
					time.Sleep(tickInterval)
				} else {
					expectedCount += callCount
				}
				var results []<-chan timedResult
				require.LessOrEqual(f, f.countLeaderRequests(func() {
					results = f.startWrites(callCount+1, callCount)
					time.Sleep(outageDuration)
				}), expectedCount)

				f.denyRequests(func(wire.Request) bool { return false })
				time.Sleep(retry.ProbeInterval + maxRetryInterval + 2*tickInterval)
				for index, result := range results {
					require.Len(f, result, 1)
					require.Zero(f, (<-result).Err)
					require.False(f, f.client.HasAbandonedWrite(uint64(index+1)))
				}
				require.Equal(f, callCount, f.getCounter("a"))
			})
		})
	}
}

func TestDenialsInOneSlotDelayNoOtherCall(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.denyRequests(func(request wire.Request) bool { return request.Slot == 0 })
		results := f.startWrites(1, 200)
		time.Sleep(time.Second)
		request := newRequest("INCR b")
		request.Slot = 1
		f.requirePayload(":1\r\n", 0, f.startRequest(request))
		for _, result := range results {
			f.requireError(outcome.NotExecuted, result)
		}
	})
}

func TestFenceWithACallerNeedsNoProbe(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.dropReplies(true)
		request := newRequest("INCR b")
		request.Slot = 1
		result := f.startRequest(request)
		isFirstFence := true
		f.denyRequests(func(request wire.Request) (isDenied bool) {
			if request.Mode != wire.ModeFence {
				return true
			}
			isDenied, isFirstFence = isFirstFence, false
			return isDenied
		})
		time.Sleep(time.Second)
		deniedResults := f.startWrites(2, 200)
		f.requirePayload(":1\r\n", DefaultTimeout, result)
		for _, result := range deniedResults {
			f.requireError(outcome.NotExecuted, result)
		}
	})
}
