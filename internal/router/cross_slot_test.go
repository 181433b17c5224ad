package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

const (
	debitScript   = "EVAL if~redis.call('DECRBY',KEYS[1],ARGV[1])<0~then~return~redis.error_reply('DECLINED~no~coins')~end~return~1 1"
	declinedReply = "-EXECABORT Transaction rolled back because command %d (eval) failed: DECLINED no coins"
)

// sendTransaction pipelines MULTI, commands and EXEC, and reads all replies but the last.
func (c *testClient) sendTransaction(commands ...string) {
	c.t.Helper()
	c.sendCommands(append(append([]string{"MULTI"}, commands...), "EXEC")...)
	c.requireReplies("+OK")
	for range commands {
		c.requireReplies("+QUEUED")
	}
}

func (c *testClient) requireTransaction(expectedReply string, commands ...string) {
	c.t.Helper()
	c.sendTransaction(commands...)
	c.requireReplies(expectedReply)
}

// findOtherTagKey returns a key in the slot of tag that has another hash tag.
func findOtherTagKey(tag string) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(number); slot.HashKey([]byte(key)) == slot.HashKey([]byte(tag)) {
			return key
		}
	}
}

func TestMultiKeyCommandsSpanSlots(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange(
		"MSET {a}1 x {b}1 y {a}2 z", "+OK", "MGET {b}1 {a}2 {c}1 {a}1 {b}1", "*5 $1 y $1 z $-1 $1 x $1 y",
		"EXISTS {a}1 {b}1 {a}1 {c}1", ":3", "TOUCH {a}1 {b}1 {c}1", ":2",
		"MSETNX {a}1 n {c}1 n", ":0", "MSETNX {c}1 n {a}1 n", ":0", "MGET {a}1 {c}1", "*2 $1 x $-1", "MSETNX {c}1 n {d}1 n", ":1",
		"DEL {a}1 {b}1 {b}2", ":2", "UNLINK {a}2 {c}1", ":2", "DBSIZE", ":1", "MSET {a}1 x {b}1", "-ERR wrong number...",
		"SUNION {a}s {b}s", "-CROSSSLOT Keys in request don't hash to the same slot; give them one hash tag, or use MULTI...",
		"HELLO 3", "%7...", "MGET {a}1 {d}1", "*2 _ $1 n",
	)
}

func TestTransactionAcrossSlotsJoinsItsReplies(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireTransaction("*7 :1 +PONG +OK :2 *3 $1 2 $1 5 $1 6 :2 *1 $1 x",
		"INCR {a}k", "PING", "MSET {b}k 5 {c}k 6", "INCR {a}k", "MGET {a}k {b}k {c}k", "DEL {b}k {c}k", "EVAL return~{'x'} 1 {d}k")
	client.requireTransaction("*2 $1 2 :0", "GET {a}k", "EXISTS {b}k {c}k")
	client.requireExchange("MULTI", "+OK", "MSETNX {a}n 1 {b}n 1", "-CROSSSLOT...", "EXEC", "-EXECABORT...", "DBSIZE", ":1")
}

func TestErrorInAnyPartRollsBackAll(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange("SET {a}coins 5", "+OK")
	client.requireTransaction(fmt.Sprintf(declinedReply, 1), debitScript+" {a}coins 6", "INCRBY {b}coins 6")
	client.requireTransaction(fmt.Sprintf(declinedReply, 3), "INCRBY {b}coins 6", "PING", debitScript+" {a}coins 6")
	client.requireTransaction("-EXECABORT Transaction rolled back because command 2 (llen) failed: WRONGTYPE...", "GET {b}coins", "LLEN {a}coins")
	client.requireTransaction("-EXECABORT Transaction rolled back because command 2 (once) failed: ERR ONCE needs...", "INCR {a}k", "ONCE {b}token 60")
	// Another hash tag in the same slot gets the same rollback.
	otherKey := findOtherTagKey("a")
	client.requireTransaction(fmt.Sprintf(declinedReply, 2), "INCRBY "+otherKey+" 6", debitScript+" {a}coins 6")
	client.requireExchange("MGET {a}coins {b}coins "+otherKey, "*3 $1 5 $-1 $-1", "DBSIZE", ":1")
}

func TestWatchesSpanSlots(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, other := r.connectClient(), r.connectClient()
	for _, changedKey := range []string{"{a}k", "{b}k", "{c}k"} {
		client.requireExchange("WATCH {a}k {b}k", "+OK", "WATCH {c}k", "+OK")
		other.requireExchange("INCR "+changedKey, ":1")
		// The conflict may be the cause of the error, so it is reported in its place.
		client.requireTransaction("*-1", "SET {a}n 1", debitScript+" {d}coins 1")
	}
	client.requireExchange("WATCH {a}k {b}k", "+OK")
	client.requireTransaction("*1 +OK", "SET {c}n 1")
	client.requireExchange("WATCH {a}k", "+OK")
	other.requireExchange("MSET {a}k 1 {b}k 1", "+OK")
	client.requireTransaction("*-1", "GET {b}k")
	client.requireExchange("EXISTS {a}n {c}n {d}coins", ":1")
}

