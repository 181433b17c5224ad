package shardclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// outcomeCounts counts the writes that began after a warm-up.
type outcomeCounts struct{ successCount, overloadCount, unknownCount, otherCount int }

// runWriters increments a counter on connectionCount connections for duration, each of which waits after an error.
func (f *fixture) runWriters(connectionCount int, warmUpDuration, duration time.Duration) (counts outcomeCounts) {
	var writers sync.WaitGroup
	start := time.Now()
	for index := range uint64(connectionCount) {
		writers.Go(func() {
			request := newRequest("INCR a")
			request.ConnectionID = index + 1
			for age := time.Duration(0); age < warmUpDuration+duration; age = time.Since(start) {
				result, _ := f.client.Execute(context.Background(), request)
				f.applyChange(func() {
					switch {
					case age < warmUpDuration:
					case result.Err.Kind == 0:
						counts.successCount++
					case result.Err.Kind == outcome.Unknown:
						counts.unknownCount++
					case result.Err.Cause == outcome.Overloaded:
						counts.overloadCount++
					default:
						counts.otherCount++
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	writers.Wait()
	return counts
}

// The delay is that of a starved node before it reads a frame.
func TestCongestedStreamRefusesTheExcessAndRecovers(t *testing.T) {
	const frameDuration, measuredDuration = 10 * time.Millisecond, 10 * time.Second
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.shard.leader.frameDuration = frameDuration })
		counts := f.runWriters(300, 12*time.Second, measuredDuration)
		f.Logf("%+v, %+v", counts, f.client.GetStats())
		require.Zero(f, counts.unknownCount)
		require.Greater(f, counts.overloadCount, 10*counts.otherCount)
		require.Greater(f, counts.successCount, int(measuredDuration/frameDuration)*3/4)
		require.LessOrEqual(f, f.client.GetStats().FenceCount, int64(300))

		f.applyChange(func() { f.shard.leader.frameDuration = 0 })
		counts = f.runWriters(300, 0, time.Second)
		require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
	})
}

func TestStarvedRouterDoesNotLimitItsStream(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		synctest.Wait() // An open probe would clear probeStart.
		f.client.schedulerDelay.mutex.Lock()
		f.client.schedulerDelay.probeStart = time.Now() // Virtual time cannot delay a runnable goroutine.
		f.client.schedulerDelay.mutex.Unlock()
		f.applyChange(func() { f.shard.leader.frameDuration = 3 * time.Millisecond })
		counts := f.runWriters(420, 0, 5*time.Second)
		require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
	})
}

func TestDistantStreamRecoversFromAStall(t *testing.T) {
	for name, test := range map[string]struct{ initialDelay, commitDuration time.Duration }{
		"distant from the start, with late replies": {160 * time.Millisecond, 500 * time.Millisecond},
		"distant after its first reply":             {0, 170 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{}, func(f *fixture) {
				leader := f.shard.leader
				f.applyChange(func() { leader.replyDelay = test.initialDelay })
				f.runWriters(1, 0, time.Millisecond)
				f.applyChange(func() {
					leader.replyDelay, leader.frameDuration = 160*time.Millisecond, 40*time.Millisecond
					leader.intercept = func(stream *fakeStream, request wire.Request) bool {
						reply := stream.executeRequest(request)
						time.AfterFunc(test.commitDuration, func() { f.applyChange(func() { stream.sendReply(request, reply) }) })
						return true
					}
				})
				require.Positive(f, f.runWriters(40, 0, 3*time.Second).overloadCount)
				f.applyChange(func() { leader.frameDuration = 0 })
				counts := f.runWriters(40, 15*time.Second, 5*time.Second)
				require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
			})
		})
	}
}

func TestReadMovesToACongestedReplicaUnlessItsOwnIsStarved(t *testing.T) {
	const replyDelay = followerReadTimeout + 100*time.Millisecond
	for name, test := range map[string]struct {
		injectFault func(*fakeNode)
		maxDuration time.Duration
		isMoved     bool
	}{
		"starved": {func(n *fakeNode) { n.replyDelay = replyDelay }, replyDelay, false},
		"paused":  {(*fakeNode).pauseNode, pingDelay + listenerTimeout + 2*tickInterval, true},
		"stalled": {func(n *fakeNode) { n.intercept = func(*fakeStream, wire.Request) bool { return true } }, replyDelay, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{Zone: "b"}, func(f *fixture) {
				f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
				synctest.Wait()
				request, local := newRequest("GET a"), f.shard.nodes[1]
				shard := f.client.findShard(&request)
				shard.mutex.Lock()
				for _, r := range shard.replicas {
					r.stream.congestion.window.Update(time.Now(), f.client.getTargetLatency(), true)
				}
				shard.mutex.Unlock()
				f.applyChange(func() { test.injectFault(local) })
				f.takeRequestCounts()
				f.requirePayload(":1\r\n", test.maxDuration, f.startRequest(request))
				counts := f.takeRequestCounts()
				require.Equal(f, test.isMoved, counts[0]+counts[2] > 0)
				f.applyChange(local.resumeNode)
				time.Sleep(replyDelay)
			})
		})
	}
}

