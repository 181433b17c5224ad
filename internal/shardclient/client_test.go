package shardclient

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const electionDuration = 700 * time.Millisecond

// fixture is a client of a fakeCluster on virtual time. Its shard owns slot 0.
type fixture struct {
	*testing.T
	*fakeCluster
	client *Client
	shard  *fakeShard
}

func runFixture(t *testing.T, config Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		f := &fixture{T: t, fakeCluster: cluster, client: cluster.startClient(t, config), shard: cluster.shards[0]}
		require.NoError(t, f.client.RefreshMap(t.Context()))
		test(f)
	})
}

func newRequest(commands ...string) Request {
	request := Request{CommandCount: len(commands), ConnectionID: 1}
	for _, command := range commands {
		request.Payload = wire.AppendCommand(request.Payload, strings.Fields(command)...)
		request.IsWrite = request.IsWrite || strings.HasPrefix(command, "INCR")
	}
	request.AllowsFollower = !request.IsWrite
	return request
}

type timedResult struct {
	Result
	duration time.Duration
}

// startRequest returns once the request has gone as far as it can without time passing.
func (f *fixture) startRequest(request Request) <-chan timedResult {
	results, start := make(chan timedResult, 1), time.Now()
	go func() {
		result, _ := f.client.Execute(context.Background(), request)
		results <- timedResult{result, time.Since(start)}
	}()
	synctest.Wait()
	return results
}

func (f *fixture) requirePayload(expected string, maxDuration time.Duration, results <-chan timedResult) {
	f.Helper()
	result := <-results
	require.Zero(f, result.Err)
	require.Equal(f, expected, string(result.Payload))
	require.LessOrEqual(f, result.duration, maxDuration)
}

func (f *fixture) requireError(expected outcome.Kind, results <-chan timedResult) {
	f.Helper()
	result := <-results
	require.Equal(f, expected, result.Err.Kind)
	require.LessOrEqual(f, result.duration, DefaultTimeout+tickInterval)
}

// dropReplies makes the leader leave each attempt unanswered, and serve only fences.
func (f *fixture) dropReplies(isExecuted bool) {
	f.applyChange(func() {
		f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
			if request.Mode != wire.ModeFence && isExecuted {
				stream.executeRequest(request)
			}
			return request.Mode != wire.ModeFence
		}
	})
}

func TestRedirectLeadsToAShardThatTheMapLacks(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.moveSlot(0, f.addShard()) })
		f.requirePayload(":2\r\n:2\r\n", 0, f.startRequest(newRequest("INCR a", "GET a")))
		f.requirePayload(":3\r\n", 0, f.startRequest(newRequest("INCR a")))
		require.EqualValues(f, 1, f.client.GetStats().RedirectCount)
		require.Zero(f, f.client.GetStats().FenceCount)
	})
}

func TestWriteWhoseReplyIsLostAppliesOnce(t *testing.T) {
	faults := map[string]func(*fixture){
		"paused leader": func(f *fixture) { f.shard.leader.pauseNode() },
		"killed leader": func(f *fixture) { f.shard.leader.killNode() },
		"slot has moved": func(f *fixture) {
			f.shard.leader.killNode()
			f.moveSlot(0, f.shards[1])
		},
	}
	for name, injectFault := range faults {
		for _, isExecuted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runFixture(t, Config{}, func(f *fixture) {
					f.dropReplies(isExecuted)
					result := f.startRequest(newRequest("INCR a"))
					f.applyChange(func() { injectFault(f) })
					go f.client.RefreshMap(f.Context()) //nolint:errcheck // The write must succeed with either map.
					time.Sleep(electionDuration)
					f.applyChange(func() { f.shard.electLeader(1) })
					f.requirePayload(":1\r\n", electionDuration, result)
					require.Equal(f, 1, f.getCounter("a"))
				})
			})
		}
	}
}

func TestFirstRequestToAShardLeavesItsPausedLeader(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(f.shard.leader.pauseNode)
		result := f.startRequest(newRequest("INCR a"))
		time.Sleep(electionDuration)
		f.applyChange(func() { f.shard.electLeader(2) })
		f.requirePayload(":1\r\n", electionDuration, result)
	})
}

