package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

func TestSmallRequestsPassLargeRepliesThatWaitForMemory(t *testing.T) {
	const limitBytes, pipelineDepth = 8 << 20, 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	small, large, pipelined, server := s.connect(), s.connect(), s.connect(), s.findLeader().server
	largeValue, mediumValue := strings.Repeat("l", 200_000), strings.Repeat("m", 10_000)
	small.requireExchange("MSET {b}large "+largeValue+" {b}medium "+mediumValue, "+OK")
	waitUntil(t, "the budget is unused", func() bool { return server.bufferBudget.GetUsedBytes() == 0 })

	// The test stands in for stalled readers, and for the first connection that waits behind them.
	stalled := membudget.Reservation{Budget: &server.bufferBudget}
	stalled.Grow(limitBytes + 1)
	server.gate.mutexes[lowPriority].Lock()
	large.send("INCR {b}first", "GET {b}large", "INCR {b}last")
	pipelined.sendRaw(strings.Repeat("GET {b}medium\n", pipelineDepth) + "INCR {b}last\n")
	large.requireReplies(":1")
	pipelined.requireReplies("$10000 " + mediumValue)
	small.requireExchange("INCR {b}first", ":2", "EXISTS {b}last", ":0")

	stalled.Release()
	server.gate.mutexes[lowPriority].Unlock()
	large.requireReplies("$200000 " + largeValue)
	for range pipelineDepth - 1 {
		pipelined.requireReplies("$10000 " + mediumValue)
	}
	require.ElementsMatch(t, []string{":1", ":2"}, []string{large.receive(), pipelined.receive()})
}
