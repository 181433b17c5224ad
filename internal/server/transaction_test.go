package server

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	queued    = "+QUEUED"
	execAbort = "-EXECABORT Transaction discarded because of previous errors."
	crossSlot = "-CROSSSLOT Keys in request don't hash to the same slot"
)

func TestTransactionIsAllOrNothing(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange(
		"MULTI", "+OK", "SET {b}k 1", queued, "PING", queued, "INCR {b}k", queued, "BLPOP {b}list 0", queued,
		"EXEC", "*4 +OK +PONG :2 *-1",
		"MULTI", "+OK", "INCR {b}k", queued, "LPUSH {b}k x", queued,
		"EXEC", "-EXECABORT Transaction rolled back because command 2 (lpush) failed: WRONGTYPE Operation against a key holding the wrong kind of value",
		"MULTI", "+OK", "INCR {b}k", queued, "GET", "-ERR wrong number of arguments for 'get' command", "EXEC", execAbort,
		"MULTI", "+OK", "INCR {b}k", queued, "INCR {c}k", queued, "EXEC", crossSlot,
		"MULTI", "+OK", "INCR {b}k", queued, "FLUSHALL", "-ERR Command 'flushall' not allowed inside a transaction", "EXEC", execAbort,
		"MULTI", "+OK", "INCR {b}k", queued, "DISCARD", "+OK",
		"MULTI", "+OK", "EXEC", "*0",
		"EXEC", "-ERR EXEC without MULTI",
		"GET {b}k", "$1 2",
	)
}

func TestQueuedArgumentsSurviveBufferReuse(t *testing.T) {
	client, value := startTestShard(t, Config{}).connect(), strings.Repeat("v", 50_000)
	client.requireExchange("MULTI", "+OK", "SET {b}k first", queued)
	client.requireExchange("APPEND {b}k "+value, queued)
	client.requireExchange("GETRANGE {b}k 0 6", queued, "EXEC", "*3 +OK :50005 $7 firstvv")
}

func TestTransactionAcrossCutover(t *testing.T) {
	s := startTestShard(t, Config{})
	open, watching, late := s.connect(), s.connect(), s.connect()
	open.requireExchange("MULTI", "+OK", "SET {b}k 1", queued)
	watching.requireExchange("WATCH {b}k", "+OK")
	s.handOff(slotOfB)

	moved := formatMoved(slotOfB, foreignAddress)
	open.requireExchange("EXEC", moved, "PING", "+PONG")
	watching.requireExchange("MULTI", "+OK", "SET {b}k 1", queued, "EXEC", "*-1", "WATCH {b}k", moved)
	late.requireExchange("MULTI", "+OK", "SET {b}k 1", moved, "EXEC", execAbort)
}

func TestAllOrNoQueuedCommandsAreRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	s.holdWrites(slotOfC)
	moved := formatMoved(slotOfC, s.findLeader().address)
	s.connect().requireExchange("MULTI", "+OK", "INCR {c}k", moved, "INCR {c}k", moved, "EXEC", execAbort, "PING", "+PONG")

	split := s.connect()
	split.requireExchange("MULTI", "+OK", "INCR {b}k", queued)
	s.handOff(slotOfB)
	moved = formatMoved(slotOfB, foreignAddress)
	split.requireExchange("INCR {b}k", queued, "EXEC", moved)
	s.connect().requireExchange("MULTI", "+OK", "INCR {b}k", moved, "PING", moved, "EXEC", execAbort)
}

func TestPipelinedTransactionIsRedirectedAtItsLastQueuedCommand(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("CLIENT SETINFO LIB-NAME valkey", "+OK", "MULTI", "+OK", "INCR {b}k", queued)
	s.holdWrites(slotOfB)
	client.requireExchange("INCR {b}k", formatMoved(slotOfB, s.findLeader().address), "EXEC", execAbort, "PING", "+PONG")
}

func TestWatchDetectsConflicts(t *testing.T) {
	s := startTestShard(t, Config{})
	client, other := s.connect(), s.connect()
	requireExec := func(expected string) {
		t.Helper()
		client.requireExchange("MULTI", "+OK", "SET {b}result 1", queued, "EXEC", expected)
	}
	for command, expected := range map[string]string{"SET {b}other 1": "*1 +OK", "SET {b}k 1": "*-1", "FLUSHALL": "*-1"} {
		client.requireExchange("SET {b}k 0", "+OK", "WATCH {b}k", "+OK")
		other.requireExchange(command, "+OK")
		requireExec(expected)
	}

	client.requireExchange("WATCH {b}k", "+OK", "SET {b}k 2", "+OK", "UNWATCH", "+OK")
	requireExec("*1 +OK")
	client.requireExchange("WATCH {c}k", "+OK")
	requireExec("*1 +OK")
	client.requireExchange("WATCH {c}k", "+OK", "WATCH {b}k", "+OK")
	other.requireExchange("SET {c}k 1", "+OK")
	requireExec("*-1")

	client.requireExchange("SET {b}k 1 PX 1", "+OK")
	time.Sleep(5 * time.Millisecond)
	client.requireExchange("WATCH {b}k", "+OK")
	requireExec("*1 +OK")
	waitUntil(t, "WATCH precedes the expiry", func() bool {
		client.requireExchange("UNWATCH", "+OK", "SET {b}k 1 PX 50", "+OK", "WATCH {b}k", "+OK")
		return client.call("EXISTS {b}k") == ":1"
	})
	time.Sleep(60 * time.Millisecond)
	requireExec("*-1")
}