func TestOnceCoversATransactionAcrossSlots(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange("SET {a}coins 5", "+OK")
	for _, token := range []string{"{a}token", "{b}token", "{c}token"} {
		client.requireExchange("MSET {a}coins 5 {b}coins 0", "+OK")
		trade := []string{"ONCE " + token + " 60", debitScript + " {a}coins 3", "INCRBY {b}coins 3"}
		client.requireTransaction("*3 +OK :1 :3", trade...)
		// The debit would now fail, the watch conflicts, and finally both would succeed.
		client.requireTransaction("*3 +OK :1 :3", trade...)
		client.requireExchange("WATCH {a}coins", "+OK", "INCRBY {a}coins 10", ":12")
		client.requireTransaction("*3 +OK :1 :3", trade...)
		client.requireTransaction("*3 +OK :1 :3", trade...)
		client.requireTransaction("-EXECABORT Transaction rolled back because command 1 (once) failed: ERR ONCE token-key was already used...",
			trade[0], "INCR {d}k", trade[2])
		client.requireExchange("MGET {a}coins {b}coins {d}k", "*3 $2 12 $1 3 $-1")
	}
	// The divided command keeps the commands of the token's slot in a part of their own.
	for range 2 {
		client.requireTransaction("*3 +OK :1 *2 $1 1 $1 3", "ONCE {a}other 60", "INCR {a}k", "MGET {a}k {b}coins")
	}
	client.requireTransaction("-EXECABORT Transaction rolled back because command 1 (once) failed: ERR ONCE token-key must differ...",
		"ONCE {a}new 60", "EVAL redis.call('SET','{a}new',1) 1 {a}k", "DEL {a}k {b}k")
}

func TestLimitsOfATransactionAcrossSlots(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	var keys []string
	for id := range slot.ID(twophase.MaxSlotCount + 1) {
		keys = append(keys, slot.MakeKey(id*15, "k"))
	}
	client.requireExchange("MSET "+strings.Join(keys, " v ")+" v", "-ERR the request uses more than 1024 slots...")
	client.requireExchange("WATCH "+strings.Join(keys, " "), "-ERR the request uses more than 1024 slots...", "UNWATCH", "+OK")
	client.requireExchange("MSET "+strings.Join(keys[1:], " v ")+" v", "+OK", "EXISTS "+strings.Join(keys[1:], " "), ":1024")
	client.requireExchange("MSET {a}k "+strings.Repeat("x", 5<<20)+" {b}k 1", "-ERR a transaction across slots writes more than 4 MB...")
	require.Equal(t, ":1024", client.callCommand("DBSIZE"))
}

func TestMessagesOfATransactionAcrossSlotsFollowItsCommit(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, subscriber := r.connectClient(), r.connectClient()
	subscriber.requireExchange("SUBSCRIBE news", "*3 $9 subscribe...", "SSUBSCRIBE {a}news", "*3 $10 ssubscribe...")
	client.requireTransaction(fmt.Sprintf(declinedReply, 3), "SPUBLISH {a}news lost", "PUBLISH news lost", debitScript+" {b}coins 1")
	client.requireTransaction("*2 :0 :1", "EVAL return~redis.call('PUBLISH','news','first') 1 {a}k", "INCR {b}k")
	subscriber.requireReplies("*3 $7 message $4 news $5 first")
	client.requireTransaction("*2 :0 :2", "SPUBLISH {a}news second", "INCR {b}k")
	subscriber.requireReplies("*3 $8 smessage $7 {a}news $6 second")
	const script = "EVAL return~redis.call('PUBLISH','news',ARGV[1]) 1 "
	client.requireTransaction("*5 :0 :0 :0 :0 :0", "PUBLISH news 1", script+"{b}k 2", script+"{a}k 3", script+"{b}k 4", "PUBLISH news 5")
	for number := 1; number <= 5; number++ {
		subscriber.requireReplies(fmt.Sprint("*3 $7 message $4 news $1 ", number))
	}
}

func TestCommitOfAPartWakesBlockedAndTrackingClients(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, blocked, cache := r.connectClient(), r.connectClient(), r.connectClient()
	cache.requireExchange("HELLO 3", "%7...", "CLIENT TRACKING ON", "+OK", "GET {c}k", "_")
	blocked.sendCommands("BLPOP {a}list 0")
	r.waitUntil("the client blocks", func() bool { return r.GetMetric("blocked_clients") == 1 })
	client.requireTransaction("*3 :1 :1 :1", "RPUSH {a}list x", "INCR {c}k", "INCR {b}k")
	blocked.requireReplies("*2 $7 {a}list $1 x")
	cache.requireReplies(">2 $10 invalidate *1 $4 {c}k")
	cache.requireExchange("MGET {a}k {b}k", "*2 _ $1 1")
	cache.requireReplies(">2 $10 invalidate *2 $4 {a}k $4 {b}k")
}
