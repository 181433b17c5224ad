package shardclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestPayloadsAroundEachLimitArriveWhole(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		for _, limit := range []int{wire.MaxChunkBytes, wire.InitialReplyCredit - wire.MaxChunkBytes, wire.InitialReplyCredit, 5 << 20} {
			for byteCount := limit - 1; byteCount <= limit+1; byteCount++ {
				f.requirePayload(fmt.Sprintf(":%d\r\n", byteCount), 0, f.startRequest(newRequest("STRLEN "+strings.Repeat("v", byteCount))))
				result := <-f.startRequest(newRequest(fmt.Sprint("REPEAT ", byteCount)))
				if result.Stream != nil {
					rest, err := io.ReadAll(result.Stream)
					require.NoError(f, err)
					result.Payload = append(result.Payload, rest...)
				}
				require.True(f, bytes.Equal(repeatDigits(byteCount), result.Payload), "result of %d bytes", byteCount)
			}
		}
	})
}

func TestSmallRequestPassesAnUpload(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		<-f.startRequest(newRequest("INCR a"))
		var payloadSizes []int
		f.applyChange(func() {
			f.shard.leader.pauseNode()
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				// The second pause stops the upload after its credit was granted.
				if payloadSizes = append(payloadSizes, len(request.Payload)); len(payloadSizes) == 1 {
					stream.node.pauseNode()
				}
				return false
			}
		})
		large := f.startRequest(newRequest("INCR " + strings.Repeat("k", 4<<20)))
		first := f.startRequest(newRequest("INCR a"))
		f.applyChange(f.shard.leader.resumeNode)
		<-first
		synctest.Wait()
		second := f.startRequest(newRequest("INCR a"))
		f.applyChange(f.shard.leader.resumeNode)
		f.requirePayload(":3\r\n", 0, second)
		f.requirePayload(":1\r\n", 0, large)
		f.applyChange(func() { assert.IsNonDecreasing(f, payloadSizes) })
	})
}

func TestUnreadResultStreamDelaysNothingAndReportsItsLoss(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){"killed": (*fakeNode).killNode, "paused": (*fakeNode).pauseNode} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{Zone: "a"}, func(f *fixture) {
				<-f.startRequest(newRequest("INCR a"))
				result := <-f.startRequest(newRequest("REPEAT 8000000"))
				time.Sleep(2 * resultStreamTimeout)
				f.requirePayload(":2\r\n", 0, f.startRequest(newRequest("INCR a")))
				_, err := io.CopyN(io.Discard, result.Stream, 2*wire.InitialReplyCredit)
				require.NoError(f, err)

				synctest.Wait()
				f.applyChange(func() { injectFault(f.shard.leader) })
				bufferedBytes, err := io.Copy(io.Discard, result.Stream)
				require.ErrorIs(f, err, errResultInterrupted)
				require.LessOrEqual(f, bufferedBytes, int64(wire.InitialReplyCredit))
			})
		})
	}
}

func TestIncompleteReplyIsRetriedUnseen(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				stream.node.intercept = nil
				stream.executeRequest(request)
				stream.sendReply(request, wire.Reply{ResultCount: 1, Payload: []byte(":"), HasMore: true})
				stream.output <- (&wire.Data{CallID: request.CallID, IsAborted: true}).AppendFrame(nil)
				return true
			}
		})
		f.requirePayload(":1\r\n", tickInterval, f.startRequest(newRequest("INCR a")))
	})
}

// limitedHandler admits replies up to maxBytes.
type limitedHandler struct {
	HandlerFunc
	maxBytes int
}

func (h limitedHandler) AdmitReply(byteCount int) bool { return byteCount <= h.maxBytes }

func (limitedHandler) CanBufferReply(int) bool { return false }

func TestReplyLimiterEndsTheDownloadOfARead(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		for _, maxBytes := range []int{0, 3 * wire.MaxChunkBytes} {
			errs := make(chan outcome.Error, 1)
			handler := limitedHandler{func(call *Call) { errs <- call.Result.Err }, maxBytes}
			f.client.Submit(&Call{Request: newRequest("REPEAT 8000000"), Handler: handler})
			require.Equal(f, outcome.NewRefusal(outcome.Memory), <-errs)
		}
		f.requirePayload(":1\r\n", 0, f.startRequest(newRequest("INCR a")))
	})
}

