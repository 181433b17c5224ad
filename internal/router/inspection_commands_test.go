package router_test

import (
	"crypto/sha1"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
)

func TestInspectionCommandsReachTheRightShard(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	show := fmt.Sprintf("SCRIPT SHOW %x", sha1.Sum([]byte("return 1")))
	r.connectClient().requireExchange("MSET {b}1 v {b}2 v", "+OK", "SET {a}1 v", "+OK", "WAIT 1 0", ":1", "WAITAOF 1 1 0", "*2 :1 :1",
		"MULTI", "+OK", "GET {a}1", "+QUEUED", "WAIT 5 0", "+QUEUED", "EXEC", "*2 $1 v :1", "MULTI", "+OK", "WAIT 5 0", "+QUEUED", "EXEC", "*1 :1",
		"WAIT 1 -1", "-ERR timeout is negative", "CLUSTER COUNTKEYSINSLOT "+slotOfB, ":2", "CLUSTER GETKEYSINSLOT 15495 5", "*1 $4 {a}1",
		"CLUSTER GETKEYSINSLOT 0 -1", "-ERR Invalid...", "CLUSTER COUNTKEYSINSLOT 16384", "-ERR...",
		show, "-NOSCRIPT...", "SCRIPT LOAD return~1", "$40...", show, "$8 return 1")
	startTestRouter(t, r.cluster, router.Config{}).connectClient().requireExchange(show, "$8 return 1")
}

func TestWaitCountsTheFollowersOfAllShards(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, follower := r.connectClient(), r.cluster.FindFollowers(1)[0]
	client.requireExchange("SET {a}k 1", "+OK", "SET {b}k 1", "+OK", "WAIT 2 0", ":2", "WAITAOF 1 2 0", "*2 :1 :2", "WAIT 3 50", ":...")
	r.cluster.Pause(follower)
	start := time.Now()
	client.requireExchange("SET {a}k 2", "+OK", "WAIT 2 1500", ":1")
	require.Greater(t, time.Since(start), 1400*time.Millisecond)
	client.sendCommands("WAIT 2 0")
	time.Sleep(2 * time.Second)
	r.cluster.Resume(follower)
	client.requireReplies(":2")
}

func TestWaitsForAMissingFollowerDelayNoOtherCommand(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	r.cluster.Pause(r.cluster.FindFollowers(1)[0])
	client.requireExchange("SET {a}k 1", "+OK", "SET {b}k 1", "+OK")
	var checks []func()
	for range 1200 {
		waiter := r.connectClient()
		waiter.sendCommands("WAIT 2 8000")
		checks = append(checks, func() { waiter.requireReplies(":1") })
	}
	time.Sleep(3 * time.Second)
	start := time.Now()
	client.requireExchange("SCRIPT EXISTS unknown", "*1 :0")
	require.Less(t, time.Since(start), 200*time.Millisecond)
	for _, check := range checks {
		check()
	}
}

func TestWaitContinuesAfterAHandover(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	unlimited, limited, follower := r.connectClient(), r.connectClient(), r.cluster.FindFollowers(1)[0]
	r.cluster.Pause(follower)
	unlimited.requireExchange("SET {a}k 1", "+OK")
	start := time.Now()
	unlimited.sendCommands("WAIT 2 0")
	limited.sendCommands("WAIT 2 3000")
	time.Sleep(2 * time.Second)
	r.replaceRouter()
	limited.requireReplies(":1")
	require.InDelta(t, 3, time.Since(start).Seconds(), 0.5)
	r.cluster.Resume(follower)
	unlimited.requireReplies(":2")
}

func TestRemovalOfAShardFailsNoCommandForAllShards(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	loader, waiter := r.connectClient(), r.connectClient()
	// The wait keeps polling the shards that had slots at its start.
	waiter.sendCommands("WAIT 3 60000")
	time.Sleep(time.Second)
	r.cluster.RunCLI("shard", "drain", "1")
	var removal sync.WaitGroup
	defer removal.Wait()
	removal.Go(func() { r.cluster.RunCLI("shard", "remove", "1") })
	for range 500 {
		loader.requireExchange("SCRIPT LOAD return~1", "$40...")
		time.Sleep(5 * time.Millisecond)
	}
	waiter.requireReplies(":2")
}
