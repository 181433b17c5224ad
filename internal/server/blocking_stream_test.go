package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
)

// formatStreamRead returns the reply of a read of {b}s that has the one entry id, with the field "f v".
func formatStreamRead(id string) string { return "*1 *2 $4 {b}s *1 *2 $3 " + id + " *2 $1 f $1 v" }

func TestEveryBlockedStreamReaderGetsAnEntry(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().requireExchange("XADD {b}s 1-0 f v", "$3 1-0")
	// The first reader stays blocked, and must not hold up the others.
	clients := s.blockClients("XREAD BLOCK 0 STREAMS {b}s 5", "XREAD BLOCK 0 STREAMS {b}s $", "ONCE {b}token 60 XREAD BLOCK 0 STREAMS {b}other {b}s $ $")
	s.connect().requireExchange("XADD {b}s 2-0 f v", "$3 2-0", "DEL {b}s", ":1", "SET {b}s x", "+OK", "DEL {b}s", ":1", "XADD {b}s 6-0 f v", "$3 6-0")
	clients[0].requireReplies(formatStreamRead("6-0"))
	clients[1].requireReplies(formatStreamRead("2-0"))
	clients[2].requireReplies(formatStreamRead("2-0"))
	// The connection's next "$" is resolved anew.
	clients[1].requireExchange("XREAD BLOCK 1 STREAMS {b}s $", "*-1")
}

func TestBlockedConsumersOfAGroupTakeTurns(t *testing.T) {
	s := startTestShard(t, Config{})
	admin := s.connect()
	admin.requireExchange("XGROUP CREATE {b}s g $ MKSTREAM", "+OK", "XGROUP CREATE {b}s late 5", "+OK")
	clients := s.blockClients(
		"XREADGROUP GROUP late c BLOCK 0 STREAMS {b}s >", "XREADGROUP GROUP g first BLOCK 0 STREAMS {b}s >",
		"XREADGROUP GROUP g second BLOCK 0 STREAMS {b}s >", "XREADGROUP GROUP g third BLOCK 0 STREAMS {b}s >",
	)
	admin.requireExchange("XGROUP CREATECONSUMER {b}s g third", ":0", "XADD {b}s 1-0 f v", "$3 1-0", "XADD {b}s 2-0 f v", "$3 2-0")
	clients[1].requireReplies(formatStreamRead("1-0"))
	clients[2].requireReplies(formatStreamRead("2-0"))

	admin.requireExchange("XGROUP DESTROY {b}s g", ":1")
	require.Contains(t, clients[3].receive(), "-NOGROUP ")
	admin.requireExchange("SET {b}s x", "+OK")
	require.Contains(t, clients[0].receive(), "-WRONGTYPE ")
}

func TestBlockedStreamReadersAreRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().requireExchange("XGROUP CREATE {b}s g $ MKSTREAM", "+OK", "XGROUP CREATE {c}s g $ MKSTREAM", "+OK")
	clients := s.blockClients(
		"XREAD BLOCK 0 STREAMS {b}s $", "XREADGROUP GROUP g a BLOCK 0 STREAMS {b}s >", "XREADGROUP GROUP g b BLOCK 0 STREAMS {b}s >",
		"XREAD BLOCK 0 STREAMS {c}s $", "XREADGROUP GROUP g a BLOCK 0 STREAMS {c}s >",
	)
	s.handOff(slotOfB)
	for _, client := range clients[:3] {
		client.requireReplies(formatMoved(slotOfB, foreignAddress))
	}
	s.waitForBlockedClients(2)
	s.failOver()
	for _, client := range clients[3:] {
		require.Contains(t, client.receive(), "-MOVED 7365 ")
	}
}

func TestStreamReadsDoNotBlockInATransactionOrScript(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange(
		"MULTI", "+OK", "XGROUP CREATE {b}s g $ MKSTREAM", "+QUEUED", "XREADGROUP GROUP g c BLOCK 0 STREAMS {b}s >", "+QUEUED",
		"XADD {b}s 1-0 f v", "+QUEUED", "XREAD BLOCK 0 STREAMS {b}s 0", "+QUEUED", "EXEC", "*4 +OK *-1 $3 1-0 "+formatStreamRead("1-0"),
		"EVAL return(redis.call('xread','block',0,'streams',KEYS[1],'$')) 1 {b}s", "$-1",
	)
}

// With a wakeup for each acknowledgement, one entry costs the square of the number of groups.
func TestOnlyChangesThatMayEndAWaitWakeStreamReaders(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("XGROUP CREATE {b}s idle 9 MKSTREAM", "+OK", "XGROUP CREATE {b}s g 0", "+OK", "XADD {b}s 1-0 f v", "$3 1-0", "XADD {b}s 2-0 f v", "$3 2-0")
	readers := s.blockClients("XREADGROUP GROUP idle c BLOCK 0 STREAMS {b}s >", "XREAD BLOCK 0 STREAMS {b}s $")
	waiters := listKeyWaiters(t, s)
	require.Len(t, waiters, 2)
	listRegistrations := func() (registrations []*shard.Registration) {
		// A reader registers under the lock of the tag.
		defer holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})()
		for _, waiter := range waiters {
			registrations = append(registrations, waiter.registrations.byKey["{b}s"])
		}
		return registrations
	}
	// A command waits for the woken readers of its slot, and each run of a reader registers anew.
	client.requireExchange("XLEN {b}s", ":2")
	registrations := listRegistrations()
	client.requireExchange(
		"XREADGROUP GROUP g c COUNT 1 STREAMS {b}s >", formatStreamRead("1-0"), "XCLAIM {b}s g other 0 1-0 JUSTID", "*1 $3 1-0", "XACK {b}s g 1-0", ":1",
		"XGROUP CREATE {b}s new $", "+OK", "XGROUP DELCONSUMER {b}s g other", ":0", "XDEL {b}s 1-0", ":1", "EXPIRE {b}s 1000", ":1", "XLEN {b}s", ":1",
	)
	for _, registration := range listRegistrations() {
		require.True(t, slices.Contains(registrations, registration), "a reader has run again")
	}

	client.requireExchange("XGROUP SETID {b}s idle 0", "+OK")
	readers[0].requireReplies(formatStreamRead("2-0"))
	client.requireExchange("MULTI", "+OK", "XADD {b}s 3-0 f v", "+QUEUED", "XACK {b}s idle 2-0", "+QUEUED", "EXEC", "*2 $3 3-0 :1")
	readers[1].requireReplies(formatStreamRead("3-0"))
}