// A node's kernel drops a connection without a packet after wire.AcknowledgementTimeout.
func TestHalfOpenStreamsAreReplaced(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR a"))
		f.applyChange(func() { f.shard.leader.streams[0].isMuted = true })
		result := f.startRequest(newRequest("INCR a"))
		time.Sleep(time.Second)
		f.applyChange(func() { f.shard.leader.streams[0].isHalfOpen = true })
		f.requirePayload(":2\r\n", time.Second+pingInterval+tickInterval+4*minRedialInterval, result)

		time.Sleep(wire.AcknowledgementTimeout)
		f.applyChange(func() {
			f.shard.leader.pauseNode()
			f.shard.nodes[1].streams[0].isHalfOpen, f.shard.nodes[2].streams[0].isHalfOpen = true, true
		})
		result = f.startRequest(newRequest("INCR a"))
		time.Sleep(electionDuration)
		f.applyChange(func() { f.shard.electLeader(1) })
		f.requirePayload(":3\r\n", electionDuration, result)
	})
}

func TestNewLeaderIsDialedDespiteItsBackoff(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(f.shard.nodes[1].killNode)
		for range 600 {
			<-f.startRequest(newRequest("GET a"))
			time.Sleep(100 * time.Millisecond)
		}
		f.applyChange(func() {
			assert.Less(f, f.shard.nodes[1].dialCount, 40)
			f.shard.nodes[1].isDown = false
			f.shard.electLeader(1)
		})
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
	})
}

func TestPipelineContinuesAfterItsStoredPrefix(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				request.CommandCount, stream.node.intercept = 2, nil
				stream.executeRequest(request)
				stream.node.closeStreams()
				return true
			}
		})
		result := <-f.startRequest(newRequest("GET a", "INCR a", "STRLEN 0123456789", "INCR a"))
		require.Equal(f, Result{Count: 4, Payload: []byte(":0\r\n:1\r\n:10\r\n:2\r\n"), Lengths: []int{4, 4, 5}}, result.Result)
	})
}

func TestRefusedFenceSaysNothingAboutTheAttempt(t *testing.T) {
	for _, refusal := range []wire.Reply{{Status: wire.StatusNotLeader}, {Status: wire.StatusMoved}, {Status: wire.StatusError, Err: errOverloaded}} {
		runFixture(t, Config{}, func(f *fixture) {
			f.dropReplies(true)
			result := f.startRequest(newRequest("INCR a"))
			f.applyChange(func() {
				f.shard.nodes[1].intercept = func(stream *fakeStream, request wire.Request) bool {
					stream.node.intercept = nil
					stream.sendReply(request, refusal)
					return true
				}
				f.shard.electLeader(1)
			})
			f.requirePayload(":1\r\n", tickInterval, result)
			require.Equal(f, 1, f.getCounter("a"))
		})
	}
}

func TestDeadlineReportsWhatTheFenceFinds(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.dropReplies(false)
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { assert.True(f, f.shard.isFenced[1]) })
		f.dropReplies(true)
		f.requirePayload(":1\r\n", DefaultTimeout, f.startRequest(newRequest("INCR a")))
	})
}

func TestWriteSubmittedJustBeforeItsDeadlineGetsTimeForItsFence(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR other"))
		f.dropReplies(false)
		f.applyChange(f.shard.leader.pauseNode)
		request := newRequest("INCR a")
		request.Deadline = time.Now().Add(4 * time.Millisecond)
		result := f.startRequest(request)
		time.Sleep(maxFenceMargin / 2)
		f.applyChange(f.shard.leader.resumeNode)
		f.requireError(outcome.NotExecuted, result)
	})
}

func TestAbandonedWriteHoldsOnlyItsConnectionAndSlot(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR other"))
		f.applyChange(f.shard.leader.pauseNode)
		f.requireError(outcome.Unknown, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.moveSlot(0, f.shards[1]) })
		require.NoError(f, f.client.RefreshMap(f.Context()))

		otherConnection, otherSlot := newRequest("INCR b"), newRequest("INCR c")
		otherConnection.ConnectionID, otherSlot.Slot = 2, slot.Count-1
		f.requirePayload(":1\r\n", 0, f.startRequest(otherConnection))
		f.requirePayload(":1\r\n", 0, f.startRequest(otherSlot))
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR a")))

		held := f.startRequest(newRequest("INCR a"))
		f.applyChange(func() { f.shard.electLeader(1) })
		f.requirePayload(":1\r\n", tickInterval, held)
		f.applyChange(func() {
			f.moveSlot(0, f.shard)
			f.shard.electLeader(0)
			f.shard.leader.resumeNode()
		})
		synctest.Wait()
		require.Equal(f, 1, f.getCounter("a"))
	})
}

