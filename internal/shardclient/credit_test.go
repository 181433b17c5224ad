package shardclient

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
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
func TestStreamWithoutCreditRefusesTheExcessAndRecovers(t *testing.T) {
	const frameDuration, measuredDuration = 10 * time.Millisecond, 10 * time.Second
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
		f.applyChange(func() { f.shard.leader.frameDuration, f.shard.leader.admission.RequestCredit = frameDuration, 5 })
		counts := f.runWriters(300, 12*time.Second, measuredDuration)
		f.Logf("%+v, %+v", counts, f.client.GetStats())
		require.Zero(f, counts.unknownCount)
		require.Greater(f, counts.overloadCount, 10*counts.otherCount)
		require.Greater(f, counts.successCount, int(measuredDuration/frameDuration)*3/4)
		require.LessOrEqual(f, f.client.GetStats().FenceCount, int64(300))

		f.applyChange(func() { f.shard.leader.frameDuration, f.shard.leader.admission = 0, wire.Admission{} })
		counts = f.runWriters(300, 0, time.Second)
		require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
	})
}

func TestLateRepliesAloneDoNotLimitAStream(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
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
					leader.replyDelay, leader.frameDuration, leader.admission.RequestCredit = 160*time.Millisecond, 40*time.Millisecond, 2
					leader.intercept = func(stream *fakeStream, request wire.Request) bool {
						reply := stream.executeRequest(request)
						time.AfterFunc(test.commitDuration, func() { f.applyChange(func() { stream.sendReply(request, reply) }) })
						return true
					}
				})
				require.Positive(f, f.runWriters(40, 0, 3*time.Second).overloadCount)
				f.applyChange(func() { leader.frameDuration, leader.admission = 0, wire.Admission{} })
				counts := f.runWriters(40, time.Second, 5*time.Second)
				require.Equal(f, outcomeCounts{successCount: counts.successCount}, counts)
			})
		})
	}
}

func TestSlowReadMovesOnlyToAReplicaWithCredit(t *testing.T) {
	const replyDelay = followerReadTimeout + 100*time.Millisecond
	for name, test := range map[string]struct {
		injectFault func(*fakeNode)
		maxDuration time.Duration
		isMoved     bool
	}{
		"starved": {func(n *fakeNode) { n.replyDelay = replyDelay }, replyDelay, false},
		"paused":  {(*fakeNode).pauseNode, pingDelay + listenerTimeout + 2*tickInterval, true},
		"stalled": {func(n *fakeNode) { n.intercept = func(*fakeStream, wire.Request) bool { return true } }, listenerTimeout + 3*tickInterval, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{Zone: "b", PrefersLocalReads: true}, func(f *fixture) {
				f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
				synctest.Wait()
				request, local := newRequest("GET a"), f.shard.nodes[1]
				shard := f.client.findShard(&request)
				occupyCredit := func(openCount int) {
					shard.mutex.Lock()
					defer shard.mutex.Unlock()
					for _, r := range shard.replicas {
						if r.Address != local.Address {
							r.stream.credit.admission.RequestCredit, r.stream.credit.requests.openAmount = 1, r.stream.credit.requests.openAmount+openCount
						}
					}
				}
				f.applyChange(func() { f.shard.nodes[0].admission.RequestCredit, f.shard.nodes[2].admission.RequestCredit = 1, 1 })
				occupyCredit(1)
				time.AfterFunc(listenerTimeout, func() { occupyCredit(-1) })
				f.applyChange(func() { test.injectFault(local) })
				f.takeRequestCounts()
				f.requirePayload(":1\r\n", test.maxDuration, f.startRequest(request))
				counts := f.takeRequestCounts()
				require.Equal(f, test.isMoved, counts[0]+counts[2] > 0)
				f.applyChange(local.resumeNode)
				time.Sleep(listenerTimeout)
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

// delayReplies makes the leader answer each request after duration, with admission.
func (f *fixture) delayReplies(duration time.Duration, admission wire.Admission) {
	f.applyChange(func() { f.shard.leader.admission = admission })
	<-f.startRequest(newRequest("INCR warm"))
	f.applyChange(func() {
		f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
			reply := stream.executeRequest(request)
			time.AfterFunc(duration, func() { f.applyChange(func() { stream.sendReply(request, reply) }) })
			return true
		}
	})
}

func TestWriteThatGetsCreditTooLateIsNotSent(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.delayReplies(500*time.Millisecond, wire.Admission{RequestCredit: 1})
		first, request := f.startRequest(newRequest("INCR a")), newRequest("INCR a")
		request.Deadline = time.Now().Add(600 * time.Millisecond)
		require.Equal(f, errOverloaded, (<-f.startRequest(request)).Err)
		f.requirePayload(":1\r\n", DefaultTimeout, first)
		require.Zero(f, f.client.GetStats().FenceCount)
	})
}

func TestCallWaitsForCreditAsLongAsItsClientDoes(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const callCount, replyDuration, maxWait = 50, 300 * time.Millisecond, 400 * time.Millisecond
		f.delayReplies(replyDuration, wire.Admission{RequestCredit: 1})
		var results []<-chan timedResult
		for range callCount {
			request := newRequest("INCR a")
			request.Deadline = time.Now().Add(time.Minute)
			results = append(results, f.startRequest(request))
		}
		request := newRequest("INCR a")
		request.MaxCreditWait = maxWait
		refused := <-f.startRequest(request)
		require.Equal(f, errOverloaded, refused.Err)
		require.InDelta(f, maxWait, refused.duration, float64(tickInterval))
		for _, result := range results {
			require.Zero(f, (<-result).Err)
		}
		require.Equal(f, callCount, f.getCounter("a"))
	})
}