func TestReplyOfSeveralFramesKeepsItsWatchToken(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = answerWith(wire.Reply{ResultCount: 1, Payload: repeatDigits(4 * wire.MaxChunkBytes), WatchToken: []byte("token")})
		})
		require.Equal(f, "token", string((<-f.startRequest(newRequest("INCR a"))).WatchToken))
	})
}

// sendSlowReply answers with digits: one chunk at each of the offsets. A fence gets StatusEvicted.
func sendSlowReply(f *fixture, start time.Duration, offsets ...time.Duration) {
	f.applyChange(func() {
		f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
			if request.Mode == wire.ModePing {
				return false
			}
			if request.Mode == wire.ModeFence {
				time.AfterFunc(50*time.Millisecond, func() {
					f.applyChange(func() { stream.sendReply(request, wire.Reply{Status: wire.StatusEvicted}) })
				})
				return true
			}
			time.AfterFunc(start, func() {
				stream.output <- (&wire.Reply{CallID: request.CallID, ResultCount: 1, HasMore: true}).AppendFrame(nil)
			})
			for index, offset := range offsets {
				data := wire.Data{CallID: request.CallID, Chunk: []byte{byte('0' + index%10)}, IsLast: index == len(offsets)-1}
				time.AfterFunc(start+offset, func() { stream.output <- data.AppendFrame(nil) })
			}
			return true
		}
	})
}

func TestWriteGetsAReplyThatArrivesBeyondItsDeadline(t *testing.T) {
	for name, start := range map[string]time.Duration{"before the fence": 0, "before the reply to the fence": DefaultTimeout - 120*time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, Config{}, func(f *fixture) {
				sendSlowReply(f, start, time.Second, 2*time.Second, 3*time.Second)
				result := <-f.startRequest(newRequest("INCR a"))
				require.Zero(f, result.Err)
				require.Equal(f, "012", string(result.Payload))
			})
		})
	}
}

func TestWriteWhoseReplyStallsIsFenced(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		sendSlowReply(f, 0)
		require.Equal(f, outcome.Unknown, (<-f.startRequest(newRequest("INCR a"))).Err.Kind)
	})
}

// bufferingLimiter has memory for any reply.
type bufferingLimiter struct{}

func (bufferingLimiter) AdmitReply(int) bool { return true }

func (bufferingLimiter) CanBufferReply(int) bool { return true }

// The failure of a node could not be hidden after a part of its reply had been forwarded.
func TestLateReplyOfAWriteIsReceivedWhole(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const callCount, chunkCount, chunkInterval = 4, 30, 20 * time.Millisecond
		var calls sync.WaitGroup
		for callIndex := range callCount {
			var offsets []time.Duration
			for index := range chunkCount {
				offsets = append(offsets, time.Duration((index+1)*callCount+callIndex)*chunkInterval)
			}
			sendSlowReply(f, 0, offsets...)
			calls.Go(func() {
				result, err := f.client.ExecuteWithLimiter(f.Context(), newRequest("INCR a"), bufferingLimiter{})
				assert.NoError(f, err)
				assert.Nil(f, result.Stream)
				assert.Equal(f, strings.Repeat("0123456789", chunkCount/10), string(result.Payload))
			})
			synctest.Wait()
		}
		calls.Wait()
	})
}

func TestCancelledWriteGetsTheReplyThatHasBegun(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.applyChange(func() {
			f.shard.leader.intercept = func(stream *fakeStream, request wire.Request) bool {
				stream.node.intercept = answerWith(wire.Reply{Status: wire.StatusFenced, Err: errRecordLost})
				stream.sendReply(request, wire.Reply{ResultCount: 1, Payload: []byte(":"), HasMore: true})
				time.AfterFunc(100*time.Millisecond, func() {
					stream.output <- (&wire.Data{CallID: request.CallID, Chunk: []byte("1\r\n"), IsLast: true}).AppendFrame(nil)
				})
				return true
			}
		})
		ctx, cancel := context.WithTimeout(f.Context(), 50*time.Millisecond)
		defer cancel()
		result, err := f.client.Execute(ctx, newRequest("INCR a"))
		require.NoError(f, err)
		require.Equal(f, ":1\r\n", string(result.Payload))
	})
}
