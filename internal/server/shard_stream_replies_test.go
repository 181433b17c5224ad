package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	queuedReplyCount = 60
	// slowChunkDuration makes queuedReplyCount replies take 3 s.
	slowChunkDuration = 10 * time.Millisecond
)

// openStreamWithLargeValues stores 300 KB under each key from {b}0 on.
func openStreamWithLargeValues(t *testing.T) (*testStream, *testClient) {
	if !simulator.IsActive() {
		t.Skip("the rate of the link is exact only in virtual time")
	}
	leader := startTestShard(t, Config{}).findLeader()
	client := dialTestClient(t, leader.address)
	for index := range queuedReplyCount {
		client.requireExchange(fmt.Sprintf("SET {b}%d %s", index, strings.Repeat("v", 300_000)), "+OK")
	}
	return openTestStream(t, leader), client
}

// measureReplyEnds reads one chunk for each chunkDuration, and returns when the reply to each call so far has ended.
func (s *testStream) measureReplyEnds(chunkDuration time.Duration) map[uint64]time.Duration {
	ends := map[uint64]time.Duration{}
	for start := time.Now(); len(ends) < int(s.lastCallID); {
		var data wire.Data
		frame := s.receiveFrame()
		if frame.Type == wire.FrameData {
			require.NoError(s.t, data.Decode(frame.Body))
			require.False(s.t, data.IsAborted)
			s.sendFrame(&wire.Credit{CallID: data.CallID, ByteCount: len(data.Chunk)})
		}
		time.Sleep(chunkDuration * time.Duration(len(frame.Body)) / wire.MaxChunkBytes)
		for callID, reply := range s.replies {
			if _, hasEnded := ends[callID]; !hasEnded && (!reply.HasMore || data.IsLast && data.CallID == callID) {
				ends[callID] = time.Since(start)
			}
		}
	}
	return ends
}

func (s *testStream) sendWriteWithTimeout(mode wire.Mode, commands ...string) (callID uint64) {
	request := newWrite(s.lastCallID + 1)
	request.Mode, request.Timeout = mode, 1350*time.Millisecond
	return s.sendRequest(request, commands...)
}

func TestWriteWhoseReplyWouldQueueBeyondItsTimeoutIsNotExecuted(t *testing.T) {
	for name, chunkDuration := range map[string]time.Duration{"slow link": slowChunkDuration, "fast link": 0} {
		t.Run(name, func(t *testing.T) {
			stream, client := openStreamWithLargeValues(t)
			for index := range queuedReplyCount {
				stream.sendWriteWithTimeout(wire.ModeTransaction, fmt.Sprint("GETDEL {b}", index))
			}
			small := stream.sendWriteWithTimeout(wire.ModePipeline, "INCR {b}small")
			ends, refusedCount := stream.measureReplyEnds(chunkDuration), 0
			for index := range queuedReplyCount {
				callID, remainingCount := uint64(index+1), 0
				require.Less(t, ends[callID], 1500*time.Millisecond)
				if reply := stream.replies[callID]; reply.Status != wire.StatusOK {
					require.Equal(t, outcome.NewRefusal(outcome.Overloaded), reply.Err)
					refusedCount, remainingCount = refusedCount+1, 1
				}
				client.requireExchange(fmt.Sprint("EXISTS {b}", index), fmt.Sprint(":", remainingCount))
			}
			require.Equal(t, chunkDuration > 0, refusedCount > 0)
			require.Less(t, refusedCount, queuedReplyCount*3/4)
			stream.requireReply(small, wire.StatusOK, ":1")
		})
	}
}

func TestRepliesOfOneFrameFillTheReplyWindowToo(t *testing.T) {
	const writeCount = 300
	stream, client := openStreamWithLargeValues(t)
	for range writeCount {
		stream.sendWriteWithTimeout(wire.ModeTransaction, "INCR {b}k", "GETRANGE {b}0 1 60000")
	}
	executedCount := 0
	for callID, end := range stream.measureReplyEnds(slowChunkDuration) {
		require.Less(t, end, 1650*time.Millisecond)
		executedCount += stream.replies[callID].ResultCount
	}
	require.Greater(t, executedCount, writeCount/4)
	client.requireExchange("INCRBY {b}k 0", fmt.Sprint(":", executedCount))
}