func TestPingThatSpansAPauseRefusesNoLaterWrite(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(f.shard.leader.pauseNode)
		f.runWriters(1, 0, 4*time.Second)
		f.applyChange(f.shard.leader.resumeNode)
		counts := f.runWriters(1, 0, time.Second)
		require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
	})
}

func TestSlowCommitsLimitNoStreamThatAnswersPings(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				reply := stream.executeRequest(request)
				time.AfterFunc(1200*time.Millisecond, func() { f.applyChange(func() { stream.sendReply(request, reply) }) })
				return true
			}
		})
		counts := f.runWriters(300, 0, 10*time.Second)
		require.Equal(f, outcomeCounts{successCount: 8 * 300}, counts)
	})
}

func TestWriteThatCannotFinishOnACongestedStreamIsNotSent(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.shard.leader.frameDuration = 700 * time.Millisecond })
		f.requirePayload(":2\r\n", DefaultTimeout, f.startRequest(newRequest("INCR a")))
		request := newRequest("INCR a")
		request.Deadline = time.Now().Add(600 * time.Millisecond)
		f.requireError(outcome.NotExecuted, f.startRequest(request))
		require.Zero(f, f.client.GetStats().FenceCount)
		f.applyChange(func() { f.shard.leader.frameDuration = 0 })
		time.Sleep(time.Second)
	})
}

func TestOutageDoesNotCountTowardsTheWaitForTheWindow(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		request := newRequest("INCR a")
		f.requirePayload(":1\r\n", 0, f.startRequest(request))
		f.applyChange(f.shard.leader.pauseNode)
		first := f.startRequest(request)
		time.Sleep(400 * time.Millisecond)
		request.ConnectionID++
		second, shard := f.startRequest(request), f.client.findShard(&request)
		replaceExclusionTimes := func(excludedAt time.Time) (previous []time.Time) {
			time.Sleep(2 * tickInterval)
			shard.mutex.Lock()
			defer shard.mutex.Unlock()
			for call := range shard.queuedCalls.iterateCalls {
				previous, call.excludedAt = append(previous, call.excludedAt), excludedAt
			}
			return previous
		}
		replaceExclusionTimes(time.Now())
		require.Equal(f, []time.Time{{}}, replaceExclusionTimes(time.Time{}))
		f.applyChange(f.shard.leader.resumeNode)
		require.Zero(f, (<-first).Err)
		require.Zero(f, (<-second).Err)
		time.Sleep(time.Second)
	})
}

func TestAbandonedWriteKeepsItsFence(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		var answerFence func()
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				if request.Mode == wire.ModeFence && answerFence == nil {
					answerFence = func() { stream.sendReply(request, stream.executeRequest(request)) }
				}
				return true
			}
		})
		f.requireError(outcome.Unknown, f.startRequest(newRequest("INCR a")))
		time.Sleep(time.Second)
		require.True(f, f.client.HasAbandonedWrite(1))
		f.applyChange(func() { answerFence() })
		time.Sleep(tickInterval)
		require.False(f, f.client.HasAbandonedWrite(1))
		require.EqualValues(f, 1, f.client.GetStats().FenceCount)
	})
}

func TestLeaderThatAnswersLateCausesOneRelay(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		// The handshake of a relay is as slow as the leader.
		f.applyChange(func() {
			f.shard.nodes[1].handshakeDuration, f.shard.nodes[2].handshakeDuration = time.Second, time.Second
		})
		initialDialCount := f.client.GetStats().DialCount
		for range 10 {
			f.applyChange(f.shard.leader.pauseNode)
			result := f.startRequest(newRequest("INCR a"))
			time.Sleep(time.Second)
			f.applyChange(f.shard.leader.resumeNode)
			require.Zero(f, (<-result).Err)
			time.Sleep(2 * tickInterval)
		}
		require.EqualValues(f, 1, f.client.GetStats().DialCount-initialDialCount)
		time.Sleep(time.Second)
	})
}

func TestBriefPauseBetweenTwoLinkFailuresDoesNotPreventTheSecondRelay(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		setLinkFailed := func(isFailed bool) {
			f.applyChange(func() {
				for _, stream := range f.shard.leader.streams {
					stream.isMuted = isFailed
				}
			})
		}
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.client.relayedAt.Store(new(time.Now()))
		f.applyChange(func() {
			f.shard.nodes[1].handshakeDuration, f.shard.nodes[2].handshakeDuration = 300*time.Millisecond, 300*time.Millisecond
		})
		initialDialCount := f.client.GetStats().DialCount
		for range 3 {
			f.applyChange(f.shard.leader.pauseNode)
			result := f.startRequest(newRequest("INCR a"))
			time.Sleep(300 * time.Millisecond)
			f.applyChange(f.shard.leader.resumeNode)
			require.Zero(f, (<-result).Err)
			time.Sleep(500 * time.Millisecond)
		}
		require.EqualValues(f, 1, f.client.GetStats().DialCount-initialDialCount, "relays during the pauses")

		setLinkFailed(true)
		result := f.startRequest(newRequest("INCR a"))
		time.Sleep(time.Second)
		require.EqualValues(f, 2, f.client.GetStats().DialCount-initialDialCount, "relays after the failure of the link")
		setLinkFailed(false)
		<-result
		time.Sleep(time.Second)
	})
}
