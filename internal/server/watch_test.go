package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchingConnectionIsNotRedirected(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("SET {b}k old", "+OK", "WATCH {b}k", "+OK", "GET {b}k", "$3 old")
	moved := formatMoved(slotOfB, s.failOver().address)
	s.connect().requireExchange("SET {b}k new", "+OK")
	client.requireExchange("GET {b}k", "$3 new", "INCR {c}k", ":1", "WATCH {b}other", "+OK")
	for _, text := range []string{"BLPOP {b}list 0", "SPUBLISH {b}news x", "SSUBSCRIBE {c}news", "GET {a}k"} {
		client.requireExchange(text, "-"+watchingText)
	}
	client.requireExchange("MULTI", "+OK", "SET {b}k stale", queued, "EXEC", "*-1", "GET {b}k", moved)
}

func TestRestartedWatchIsRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	client, moved := s.connect(), formatMoved(slotOfB, foreignAddress)
	client.requireExchange("WATCH {b}k", "+OK")
	s.handOff(slotOfB)
	client.requireExchange("WATCH {b}k", "+OK", "GET {b}k", "-"+watchingText, "WATCH {b}other", "+OK")
	client.requireExchange("WATCH {b}k", moved, "GET {b}k", moved, "MULTI", "+OK", "INCR {c}k", queued, "EXEC", "*1 :1")
}

func TestAbandonedWatchStopsSuppressingRedirects(t *testing.T) {
	watches := &watchSet{}
	require.True(t, watches.suppressRedirect())
	watches.refusedAt = time.Now().Add(-abandonedWatchTimeout)
	require.False(t, watches.suppressRedirect())
}

func TestRefusedWatchAbortsTheNextTransaction(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 64 << 10})
	client, refusedWatch := s.connect(), "WATCH {b}refused {b}"+strings.Repeat("k", 9<<10)
	for _, earlier := range []string{"UNWATCH", "WATCH {b}k"} {
		client.requireExchange(earlier, "+OK", refusedWatch, "-"+errWatchMemory.Error())
		require.Zero(t, s.findLeader().server.watchBudget.GetUsedBytes())
		client.requireExchange("MULTI", "+OK", "SET {b}k 1", queued, "EXEC", "*-1", "MULTI", "+OK", "SET {c}k 1", queued, "EXEC", "*1 +OK")
	}
}

func TestTransactionsThatWatchEachOthersSlotDoNotBothCommit(t *testing.T) {
	s := startTestShard(t, Config{})
	first, second := s.connect(), s.connect()
	// The script separates the check of the watches from the commit.
	const slowScript = "EVAL for\ti=1,20000\tdo\tend 0"
	for round := range 50 {
		first.requireExchange("WATCH {c}k", "+OK", "MULTI", "+OK", "INCR {b}k", queued, slowScript, queued)
		second.requireExchange("WATCH {b}k", "+OK", "MULTI", "+OK", "INCR {c}k", queued, slowScript, queued)
		first.send("EXEC")
		second.send("EXEC")
		replies := []string{first.receive()[:3], second.receive()[:3]}
		require.ElementsMatch(t, []string{"*-1", "*2 "}, replies, fmt.Sprint("round ", round))
	}
}

func TestRepeatedWatchKeepsItsConflict(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	s.holdWrites(slotOfC)
	client.requireExchange("WATCH {b}k", "+OK", "SET {c}k 1", "-"+watchingText)
	client.requireExchange("WATCH {b}k", "+OK", "MULTI", "+OK", "SET {b}k 1", queued, "EXEC", "*-1")
}

func TestAnotherSlotIsRedirectedWhileTheWatchedOnesStay(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange("WATCH {b}k", "+OK", "GET {a}k", formatMoved(15495, foreignAddress))
	client.requireExchange("MULTI", "+OK", "SET {a}k 1", queued, "EXEC", "-"+watchingText)
}

func TestForwardingUnderAnAbandonedWatchEnds(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("WATCH {b}k", "+OK")
	moved := formatMoved(slotOfB, s.failOver().address)
	for count := range maxWatchForwardingCost / unusualForwardingCost {
		client.requireExchange("INCR {b}k", fmt.Sprint(":", count+1))
	}
	client.requireExchange("INCR {b}k", moved)
}