func TestAbandonedWriteKeepsItsSequenceUnresolved(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		var lastID wire.RequestID
		f.applyChange(func() {
			f.shard.leader.intercept = func(_ *fakeStream, request wire.Request) bool {
				lastID = request.ID
				return request.ID.Sequence == 1
			}
		})
		f.requireError(outcome.Unknown, f.startRequest(newRequest("INCR a")))
		request := newRequest("INCR b")
		request.Slot = 1
		f.requirePayload(":1\r\n", 0, f.startRequest(request))
		f.applyChange(func() { assert.Equal(f, wire.RequestID{Sequence: 2, LowestUnresolved: 1, SinceIndex: 1}, lastID) })
	})
}

func TestRemovedShardReleasesItsAbandonedWrites(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.dropReplies(true)
		result := f.startRequest(newRequest("INCR a"))
		f.applyChange(func() {
			for _, node := range f.shard.nodes {
				node.killNode()
			}
		})
		f.requireError(outcome.Unknown, result)
		f.applyChange(func() {
			f.moveSlot(0, f.shards[1])
			f.removed = append(f.removed, f.shard.id)
		})
		// The shard is down, so calls are refused until the client has the new map.
		start, result := time.Now(), f.startRequest(newRequest("INCR a"))
		for attempt := <-result; attempt.Err.Kind != 0; attempt = <-f.startRequest(newRequest("INCR a")) {
			require.Equal(f, outcome.NotExecuted, attempt.Err.Kind)
			require.Less(f, time.Since(start), 3*maxMapBackoff/2+2*tickInterval)
			time.Sleep(tickInterval)
		}
		require.Equal(f, 2, f.getCounter("a"))
	})
}

func TestEvictionIsUnknownOnlyForAnAttemptInDoubt(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR a"))
		f.applyChange(func() { f.shard.index, f.shard.horizon = 10, 10 })
		f.requirePayload(":2\r\n", tickInterval, f.startRequest(newRequest("INCR a")))
		f.dropReplies(true)
		result := f.startRequest(newRequest("INCR a"))
		f.applyChange(func() {
			f.shard.horizon = f.shard.index
			f.shard.electLeader(1)
		})
		f.requireError(outcome.Unknown, result)
		require.Equal(f, 3, f.getCounter("a"))
	})
}

func (f *fixture) takeRequestCounts() (counts []int) {
	f.applyChange(func() {
		for _, node := range f.shard.nodes {
			counts, node.requestCount = append(counts, node.requestCount), 0
		}
	})
	return counts
}

func TestRedirectsWithoutNewsBackOff(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() { f.shard.leader.intercept = answerWith(wire.Reply{Status: wire.StatusNotLeader}) })
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR a")))
		require.Less(f, f.takeRequestCounts()[0], 20)
	})
}

func answerWith(reply wire.Reply) func(*fakeStream, wire.Request) bool {
	return func(stream *fakeStream, request wire.Request) bool {
		stream.sendReply(request, reply)
		return true
	}
}

func TestRunningCommandOutlastsItsDeadline(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				go func() {
					for range 20 {
						time.Sleep(wire.RunningInterval)
						f.applyChange(func() { stream.sendReply(request, wire.Reply{Status: wire.StatusRunning}) })
					}
					f.applyChange(func() { stream.sendReply(request, stream.executeRequest(request)) })
				}()
				return true
			}
		})
		f.requirePayload(":1\r\n", 20*wire.RunningInterval, f.startRequest(newRequest("INCR a")))
		require.Zero(f, f.client.GetStats().FenceCount)
	})
}

func TestLocalReadsPreferTheZoneAndLeaveAFailedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*fakeNode)
		maxDuration time.Duration
	}{
		"paused":     {(*fakeNode).pauseNode, pingDelay + pingTimeout + 2*tickInterval},
		"killed":     {(*fakeNode).killNode, tickInterval},
		"refusing":   {func(n *fakeNode) { n.intercept = answerWith(wire.Reply{Status: wire.StatusNotLeader}) }, 0},
		"rebuilding": {func(n *fakeNode) { n.intercept = answerWith(wire.Reply{Status: wire.StatusMoved}) }, 0},
		"stalled":    {func(n *fakeNode) { n.intercept = func(*fakeStream, wire.Request) bool { return true } }, followerReadTimeout + tickInterval},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{Zone: "b", PrefersLocalReads: true}, func(f *fixture) {
				<-f.startRequest(newRequest("INCR a"))
				readRepeatedly := func() []int {
					f.takeRequestCounts()
					for range 10 {
						f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("GET a")))
					}
					return f.takeRequestCounts()
				}
				require.Equal(f, []int{0, 10, 0}, readRepeatedly())
				local := f.shard.nodes[1]
				f.applyChange(func() { test.injectFault(local) })
				f.requirePayload(":1\r\n", test.maxDuration, f.startRequest(newRequest("GET a")))
				require.Zero(f, readRepeatedly()[1])

				f.applyChange(func() {
					local.isDown, local.intercept = false, nil
					local.resumeNode()
				})
				for range 2 {
					readRepeatedly()
					time.Sleep(2 * time.Second)
				}
				require.Equal(f, []int{0, 10, 0}, readRepeatedly())
			})
		})
	}
}