func TestWatchDetectsTheExpiryOfAHashField(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	waitUntil(t, "WATCH precedes the expiry", func() bool {
		client.call("DEL {b}h")
		client.requireExchange("UNWATCH", "+OK", "HSET {b}h a 1 b 1", ":2", "HPEXPIRE {b}h 100 FIELDS 1 a", "*1 :1", "WATCH {b}h", "+OK")
		return client.call("HEXISTS {b}h a") == ":1"
	})
	time.Sleep(110 * time.Millisecond)
	client.requireExchange("MULTI", "+OK", "HGET {b}h a", queued, "EXEC", "*-1")
}

func TestWatchFailsAfterLeadershipReturns(t *testing.T) {
	s := startTestShard(t, Config{})
	client, original := s.connect(), s.findLeader()
	client.requireExchange("WATCH {b}k", "+OK")
	s.failOver()
	s.connect().requireExchange("SET {b}k other", "+OK")
	s.transferLeadership(original)
	client.requireExchange("MULTI", "+OK", "SET {b}k stale", queued, "EXEC", "*-1", "GET {b}k", "$5 other")
}

func TestMisplacedTransactionCommandAbortsTheTransaction(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange(
		"MULTI", "+OK", "MULTI", "-ERR Command 'multi' not allowed inside a transaction", "SET {b}k 1", queued, "EXEC", execAbort,
		"MULTI", "+OK", "WATCH {b}k", "-ERR Command 'watch' not allowed inside a transaction", "SET {b}k 1", queued, "EXEC", execAbort,
		"MULTI", "+OK", "SET {b}k 1", queued,
		"EXEC now", "-EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command",
		"GET {b}k", "$-1",
	)
}

func TestUnconfirmedCommandsLeaveNoConnectionState(t *testing.T) {
	const refusal = "^-(MOVED|UNAVAILABLE) "
	s := startShardWithDefaultTimeouts(t)
	watching, subscribing, executing, leader := s.connect(), s.connect(), s.connect(), s.findLeader()
	executing.requireExchange("WATCH {b}k", "+OK", "MULTI", "+OK", "GET {b}k", queued)
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	watching.send("WATCH {b}k", "WATCH {c}k")
	subscribing.send("SSUBSCRIBE {b}channel")
	executing.send("EXEC")
	require.Regexp(t, refusal, watching.receive())
	require.Regexp(t, refusal, watching.receive())
	require.Regexp(t, refusal, subscribing.receive())
	require.Regexp(t, `^(\*-1|-UNAVAILABLE )`, executing.receive())
	require.Zero(t, leader.server.watchBudget.GetUsedBytes())

	// A refused WATCH ends with the next EXEC. Under a stale one, the command would be queued.
	watching.send("MULTI", "SET {c}k 1", "EXEC")
	require.Regexp(t, `^\+OK.*(\*-1|-UNAVAILABLE [^+]*|-EXECABORT .*)$`, watching.receive()+watching.receive()+watching.receive())
	for _, client := range []*testClient{watching, subscribing, executing} {
		client.send("MULTI", "SET {c}k 1", "EXEC")
		client.requireReplies("+OK")
		require.Regexp(t, refusal, client.receive())
		client.requireReplies(execAbort)
	}
}

func TestRollbackLoadsTheScriptsOfSkippedCommands(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange("SET {b}k text", "+OK", "MULTI", "+OK", "INCR {b}k", queued, "EVAL return(7) 1 {b}k", queued)
	require.Contains(t, client.call("EXEC"), "rolled back because command 1")
	client.requireExchange(fmt.Sprintf("EVALSHA %x 1 {b}k", sha1.Sum([]byte("return(7)"))), ":7")
}

func TestTransactionOfSmallValuesMayWriteAFifthOfClientMemory(t *testing.T) {
	const limitBytes, keyBytes, valueBytes, commandsPerPipeline = 32 << 20, 10, 100, 1000
	const commandCount = limitBytes / 5 / (keyBytes + valueBytes)
	client := startTestShard(t, Config{ClientMemoryBytes: limitBytes}).connect()
	client.requireExchange("MULTI", "+OK")
	for first := 0; first < commandCount; first += commandsPerPipeline {
		var commands []string
		for index := first; index < min(first+commandsPerPipeline, commandCount); index++ {
			commands = append(commands, fmt.Sprintf("SET {b}%07d %s", index, strings.Repeat("v", valueBytes)))
		}
		client.send(commands...)
		for range commands {
			client.requireReplies(queued)
		}
	}
	reply := client.call("EXEC")
	require.Equal(t, commandCount, strings.Count(reply, "+OK"), "%.200s", reply)
	client.requireExchange("DBSIZE", fmt.Sprint(":", commandCount))
}

func TestWaitInsideATransactionReturnsAtOnce(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange(
		"MULTI", "+OK", "INCR {b}k", queued, "WAIT 5 0", queued, "WAITAOF 1 5 0", queued, "EXEC", "*3 :1 :1 *2 :1 :1",
		"MULTI", "+OK", "WAIT 5 0", queued, "EXEC", "*1 :1",
	)
}