func TestHotSlotOrTagDelaysNoOtherCall(t *testing.T) {
	const replyDuration = 10 * time.Millisecond
	for name, test := range map[string]struct {
		admission wire.Admission
		otherSlot slot.ID
	}{"slot": {wire.Admission{RequestCredit: 2}, 1}, "tag": {wire.Admission{TagCredit: 2}, 0}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{}, func(f *fixture) {
				f.delayReplies(replyDuration, test.admission)
				hot, other := newRequest("INCR hot"), newRequest("INCR other")
				hot.Tag, other.Tag, other.Slot = 1, 2, test.otherSlot
				<-f.startRequest(hot)
				f.takeRequestCounts()
				var results []<-chan timedResult
				for range 1000 {
					results = append(results, f.startRequest(hot))
				}
				require.Equal(f, []int{2, 0, 0}, f.takeRequestCounts(), "requests that have left the client")
				f.requirePayload(":1\r\n", 2*replyDuration, f.startRequest(other))
				refusedCount := 0
				for _, result := range results {
					if err := (<-result).Err; err.Kind != 0 {
						require.Equal(f, errOverloaded, err)
						refusedCount++
					}
				}
				require.Equal(f, 1001-refusedCount, f.getCounter("hot"))
				require.InDelta(f, 730, refusedCount, 10)
			})
		})
	}
}

// Oldest first, each call would be sent just before its caller leaves.
func TestCallersThatGiveUpEarlyKeepTheGoodputOfAnOverloadedShard(t *testing.T) {
	const replyDuration, callerTimeout, credit, capacity = 50 * time.Millisecond, 250 * time.Millisecond, 10, 200
	for _, offeredRate := range []int{capacity * 3 / 2, capacity * 5} {
		runFixture(t, Config{}, func(f *fixture) {
			f.delayReplies(replyDuration, wire.Admission{RequestCredit: credit})
			const seconds = 10
			var callers sync.WaitGroup
			var successCount atomic.Int64
			for index := range offeredRate * seconds {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(f.Context(), callerTimeout)
					defer cancel()
					request := newRequest("GET a")
					request.Slot, request.AllowsFollower = slot.ID(index%1000), false
					if _, err := f.client.Execute(ctx, request); err == nil {
						successCount.Add(1)
					}
				})
				time.Sleep(time.Second / time.Duration(offeredRate))
			}
			callers.Wait()
			require.Greater(f, successCount.Load(), int64(capacity*seconds*9/10), "at %d calls a second", offeredRate)
			require.Less(f, successCount.Load(), int64(capacity*seconds*115/100), "the credit bounds the goodput")
			time.Sleep(replyDuration)
		})
	}
}

func TestRefusalAsOverloadIsRepeatedWhileTheClientWaits(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		refusal := errOverloaded.WithDetailf("the node's own text")
		refuseRequests := func(count int) {
			f.applyChange(func() {
				f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
					count--
					return count >= 0 && answerWith(wire.Reply{Status: wire.StatusError, Err: refusal})(stream, request)
				}
			})
		}
		refuseRequests(2)
		f.requirePayload(":1\r\n", 200*time.Millisecond, f.startRequest(newRequest("INCR a")))
		refuseRequests(1000)
		for maxWait, maxAttemptCount := range map[time.Duration]int{0: 11, 400 * time.Millisecond: 4} {
			request := newRequest("INCR a")
			request.MaxCreditWait = maxWait
			f.takeRequestCounts()
			result := <-f.startRequest(request)
			require.Equal(f, refusal, result.Err)
			require.LessOrEqual(f, result.duration, cmp.Or(maxWait, DefaultTimeout)+tickInterval)
			require.LessOrEqual(f, f.takeRequestCounts()[0], maxAttemptCount)
		}
		require.Zero(f, f.client.GetStats().FenceCount)
	})
}

func TestOutageDoesNotCountTowardsTheWaitForCredit(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.delayReplies(20*time.Millisecond, wire.Admission{RequestCredit: 1})
		f.applyChange(f.shard.leader.pauseNode)
		request := newRequest("INCR a")
		request.MaxCreditWait = 400 * time.Millisecond
		first := f.startRequest(request)
		request.ConnectionID++
		second := f.startRequest(request)
		time.Sleep(600 * time.Millisecond)
		f.applyChange(f.shard.leader.resumeNode)
		require.Zero(f, (<-first).Err)
		require.Zero(f, (<-second).Err)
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
