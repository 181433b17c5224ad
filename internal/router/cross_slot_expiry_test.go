package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyDoesNotExpireWhileAPreparedPartHasFoundIt(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client, trade := r.connectClient(), r.cluster.StartManualTrade(t, "{a}")
	client.requireExchange("SET {b}lease 1 PX 100", "+OK")
	trade.Prepare("PERSIST", "{b}lease")
	// A decided part would be committed within a second, perhaps before the first sweep.
	time.Sleep(2 * time.Second)
	require.True(t, trade.Decide("SET", "{a}k", "1"))
	client.requireExchange("TTL {b}lease", ":-1", "DBSIZE", ":2")
}