func TestPipelineEndsBeforeACommandWhoseReplyWouldQueue(t *testing.T) {
	stream, client := openStreamWithLargeValues(t)
	for index := 1; index < queuedReplyCount; index++ {
		stream.sendWriteWithTimeout(wire.ModePipeline, fmt.Sprint("GETDEL {b}", index))
	}
	time.Sleep(100 * time.Millisecond)
	pipeline := stream.sendWriteWithTimeout(wire.ModePipeline, "INCR {b}first", "GETDEL {b}0", "INCR {b}last")
	stream.measureReplyEnds(slowChunkDuration)
	stream.requireReply(pipeline, wire.StatusOK, ":1")
	client.requireExchange("EXISTS {b}0", ":1", "EXISTS {b}last", ":0")
}

func TestQueuedRepliesOfReadsFollowEachOtherAndDelayNoWrite(t *testing.T) {
	for name, test := range map[string]struct {
		read  string
		count int
	}{"buffered": {"GET {b}1", queuedReplyCount}, "streamed": {"GET {b}streamed", queuedReplyCount / 3}} {
		t.Run(name, func(t *testing.T) {
			stream, client := openStreamWithLargeValues(t)
			client.requireExchange("SETRANGE {b}streamed 1999999 v", ":2000000")
			for range test.count {
				stream.sendRequest(wire.Request{}, test.read)
			}
			write := stream.sendWriteWithTimeout(wire.ModePipeline, "GETDEL {b}0")
			ends := stream.measureReplyEnds(slowChunkDuration)
			require.Less(t, ends[write], 500*time.Millisecond)
			sortedEnds := slices.Sorted(maps.Values(ends))
			require.Less(t, sortedEnds[test.count/3], sortedEnds[test.count]*2/3)
		})
	}
}

// slowStream needs a second for each part but its first.
type slowStream struct{ partCount int }

func (s *slowStream) WriteNext(w *resp.Writer) (done bool) {
	time.Sleep(time.Duration(s.partCount) * time.Second)
	w.WriteBulk(make([]byte, wire.MaxChunkBytes))
	s.partCount++
	return s.partCount == 2
}

func (*slowStream) Close() {}

func TestNodeReportsProgressWhileItComputesAPartOfAReply(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the test registers a command, so it needs a process of its own")
	}
	command.Register(&command.Command{Name: "slowstream", Arity: 2, Flags: command.ReadOnly, Keys: command.FirstKey, Handler: func(c *command.Context) error {
		c.Reply.WriteArrayHeader(2)
		c.Reply.WriteStream(new(slowStream))
		return nil
	}})
	stream := openTestStream(t, startTestShard(t, Config{}).findLeader())
	stream.receiveReply(stream.sendRequest(wire.Request{}, "SLOWSTREAM {b}k"))
	for data, previous := (wire.Data{}), time.Now(); !data.IsLast; {
		if frame := stream.receiveFrame(); frame.Type == wire.FrameData {
			require.NoError(t, data.Decode(frame.Body))
			require.Less(t, time.Since(previous), 2*wire.RunningInterval)
			previous = time.Now()
		}
	}
}

func TestResultOfAWriteIsStoredUnderMemoryPressure(t *testing.T) {
	const limitBytes = 64 << 20
	s, value := startTestShard(t, Config{ClientMemoryBytes: limitBytes}), strings.Repeat("v", 1000)
	node := s.findLeader()
	s.connect().requireExchange("RPUSH {b}list"+strings.Repeat(" "+value, 300), ":300")
	pressure := membudget.Reservation{Budget: &node.server.bufferBudget}
	pressure.Grow(limitBytes / 2)
	defer pressure.Release()
	stream := openTestStream(t, node)
	stream.receiveReply(stream.sendRequest(newWrite(1), "LPOP {b}list 300"))
	fence := stream.receiveReply(stream.sendFence(1))
	require.Zero(t, fence.Err)
	require.Equal(t, 1, fence.ResultCount)
}

func TestSlowStreamsShareTheReplyWindowOfTheirNode(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the rate of the link is exact only in virtual time")
	}
	const streamCount = 24
	leader := startTestShard(t, Config{}).findLeader()
	client := dialTestClient(t, leader.address)
	client.requireExchange("SETRANGE {b}large 3999999 v", ":4000000")
	var readers sync.WaitGroup
	var executedCount atomic.Int64
	for index := range streamCount {
		stream := upgradeTestClientWithID(dialTestClient(t, leader.address), wire.RouterID{byte(index + 1)})
		callID := stream.sendWriteWithTimeout(wire.ModeTransaction, "INCR {b}k", "GET {b}large")
		readers.Go(func() {
			stream.measureReplyEnds(2 * slowChunkDuration)
			executedCount.Add(int64(stream.replies[callID].ResultCount))
		})
	}
	readers.Wait()
	require.Less(t, executedCount.Load(), int64(streamCount/2))
	client.requireExchange("INCRBY {b}k 0", fmt.Sprint(":", executedCount.Load()))
}
