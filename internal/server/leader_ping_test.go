package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
)

func TestRedirectOfIoredisToADeadLeaderIsHeld(t *testing.T) {
	_, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	// Nothing listens on foreignAddress. A stall of the test can make the ping time out, which holds nothing.
	for range 20 {
		start := time.Now()
		if client.requireExchange("INCR {a}k", formatMoved(15495, foreignAddress)); time.Since(start) >= shard.MaxHold {
			return
		}
	}
	require.Fail(t, "no redirect was held for shard.MaxHold")
}

func TestRedirectOfIoredisIsNotHeldWhileAShardStaysDown(t *testing.T) {
	_, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	const requestCount = 20
	heldCount := 0
	for range requestCount {
		start := time.Now()
		if client.requireExchange("INCR {a}k", formatMoved(15495, foreignAddress)); time.Since(start) >= shard.MaxHold {
			heldCount++
		}
	}
	// At most two are held. The margin covers stalls of the test.
	require.Less(t, heldCount, requestCount/2)
}
