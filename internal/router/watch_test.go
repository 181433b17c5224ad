package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

func TestOnlyItsOwnGroupCommandsKeepARoutedWatchValid(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client, other := r.connectClient(), r.connectClient()
	client.requireExchange("WATCH {b}s", "+OK", "XGROUP CREATE {b}s g 0 MKSTREAM", "+OK", "MULTI", "+OK", "EXEC", "*-1")

	other.requireExchange("XADD {b}s 1 f v", "$3 1-0", "WATCH {b}s", "+OK")
	client.requireExchange("WATCH {b}s {b}k", "+OK", "XREADGROUP GROUP g c BLOCK 0 STREAMS {b}s >", "*1...", "XACK {b}s g 1", ":1",
		"XREADGROUP GROUP g new BLOCK 10 STREAMS {b}s >", "*-1", "XGROUP CREATECONSUMER {b}s g d", ":1", "XSETID {b}s 2", "+OK",
		"WATCH {b}later", "+OK", "MULTI", "+OK", "XLEN {b}s", "+QUEUED", "EXEC", "*1 :1")
	other.requireExchange("MULTI", "+OK", "EXEC", "*-1")

	for _, change := range []string{"XADD {b}s * f v", "INCR {b}k"} {
		client.requireExchange("WATCH {b}s {b}k", "+OK")
		other.callCommand(change)
		other.requireExchange("WATCH {b}s {b}k", "+OK", "UNWATCH", "+OK")
		client.requireExchange("XGROUP CREATECONSUMER {b}s g e", ":1", "MULTI", "+OK", "EXEC", "*-1")

		client.requireExchange("WATCH {b}s {b}k", "+OK", "XGROUP DELCONSUMER {b}s g e", ":0")
		other.callCommand(change)
		client.requireExchange("MULTI", "+OK", "EXEC", "*-1")
	}
}

func TestRejectedWatchAbortsTheNextTransaction(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	oversized := "WATCH {b}" + strings.Repeat("k", clientconn.AuthenticatedLimits.MaxArgumentBytes)
	for _, rejected := range []string{"WATCH {a}k {b}k", "WATCH", oversized} {
		for _, earlier := range []string{"UNWATCH", "WATCH {b}k"} {
			client.requireExchange(earlier, "+OK", rejected, "-...", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "-EXECABORT...")
		}
	}
	client.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :1")
	client.requireExchange("WATCH", "-ERR...", "UNWATCH", "+OK", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :2")
}

func TestRefusedWatchMakesATransactionOfAnotherSlotConflict(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("SET {b}k 0", "+OK")
	r.cluster.Kill(r.cluster.ListShardNodes(1)...)
	for _, next := range [][]string{{"WATCH {b}k", "+OK"}, {"PING", "+PONG"}} {
		client.requireExchange("WATCH {a}k", "-...")
		client.requireExchange(append(next, "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*-1")...)
	}
	client.requireExchange("WATCH {b}k", "+OK", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :1")
}

func TestRefusedWatchOfAPooledConnectionFailsOnlyATransactionOfItsSlot(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	resume := r.pauseShard()
	var clients []*testClient
	for _, library := range []string{"redis-py", "go-redis"} {
		client := r.connectClient()
		client.requireExchange("CLIENT SETINFO LIB-NAME "+library, "+OK")
		for _, next := range [][]string{{"WATCH {a}k", "+OK"}, {"PING", "+PONG"}} {
			client.requireExchange("WATCH {b}k", "-UNAVAILABLE...")
			client.requireExchange(append(next, "MULTI", "+OK", "INCR {a}k", "+QUEUED", "EXEC", "*1...")...)
		}
		client.requireExchange("WATCH {b}k", "-UNAVAILABLE...")
		clients = append(clients, client)
	}
	resume()
	for _, client := range clients {
		client.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*-1")
	}
}

func TestWatchesBeyondOneFrameDetectConflicts(t *testing.T) {
	const keyCount = 30_000
	r := startTwoShards(t, longTimeout)
	client, other := r.connectClient(), r.connectClient()
	formatWatch := func(count int) string {
		words := []string{"WATCH"}
		for index := range count {
			words = append(words, fmt.Sprint("{b}member:of:a:large:guild:", index))
		}
		return strings.Join(words, " ")
	}
	watch := formatWatch(keyCount)
	client.requireExchange(watch, "+OK", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :1")
	// A random half of the keys is beyond the frame.
	for index := range 12 {
		client.requireExchange(watch, "+OK")
		other.requireExchange(fmt.Sprint("INCR {b}member:of:a:large:guild:", index), ":1")
		client.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*-1")
	}
	client.requireExchange(formatWatch(100_000), "+OK", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :2")
	client.requireExchange(formatWatch(100_001), "-ERR the watched keys exceed...", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*-1")
}
