package server

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

const overloaded = "-" + overloadedText

func TestWaitersOfOneTagDelayNoOtherAndAreRefusedUnexecuted(t *testing.T) {
	const writerCount = 400
	// This budget allows far fewer started requests than there are writers.
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	node, other := s.findLeader(), s.connect()
	other.requireExchange("SET {b}count 0", "+OK")
	var writers []*testClient
	for range writerCount {
		writers = append(writers, s.connect())
	}
	unlock := holdLocks(t, node, shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})
	for index, writer := range writers {
		if index%2 == 0 {
			writer.send("INCR {b}count", "INCR {c}count")
		} else {
			writer.send("MULTI", "INCR {b}count", "EXEC", "INCR {c}count")
		}
	}
	waitUntil(t, "requests are refused", func() bool { return node.server.GetStats().OverloadRefusals > 0 })
	other.requireExchange("INCR {c}other", ":1", "PING", "+PONG")
	other.requireExchange("INCR "+findOtherTag(slotOfB, "b"), ":1")
	unlock()

	executedCount := 0
	for index, writer := range writers {
		if index%2 == 1 {
			writer.requireReplies("+OK", queued)
		}
		if reply := writer.receive(); reply != overloaded {
			require.Contains(t, reply, ":")
			executedCount++
		}
		if reply := writer.receive(); reply == overloaded {
			require.Contains(t, writer.call("INCR {c}count"), ":")
		}
	}
	require.Less(t, executedCount, writerCount)
	other.requireExchange("INCRBY {b}count 0", fmt.Sprint(":", executedCount), "INCRBY {c}count 0", fmt.Sprint(":", writerCount))
}

func TestQueuedRequestsOfAHeldSlotAreRedirectedAndNotRefused(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	var writers []*testClient
	for range 400 {
		writers = append(writers, s.connect())
	}
	s.holdWrites(slotOfB)
	for _, writer := range writers {
		writer.send("INCR {b}count")
	}
	s.connect().requireExchange("INCR {c}other", ":1")
	for _, writer := range writers {
		require.Contains(t, writer.receive(), "-MOVED")
	}
}

func TestFewRequestsWaitOutACongestionAndKeylessOnesPass(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	writer, server := s.connect(), s.findLeader().server
	stalled := membudget.Reservation{Budget: &server.bufferBudget}
	stalled.Grow(2 * limitBytes)
	writer.send("INCR {b}k")
	waitUntil(t, "the write is queued", func() bool { return server.GetStats().QueuedClients == 1 })
	time.Sleep(max(scheduler.MaxWait, shard.MaxHold))
	s.connect().requireExchange("PING", "+PONG")
	require.EqualValues(t, 1, server.GetStats().QueuedClients)
	stalled.Release()
	writer.requireReplies(":1")
}

func TestWritesWaitForABacklogBeyondTheLimitOfAHold(t *testing.T) {
	s := startTestShard(t, Config{})
	node, writer := s.findLeader(), s.connect()
	leader := node.shard.GetLeader()
	s.applyMutex.Lock()
	resumeApply := sync.OnceFunc(s.applyMutex.Unlock)
	defer resumeApply()
	lastIndex := node.shard.GetReplica().GetStatus().CommitIndex
	go func() { _, _ = leader.ProposeMarker(t.Context(), nil) }() // Only its effect on the apply matters.
	waitUntil(t, "the marker is committed", func() bool { return node.shard.GetReplica().GetStatus().CommitIndex > lastIndex })
	for index := range 100 {
		s.connect().send(fmt.Sprint("SET {b}", index, " ", strings.Repeat("v", 50_000)))
	}
	waitUntil(t, "the effects are backlogged", leader.IsBacklogged)

	writer.send("INCR {c}k")
	time.Sleep(max(scheduler.MaxWait, shard.MaxHold))
	waitUntil(t, "the write is queued", func() bool { return node.server.GetStats().QueuedClients > 0 })
	resumeApply()
	writer.requireReplies(":1")
}

func TestPipelineUnderMemoryPressureIsAnsweredInSmallBatches(t *testing.T) {
	const limitBytes = 8 << 20
	s, value := startTestShard(t, Config{ClientMemoryBytes: limitBytes}), strings.Repeat("m", 10_000)
	client, node := s.connect(), s.findLeader()
	client.requireExchange("SET {b}medium "+value, "+OK")
	stalled := membudget.Reservation{Budget: &node.server.bufferBudget}
	stalled.Grow(limitBytes + 1)
	defer stalled.Release()
	unlock := holdLocks(t, node, shard.Request{Slot: slotOfC, Key: []byte("{c}"), IsWrite: true})
	client.send("GET {b}medium", "INCR {c}last")
	client.requireReplies("$10000 " + value)
	unlock()
	client.requireReplies(":1")
}

func TestSmallRequestsPassLargeRepliesThatWaitForMemory(t *testing.T) {
	const limitBytes, pipelineDepth = 8 << 20, 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	small, large, pipelined, server := s.connect(), s.connect(), s.connect(), s.findLeader().server
	largeValue, mediumValue := strings.Repeat("l", 200_000), strings.Repeat("m", 10_000)
	small.requireExchange("MSET {b}large "+largeValue+" {b}medium "+mediumValue, "+OK")
	waitUntil(t, "the budget is unused", func() bool { return server.bufferBudget.GetUsedBytes() == 0 })

	// The test stands in for stalled readers, and for the request that has the lease.
	stalled, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{}
	stalled.Grow(limitBytes + 1)
	require.True(t, server.memory.Request(claim, limitBytes))
	large.send("INCR {b}first", "GET {b}large", "INCR {b}last")
	waitUntil(t, "the large reply waits", func() bool { return server.memory.CountWaiters() == 1 })
	small.requireExchange("INCR {b}first", ":2", "EXISTS {b}last", ":0")
	pipelined.sendRaw(strings.Repeat("GET {b}medium\n", pipelineDepth))

	stalled.Release()
	server.memory.Release(claim)
	large.requireReplies(":1", "$200000 "+largeValue, ":1")
	for range pipelineDepth {
		pipelined.requireReplies("$10000 " + mediumValue)
	}
}

// findOtherTag returns a key in slot id whose hash tag differs from tag.
func findOtherTag(id slot.ID, tag string) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(tag, index); slot.HashKey([]byte(key)) == id {
			return key
		}
	}
}

func TestOverloadRefusesNoSubscription(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	node := s.findLeader()
	var clients []*testClient
	for range 400 {
		clients = append(clients, s.connect())
	}
	unlock := holdLocks(t, node, shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})
	for _, client := range clients {
		client.send("INCR {b}count", "SSUBSCRIBE {b}news")
	}
	waitUntil(t, "requests are refused", func() bool { return node.server.GetStats().OverloadRefusals > 0 })
	unlock()
	for _, client := range clients {
		client.receive()
		client.requireReplies("*3 $10 ssubscribe $7 {b}news :1")
	}
}
