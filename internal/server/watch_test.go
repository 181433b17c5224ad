package server

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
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

func convertToAsk(moved string) string { return strings.Replace(moved, "MOVED", "ASK", 1) }

func TestRepeatedWatchAfterAnErrorIsNotRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	client, moved := s.connect(), formatMoved(slotOfB, foreignAddress)
	client.requireExchange("WATCH {b}k", "+OK")
	s.handOff(slotOfB)
	client.requireExchange("WATCH {b}k", "+OK", "GET {b}k", "-"+watchingText, "WATCH {b}other", "+OK")
	client.requireExchange("WATCH {b}k", "+OK", "MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*-1")
	client.requireExchange("WATCH {b}k", moved, "GET {b}k", moved, "MULTI", "+OK", "INCR {c}k", queued, "EXEC", "*1 :1")
}

func TestAbandonedWatchStopsSuppressingRedirects(t *testing.T) {
	watches := &watchSet{client: &client{}}
	require.True(t, watches.suppressRedirect(slotOfB, nil))
	watches.unservedAt = time.Now().Add(-abandonedWatchTimeout)
	require.False(t, watches.suppressRedirect(slotOfB, nil))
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
	client.requireExchange("WATCH {b}k", "+OK")
	client.requireExchange("GET {a}k", convertToAsk(formatMoved(15495, foreignAddress)))
	client.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*1 :1", "WATCH {b}k", "+OK")
	client.requireExchange("MULTI", "+OK", "SET {a}k 1", queued, "EXEC", "-"+watchingText)
}

func TestForwardingUnderAnAbandonedWatchEnds(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("WATCH {b}k", "+OK")
	moved := formatMoved(slotOfB, s.failOver().address)
	for count := range maxWatchForwardingCost / unusualForwardingCost {
		client.requireExchange("INCR {b}k", fmt.Sprint(":", count+1))
	}
	client.requireExchange("INCR {b}k", convertToAsk(moved))
	client.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*-1", "WATCH {b}k", moved)
}

func TestCommandAfterAskingGetsNoMoved(t *testing.T) {
	client, moved := startTestShard(t, Config{}).connect(), formatMoved(15495, foreignAddress)
	client.requireExchange("ASKING", "+OK", "GET {a}k", convertToAsk(moved))
	waitUntil(t, "a later command gets MOVED", func() bool { return client.call("GET {a}k") == moved })
}

func TestWatchedSlotOfRedisPyIsNeverRedirected(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK", "WATCH {b}k", "+OK")
	s.failOver()
	for count := range 2 * maxWatchForwardingCost / unusualForwardingCost {
		client.requireExchange("INCR {b}k", fmt.Sprint(":", count+1))
	}
	client.requireExchange("BLPOP {b}list 0", "-"+watchingText, "GET {a}k", formatMoved(15495, foreignAddress))
}

func TestDrainWatchesWaitsForTheLastWatch(t *testing.T) {
	s := startTestShard(t, Config{})
	committing, closing, server := s.connect(), s.connect(), s.findLeader().server
	drainWatches := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		server.DrainWatches(ctx)
		return ctx.Err()
	}
	committing.requireExchange("WATCH {b}k", "+OK")
	closing.requireExchange("WATCH {b}k", "+OK")
	s.connect().requireExchange("WATCH {a}k", formatMoved(15495, foreignAddress))
	committing.requireExchange("MULTI", "+OK", "EXEC", "*0")
	require.Error(t, drainWatches(50*time.Millisecond))
	require.NoError(t, closing.conn.Close())
	require.NoError(t, drainWatches(testTimeout))
}

func TestWatchEndsIfItsRunAfterAnExpiryFails(t *testing.T) {
	server := startTestShard(t, Config{}).findLeader().server
	c := &client{server: server, replies: &replyWriter{server: server}}
	c.watches = &watchSet{client: c, keys: server.newKeyRegistrations(shard.WatchModifications)}
	defer c.watches.keys.removeAll()
	b := c.replies.acquireBatch()
	c.batch, b.client = b, c
	b.markArrival()
	const errFenced, maxRunCount = command.Error("UNAVAILABLE the slot is fenced"), 100
	key, runOperation, runCount := []byte("{b}k"), b.request.Run, 0
	b.request.Run = func(context *command.Context) error {
		if runCount++; runCount == 1 {
			context.ModifiedKeys = append(context.ModifiedKeys, key) // As after the deletion of an expired key.
		} else if runCount < maxRunCount {
			return errFenced
		}
		return runOperation(context)
	}
	_, result := registerWatches(c, route{slot: slotOfB, hasSlot: true}, [][]byte{key})
	require.ErrorIs(t, result.Err, errFenced)
}