func TestReadsStayOnTheLeaderUntilItsDelayExceedsThatOfAFollower(t *testing.T) {
	runFixture(t, Config{Zone: "b"}, func(f *fixture) {
		// The first reads after a change learn of it.
		countReads := func(delays ...time.Duration) []int {
			f.applyChange(func() {
				for index, delay := range delays {
					f.shard.nodes[index].admission.QueueDelay = delay
				}
			})
			for index := range 40 {
				if index == 30 {
					f.takeRequestCounts()
				}
				<-f.startRequest(newRequest("INCR a"))
				require.Zero(f, (<-f.startRequest(newRequest("GET a"))).Err)
				time.Sleep(20 * time.Millisecond)
			}
			counts := f.takeRequestCounts()
			counts[0] -= 10
			return counts
		}
		const slow = 20 * time.Millisecond
		require.Equal(f, []int{10, 0, 0}, countReads(time.Millisecond, 0, 0), "with an idle leader")
		require.Equal(f, []int{0, 10, 0}, countReads(slow, 0, 0), "with a loaded leader")
		require.Equal(f, []int{0, 0, 10}, countReads(slow, 2*slow, 0), "with a starved local follower")
		require.Equal(f, []int{10, 0, 0}, countReads(slow, slow, slow), "with equal loads")
		f.applyChange(func() { f.shard.nodes[1].admission.HasBusyCores = true })
		require.Equal(f, []int{10, 0, 0}, countReads(slow, 0, slow), "with a follower on busy cores")
		require.Equal(f, []int{0, 10, 0}, countReads(time.Second, 0, time.Second), "with a follower on busy cores and a stalled leader")
		f.applyChange(func() { f.shard.nodes[1].admission.HasBusyCores = false })
		f.applyChange(func() {
			f.shard.nodes[1].isDegraded = true
			f.shard.electLeader(0)
		})
		require.Equal(f, []int{10, 0, 0}, countReads(slow, 0, slow), "with a degraded follower")
	})
}

func TestPausedShardDelaysNoOtherAndBoundsItsOutput(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR a"))
		f.applyChange(f.shard.leader.pauseNode)
		var results []<-chan timedResult
		key := strings.Repeat("k", 32<<10)
		for range 100 {
			results = append(results, f.startRequest(newRequest("INCR "+key)))
		}
		shard := f.client.routes.owners[0].Load()
		shard.mutex.Lock()
		assert.Less(f, len(shard.leader.stream.output), maxOutputBytes+wire.MaxChunkBytes)
		shard.mutex.Unlock()
		other := newRequest("INCR b")
		other.Slot = slot.Count - 1
		f.requirePayload(":1\r\n", 0, f.startRequest(other))

		f.applyChange(f.shard.leader.resumeNode)
		for _, result := range results {
			require.Zero(f, (<-result).duration)
		}
		require.Equal(f, 100, f.getCounter(key))
	})
}

func TestWaitFollowsTheLeaderUntilItIsCancelled(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			for _, node := range f.shard.nodes {
				node.intercept = func(*fakeStream, wire.Request) bool { return true }
			}
		})
		results := make(chan Result, 1)
		call := &Call{Request: Request{Mode: wire.ModeWait, Wait: &Wait{}}, Handler: HandlerFunc(func(call *Call) { results <- call.Result })}
		f.client.Submit(call)
		time.Sleep(time.Minute)
		f.applyChange(func() { f.shard.electLeader(2) })
		synctest.Wait()
		require.Equal(f, []int{1, 0, 1}, f.takeRequestCounts())
		f.client.Cancel(call)
		require.Equal(f, Result{IsBlocked: true}, <-results)
	})
}

func TestNodeOfAnotherClusterGetsNoRequest(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() { f.shard.leader.clusterID = "other" })
		require.ErrorContains(f, (<-f.startRequest(newRequest("INCR a"))).Err, "a:0: the node belongs to cluster other, expected")
		require.Zero(f, f.getCounter("a"))
	})
}

