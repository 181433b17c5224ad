package router_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestPublishBehindAFailedShardRunsWithinTheClientTimeout(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the commands have 150 ms, which only virtual time guarantees")
	}
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("INCR {b}k", ":1")
	r.cluster.Kill(r.cluster.ListShardNodes(1)...)
	start := time.Now()
	client.requireExchange("GET {a}k", "-UNAVAILABLE...", "PUBLISH news hi", ":0",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "PUBLISH news hi", "+QUEUED", "EXEC", "*2 :2 :0", "INCR {b}k", ":3")
	requireVirtualDurationBelow(t, time.Since(start), shardclient.DefaultTimeout+200*time.Millisecond)
}

func TestFailedShardCausesNoRefusalsOnAHealthyOne(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the pipeline's rate is exact only in virtual time")
	}
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("SET {b}k 0", "+OK")
	r.cluster.Kill(r.cluster.ListShardNodes(1)...)
	// Each script takes 0.5 ms of virtual time.
	scripts := slices.Repeat([]string{"EVAL for~index=1,25000~do~end~return~redis.call('INCR',KEYS[1]) 1 {b}k", ":..."}, 3*router.MaxQueuedCount)
	client.requireExchange(slices.Concat([]string{"INCR {a}k", "-UNAVAILABLE..."}, scripts)...)
}

func TestLargeReplyDoesNotDoubleTheDelayOfAnOutage(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	r.connectClient().requireExchange("SET {a}large "+strings.Repeat("x", 16<<20), "+OK")
	for _, test := range [][2]string{{"PUBLISH c m", "-UNAVAILABLE..."}, {publishCounter, ":1"}} {
		resume := r.pauseShard()
		client, start, command, expected := r.connectClient(), time.Now(), test[0], test[1]
		client.sendCommands("GET {b}k", "GET {a}large", command)
		client.requireReplies("-UNAVAILABLE...")
		time.Sleep(10 * time.Millisecond)
		client.requireReplies("$16777216...", expected)
		require.Less(t, time.Since(start), shardclient.DefaultTimeout*3/2, command)
		resume()
	}
}

func TestFailedScriptLoadInATransactionRefusesTheRestOfItsSlot(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	defer r.pauseShard()()
	client := r.connectClient()
	client.requireExchange("HELLO 2", "*14...", "MULTI", "+OK", "SCRIPT LOAD return~1", "-UNKNOWNOUTCOME...", "INCR {a}k", "+QUEUED",
		"EXEC", "-EXECABORT...", "INCR {a}k", "-UNAVAILABLE...", "INCR {d}k", ":1")
	time.Sleep(time.Second)
	client.requireExchange("INCR {a}k", ":1")
}

func TestFetchOfTheMapCountsAgainstTheTimeoutOfItsCommand(t *testing.T) {
	requireVirtualTime(t)
	r, pause := startPausableRouter(startTwoShards(t, router.Config{}))
	client := r.connectClient()
	client.requireExchange("HELLO 2", "*14...")
	for _, exchange := range [][2]string{
		{"SCRIPT LOAD return~1", "-UN..."}, {"SCRIPT EXISTS 0", "-UN..."}, {"PUBSUB SHARDCHANNELS", "-UN..."},
		{"SCRIPT SHOW 0", "-NOSCRIPT..."}, // The error of the running shard is the first, but the reply waits for both.
	} {
		resume := r.pauseShard()
		command, start := exchange[0], time.Now()
		pause.Lock()
		time.AfterFunc(500*time.Millisecond, pause.Unlock)
		client.requireExchange(command, exchange[1])
		require.Less(t, time.Since(start), shardclient.DefaultTimeout+100*time.Millisecond, command)
		resume()
	}
}