func TestFormerRegistrationsKeepNoMemory(t *testing.T) {
	const slotCount, keyCount = 8, 50_000
	s := startTestShard(t, Config{})
	measureHeapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first one only demotes the contents of pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	initialBytes := measureHeapBytes()
	for id := range slot.ID(slotCount) {
		words := []string{"WATCH"}
		for index := range keyCount {
			words = append(words, slot.MakeKey(id, fmt.Sprint(index)))
		}
		// The WATCH of a foreign slot releases the keys, and leaves the connection's map.
		s.connect().requireExchange(strings.Join(words, " "), "+OK", "WATCH {a}k", "+OK")
	}
	// Each of the two maps would keep at least 24 bytes per key.
	waitUntil(t, "the memory is returned", func() bool { return measureHeapBytes()-initialBytes < slotCount*keyCount*16 })
}

func TestIoredisGetsNoAsk(t *testing.T) {
	s := startTestShard(t, Config{})
	for _, greeting := range []string{"CLIENT SETINFO LIB-NAME ioredis", "INFO"} {
		client := s.connect()
		client.call(greeting)
		client.requireExchange("WATCH {b}k", "+OK")
		client.requireExchange("GET {a}k", formatMoved(15495, foreignAddress))
	}
}

// newUnservedWatch returns a watch whose slot is not served by a nil shard, on a connection that gets no ASK.
func newUnservedWatch(age time.Duration, unparsedInput string) *watchSet {
	c := &client{hasSentInfo: true, input: &inputBuffer{data: []byte(unparsedInput)}}
	return &watchSet{client: c, slots: []slot.ID{slotOfB}, watchedAt: time.Now().Add(-age)}
}

func TestOnlyPipelinedCommandsOfIoredisEndTheForwarding(t *testing.T) {
	const maxCount = maxWatchForwardingCost / unusualForwardingCost
	countForwarded := func(w *watchSet) (count int) {
		for count < 2*maxCount && w.admitForwarding(command.FindByFullName([]byte("set")), slotOfB, nil) {
			count++
		}
		return count
	}
	require.Equal(t, 2*maxCount, countForwarded(newUnservedWatch(minAbandonedWatchAge, "")))
	require.Equal(t, 2*maxCount, countForwarded(newUnservedWatch(-time.Hour, "PING")), "below minAbandonedWatchAge")
	pipelined := newUnservedWatch(minAbandonedWatchAge, "PING")
	require.Equal(t, maxCount, countForwarded(pipelined))
	require.True(t, pipelined.suppressRedirect(slotOfB, nil), "an error precedes MOVED")
	require.False(t, pipelined.suppressRedirect(slotOfB, nil))
}

func TestSequentialCommandsOfIoredisAreForwardedAfterAFailover(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK", "WATCH {b}k", "+OK")
	s.failOver()
	time.Sleep(minAbandonedWatchAge)
	for range 2 * maxWatchForwardingCost / unusualForwardingCost {
		client.requireExchange("SET {b}k 1", "+OK")
	}
}

func TestOldWatchEndsWithoutAnError(t *testing.T) {
	w, get := newUnservedWatch(maxActiveWatchAge, ""), command.FindByFullName([]byte("get"))
	require.True(t, w.admitForwarding(get, slotOfB, nil))
	w.unservedAt = time.Now().Add(-abandonedWatchTimeout)
	require.False(t, w.admitForwarding(get, slotOfB, nil))
	require.False(t, w.suppressRedirect(slotOfB, nil))
}

func TestRepeatedWatchesWithoutExecGetARedirect(t *testing.T) {
	w := newUnservedWatch(0, "")
	w.unservedAt = time.Now().Add(-abandonedWatchTimeout)
	require.Equal(t, routeLaterWatch, w.recordWatch(nil))
	w.unservedAt = time.Now().Add(-maxActiveWatchAge)
	require.Equal(t, routeFirstWatch, w.recordWatch(nil))
	require.True(t, w.isModified.Load())
}

func TestEveryRefusalOfAWatchedExecIsNull(t *testing.T) {
	w := replyWriter{server: &Server{}}
	for _, status := range []shard.Status{shard.Unavailable, shard.Overloaded, shard.Throttled, shard.NotLeader, shard.NotOwner} {
		output := resp.Writer{Protocol: resp.Protocol2}
		w.writeRefusal(&output, route{hasSlot: true, kind: routeWatchedExec}, status)
		require.Equal(t, "*-1\r\n", string(output.Bytes()), "status %v", status)
	}
}
