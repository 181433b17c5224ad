package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// scriptedThrottle is exhausted for its next refusalCount checks.
type scriptedThrottle struct{ refusalCount, writeCount, byteCount atomic.Int64 }

func (t *scriptedThrottle) ChargeWrite(_ slot.ID, byteCount uint64) {
	t.writeCount.Add(1)
	t.byteCount.Add(int64(byteCount))
}

func (t *scriptedThrottle) GetExhaustionEnd(slot.ID) time.Time {
	if t.refusalCount.Add(-1) >= 0 {
		return time.Now().Add(time.Hour)
	}
	return time.Time{}
}

func startThrottledShard(t *testing.T, refusalCount int64) (*testShard, *scriptedThrottle) {
	s, throttle := startTestShard(t, Config{}), &scriptedThrottle{}
	throttle.refusalCount.Store(refusalCount)
	t.Cleanup(s.findLeader().shard.GetLeader().StartThrottle(slot.NewSet(slotOfB), throttle))
	return s, throttle
}

func TestThrottleRefusesOnlyWritesToItsSlots(t *testing.T) {
	s, throttle := startThrottledShard(t, 1000)
	s.connect().requireExchange("INCR {b}", "-CLUSTERDOWN: "+throttledText)
	client := s.connect().switchToRESP3()
	for range 10 {
		client.requireExchange("INCR {b}", "-"+throttledText)
		client.requireExchange("EXISTS {b}", ":0", "SET {c} 1", "+OK")
	}
	throttle.refusalCount.Store(0)
	waitUntil(t, "a retry executes", func() bool { return client.call("INCR {b}") == ":1" })
	require.EqualValues(t, 1, throttle.writeCount.Load())
}

func TestThrottleIsChargedTheBytesOfEffects(t *testing.T) {
	s, throttle := startThrottledShard(t, 0)
	client := s.connect()
	for _, valueBytes := range []int{3000, 100_000} {
		client.requireExchange("SET {b} 1", "+OK")
		require.EqualValues(t, 1, throttle.writeCount.Swap(0))
		require.Positive(t, throttle.byteCount.Swap(0))
		// Reads, writes without effects and other slots are not charged.
		client.requireExchange("GET {b}", "$1 1", "SETNX {b} 3", ":0", "DEL {b}absent", ":0", "SET {c} 1", "+OK")
		require.Zero(t, throttle.writeCount.Load())
		require.Zero(t, throttle.byteCount.Load())
		var output resp.Writer
		output.WriteCommand("SET", "{b}", strings.Repeat("v", valueBytes))
		client.sendRaw(string(output.Bytes()))
		client.requireReplies("+OK")
		require.EqualValues(t, 1, throttle.writeCount.Swap(0))
		require.Greater(t, throttle.byteCount.Swap(0), int64(valueBytes))
	}
}

func TestPipelineDoesNotOvertakeAThrottledWrite(t *testing.T) {
	s, _ := startThrottledShard(t, 1)
	client, refusal := s.connect(), "-"+throttledText
	client.send("SET {b} 1", "GET {b}", "SET {c} 1", "SET {b} 2", "MULTI", "SET {b} 3", "EXEC")
	client.requireReplies(refusal, refusal, "+OK", refusal, "+OK", "+QUEUED", refusal)
	client.requireExchange("EXISTS {b}", ":0")
}

func TestLatePartOfAPipelineDoesNotOvertakeAThrottledWrite(t *testing.T) {
	s, _ := startThrottledShard(t, 1)
	client, start := s.connect(), time.Now()
	waitUntil(t, "a retry executes", func() bool { return client.call("SET {b} 1") == "+OK" })
	require.GreaterOrEqual(t, time.Since(start), refusal.ThrottleWriteDelay)
}

func TestThrottledWatchedTransactionIsAborted(t *testing.T) {
	s, _ := startThrottledShard(t, 1)
	client := s.connect()
	client.requireExchange("WATCH {b}", "+OK", "MULTI", "+OK", "SET {b} 1", "+QUEUED", "EXEC", "*-1")
	client.requireExchange("EXISTS {b}", ":0")
}

func TestExpiryIsNotChargedToTheThrottle(t *testing.T) {
	s, throttle := startThrottledShard(t, 0)
	client := s.connect()
	client.requireExchange("SET {b} 1 PX 50", "+OK")
	waitUntil(t, "the sweeper deletes the key", func() bool { return strings.Contains(client.call("INFO stats"), "expired_keys:1") })
	require.EqualValues(t, 1, throttle.writeCount.Load())
}

func TestSubscriptionBehindARefusedWriteIsAccepted(t *testing.T) {
	s, _ := startThrottledShard(t, 1)
	s.connect().requireExchange("SET {b} 1", "-"+throttledText, "SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
}

func TestThrottleRefusesAPublicationThatIsStored(t *testing.T) {
	s, throttle := startThrottledShard(t, 0)
	client := s.connect().switchToRESP3()
	throttle.refusalCount.Store(1000)
	client.requireExchange("SPUBLISH {b} m", ":0")
	stream := openTestStream(t, s.findLeader())
	poll := wire.Poll{FilterNumber: 1, Version: 1, Topics: []wire.TopicCount{{Topic: wire.Topic{Name: "{b}"}, SubscriberCount: 1}}}
	request := wire.Request{Mode: wire.ModePoll, Slot: slotOfB, Payload: poll.AppendPayload(nil)}
	require.Equal(t, wire.StatusOK, stream.receiveReply(stream.sendRequest(request)).Status)
	client.requireExchange("SPUBLISH {b} m", "-"+throttledText)
	s.connect().switchToRESP3().requireExchange("MULTI", "+OK", "SPUBLISH {b} m", "+QUEUED",
		"EXEC", "-EXECABORT Transaction rolled back because command 1 (spublish) failed: "+throttledText)
	throttle.refusalCount.Store(0)
	waitUntil(t, "a retry executes", func() bool { return client.call("SPUBLISH {b} m") == ":1" })
}
