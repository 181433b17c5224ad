package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestEffectsBeyondTheBudgetRollBack(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	client := s.connect()
	client.requireExchange("SETRANGE {b}source 20000000 x", ":20000001", "MULTI", "+OK", "SET {b}k 1", queued, "BITOP NOT {b}inverse {b}source", queued)
	require.Contains(t, client.call("EXEC"), membudget.ErrExhausted.Error())
	// Outside a transaction the result is written in parts, each of which fits.
	client.requireExchange("EXISTS {b}k {b}inverse", ":0", "BITOP NOT {b}inverse {b}source", ":20000001")
}

func TestRefusedRequestRunsAgainWhenMemoryIsFree(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	client, server := s.connect(), s.findLeader().server
	client.requireExchange("SETRANGE {b}source 500000 x", ":500001")
	// The test stands in for a large request that holds the semaphore and all memory.
	other := membudget.Reservation{Budget: &server.bufferBudget}
	other.Grow(limitBytes)
	require.NoError(t, server.largeRequests.Acquire(t.Context(), maxLargeWriteBytes-1))
	client.send("MULTI", "BITOP NOT {b}inverse {b}source", "EXEC")
	waitUntil(t, "the transaction waits for the semaphore", func() bool {
		isFree := server.largeRequests.TryAcquire(1)
		if isFree {
			server.largeRequests.Release(1)
		}
		return !isFree
	})
	other.Release()
	server.largeRequests.Release(maxLargeWriteBytes - 1)
	client.requireReplies("+OK", queued, "*1 :500001")
}

func TestLargeStringIsWrittenInParts(t *testing.T) {
	// The input fits the budget, but not together with the effects of one entry.
	s := startTestShard(t, Config{ClientMemoryBytes: 12 << 20})
	client, value := s.connect(), strings.Repeat("0123456", 600_000)+strings.Repeat("\x01", 5)
	client.requireExchange("SET {b}k old EX 1000", "+OK", "SET {b}k "+value+" KEEPTTL GET", "$3 old", "PERSIST {b}k", ":1")
	require.True(t, client.call("GET {b}k") == fmt.Sprintf("$%d %s", len(value), value), "the value differs")
}

func TestOnlyEffectsStayChargedUntilTheCommit(t *testing.T) {
	const effectBytes, scratchBytes = 100 << 10, 256 << 10
	budget, b := &membudget.Budget{LimitBytes: 1 << 20}, &batch{}
	b.meter.Budget, b.memory.Budget = budget, budget
	b.meter.Start()
	require.True(t, b.meter.ChargeScratch(scratchBytes) && b.meter.Charge(effectBytes))
	b.meter.Stop()
	(&client{batch: b}).keepMemory(shard.Result{}, 0)
	require.EqualValues(t, effectBytes, budget.GetUsedBytes())
}
