package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// exhaustedThrottle makes every writer wait for an hour.
type exhaustedThrottle struct{ writeCount, byteCount atomic.Uint64 }

func (t *exhaustedThrottle) ChargeWrite(byteCount uint64) time.Time {
	t.writeCount.Add(1)
	t.byteCount.Add(byteCount)
	return time.Now().Add(time.Hour)
}

func TestThrottledConnectionIsAnsweredAndThenNotRead(t *testing.T) {
	s := startTestShard(t, Config{})
	leader, throttle := s.findLeader(), &exhaustedThrottle{}
	stopThrottle := leader.shard.GetLeader().StartThrottle(slot.NewSet(slotOfB), throttle)
	writer, other := s.connect(), s.connect()
	writer.requireExchange("SET {b} 1", "+OK")
	writer.send("SET {b} 2")
	// Reads, writes without effects and other slots are not charged.
	for range 10 {
		other.requireExchange("GET {b}", "$1 1", "SETNX {b} 3", ":0", "SET {c} 1", "+OK")
	}
	require.EqualValues(t, 1, throttle.writeCount.Load())
	stopThrottle()
	writer.requireReplies("+OK")
	writer.requireExchange("GET {b}", "$1 2")
}

func TestThrottledConnectionKeepsLittleOfALongPipeline(t *testing.T) {
	const commandCount = 20
	for _, valueBytes := range []int{3000, 100_000} {
		s := startTestShard(t, Config{})
		leader, throttle := s.findLeader(), &exhaustedThrottle{}
		stopThrottle := leader.shard.GetLeader().StartThrottle(slot.NewSet(slotOfB), throttle)
		writer, value := s.connect(), strings.Repeat("v", valueBytes)
		var output resp.Writer
		for range commandCount {
			output.WriteCommand("APPEND", "{b}", value)
		}
		go func() { _, _ = writer.conn.Write(output.Bytes()) }() // A failure leaves replies missing.
		writer.requireReplies(fmt.Sprint(":", valueBytes))
		waitUntil(t, "the connection has released its buffer", func() bool { return leader.server.bufferBudget.GetUsedBytes() <= maxSuspendedInputBytes })
		require.Less(t, throttle.writeCount.Load(), uint64(commandCount/2))
		require.Greater(t, throttle.byteCount.Load(), uint64(valueBytes))
		stopThrottle()
		for count := 2; count <= commandCount; count++ {
			writer.requireReplies(fmt.Sprint(":", count*valueBytes))
		}
		waitUntil(t, "the budget is unused", func() bool { return leader.server.bufferBudget.GetUsedBytes() == 0 })
	}
}