func TestCloseAnswersEveryCall(t *testing.T) {
	runFixture(t, Config{Zone: "a"}, func(f *fixture) {
		f.dropReplies(true)
		write, read, wait := f.startRequest(newRequest("INCR a")), f.startRequest(newRequest("GET a")), f.startRequest(Request{Mode: wire.ModeWait, Wait: &Wait{}})
		f.client.Close()
		f.requireError(outcome.Unknown, write)
		f.requireError(outcome.NotExecuted, read)
		f.requireError(outcome.NotExecuted, wait)
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR a")))
	})
}

func TestConcurrentWritesApplyOnceUnderRepeatedFaults(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const writeCount = 300
		var writers sync.WaitGroup
		for index, key := range strings.Split("abcdefgh", "") {
			writers.Go(func() {
				for range writeCount {
					request := newRequest("GET "+key, "INCR "+key)
					request.Slot, request.ConnectionID = slot.ID(index%2), uint64(index+1)
					_, err := f.client.Execute(f.Context(), request)
					assert.NoError(f, err)
					time.Sleep(10 * time.Millisecond)
				}
				assert.Equal(f, writeCount, f.getCounter(key))
			})
		}
		for round := range 30 {
			shard := f.shards[round%2]
			leader := shard.leader
			f.applyChange([]func(){leader.pauseNode, leader.closeStreams, func() { f.moveSlot(slot.ID(round/6%2), shard) }}[round%3])
			time.Sleep(100 * time.Millisecond)
			f.applyChange(func() { shard.electLeader(int(shard.term) % 3) })
			time.Sleep(50 * time.Millisecond)
			f.applyChange(leader.resumeNode)
		}
		writers.Wait()
		require.NotZero(f, f.client.GetStats().FenceCount)
	})
}

func TestRemovedShardIsLeftDespiteAZoneWithAnOldMap(t *testing.T) {
	runFixture(t, Config{Zone: "c"}, func(f *fixture) {
		f.applyChange(func() {
			for _, shard := range f.shards {
				shard.nodes[2].hasOldMap = true
			}
			f.moveSlot(0, f.shards[1])
			f.removed = append(f.removed, f.shard.id)
			f.shard.nodes[0].killNode()
			f.shard.nodes[1].killNode()
		})
		time.Sleep(2 * maxMapBackoff)
		f.requirePayload(":1\r\n", 500*time.Millisecond, f.startRequest(newRequest("INCR a")))
	})
}

func TestIdenticalReadsShareOnlyAnUnsentRequest(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		leader := f.shard.leader
		f.applyChange(func() { f.shard.nodes[1].isDown, f.shard.nodes[2].isDown = true, true })
		<-f.startRequest(newRequest("INCR a"))
		for _, test := range []struct {
			command       string
			expectedCount int
		}{{"GET a", 3}, {"REPEAT 100000", 10}} {
			request := newRequest(test.command)
			request.IsDeterministic = true
			expected := <-f.startRequest(request)
			f.applyChange(func() { leader.requestCount = 0 })
			f.applyChange(leader.pauseNode)
			// The node reads the first request, and the write of the second blocks.
			var results []<-chan timedResult
			for range 10 {
				results = append(results, f.startRequest(request))
			}
			f.applyChange(leader.resumeNode)
			for _, result := range results {
				f.requirePayload(string(expected.Payload), 0, result)
			}
			f.applyChange(func() { require.Equal(f, test.expectedCount, leader.requestCount, test.command) })
		}
	})
}

func TestShardServesAgainAfterAMapHasListedItAsRemoved(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.removed, f.version = append(f.removed, f.shard.id), f.version+1 })
		require.NoError(f, f.client.RefreshMap(f.Context()))
		time.Sleep(2 * tickInterval)
		f.requireError(outcome.NotExecuted, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.removed, f.version = nil, f.version+1 })
		require.NoError(f, f.client.RefreshMap(f.Context()))
		f.requirePayload(":2\r\n", DefaultTimeout, f.startRequest(newRequest("INCR a")))
	})
}

func TestCallsWithoutADeadlineHaveTheConfiguredTimeout(t *testing.T) {
	const timeout = 500 * time.Millisecond
	runFixture(t, Config{RequestTimeout: timeout}, func(f *fixture) {
		f.applyChange(func() {
			for _, node := range f.nodes {
				node.pauseNode()
			}
		})
		require.InDelta(f, timeout, (<-f.startRequest(Request{Mode: wire.ModePing})).duration, float64(tickInterval))
		start := time.Now()
		require.Error(f, f.client.RefreshMap(f.Context()))
		require.InDelta(f, timeout, time.Since(start), float64(tickInterval))
	})
}
