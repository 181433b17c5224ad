package server

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/transaction"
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

func TestRejectedWatchAbortsTheNextTransaction(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	oversized := "WATCH {b}" + strings.Repeat("k", clientconn.AuthenticatedLimits.MaxArgumentBytes)
	for _, rejected := range []string{"WATCH {a}k {b}k", "WATCH", oversized} {
		for _, earlier := range []string{"UNWATCH", "WATCH {b}k"} {
			client.requireExchange(earlier, "+OK")
			require.Regexp(t, "^-(CROSSSLOT|ERR) ", client.call(rejected))
			client.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "-"+transaction.ErrAborted.Error())
		}
	}
	client.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*1 :1")
	client.requireExchange("WATCH", "-ERR wrong number of arguments for 'watch' command", "UNWATCH", "+OK", "MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*1 :2")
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

func TestAnotherSlotIsNotRedirectedWhileTheWatchedOnesStay(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange("WATCH {b}k", "+OK")
	client.requireExchange("GET {a}k", "-CLUSTERDOWN: "+watchingText)
	client.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*-1", "WATCH {b}k", "+OK")
	client.requireExchange("MULTI", "+OK", "SET {a}k 1", queued, "EXEC", "-"+watchingText)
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

// startForwardingOwner gives shard 1, in the view of node, a leader that answers each forwarded request with "+forwarded".
func startForwardingOwner(t *testing.T, node *testNode) {
	owner, ownerID := transporttest.StartEndpoint(t), api.ShardID(1)
	forwarding.HandleRequests(owner, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		return forwarding.Result{Reply: []byte("+forwarded\r\n")}, nil
	})
	node.view.Merge(api.MapUpdate{
		Version: node.view.GetVersion() + 1,
		Nodes:   []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: owner.GetAddress(), ClientAddress: foreignAddress}, Shard: &ownerID}},
		Shards:  []api.ShardRecord{{ID: ownerID, Replicas: []string{owner.GetAddress()}, Leader: owner.GetAddress(), Term: 1}},
	})
}

func TestReadOfAMovedSlotIsForwardedUnderAWatchOnAFormerLeader(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout})
	watcher := s.connect()
	watcher.requireExchange("WATCH {b}k", "+OK")
	startForwardingOwner(t, s.findLeader())
	s.failOver()
	s.handOff(slotOfB)
	for _, node := range s.nodes {
		// A ping can time out on a loaded machine.
		waitUntil(t, "the read is forwarded", func() bool {
			reader := dialTestClient(t, node.address)
			defer reader.conn.Close()
			return reader.call("READONLY") == "+OK" && reader.call("GET {b}k") == "+forwarded"
		})
	}
}

func TestFollowerForwardsASingleReadOfASlotThatHasJustMoved(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout})
	follower, watcher := s.findFollowers()[0], s.connect()
	watcher.requireExchange("WATCH {b}k", "+OK")
	startForwardingOwner(t, s.findLeader())
	s.handOff(slotOfB)
	moved := formatMoved(slotOfB, foreignAddress)
	for greeting, expected := range map[string]string{
		"READONLY": "+forwarded", "CLIENT SETINFO LIB-NAME ioredis": "+forwarded", "CLIENT SETINFO LIB-NAME go-redis": moved,
	} {
		reader := dialTestClient(t, follower.address)
		require.Equal(t, "+OK", reader.call(greeting))
		reader.requireExchange("READONLY", "+OK")
		reader.requireExchange("GET {b}k", expected)
		reader.requireExchange("GET {a}k", formatMoved(15495, foreignAddress))
		reader.requireExchange("GET {b}k", moved, "GET {b}k", moved)
	}
	reader := dialTestClient(t, follower.address)
	reader.requireExchange("READONLY", "+OK")
	s.handOff(slotOfC)
	reader.requireExchange("GET {c}k", "+forwarded")
	watcher.requireExchange("UNWATCH", "+OK")
	watcher.requireExchange("WATCH {f}k", "+OK")
	reader.requireExchange("GET {b}k", moved)
}

func TestWatchIsForwardedByANodeThatHasLeftItsShard(t *testing.T) {
	former := startTestShard(t, Config{Endpoint: &transport.Endpoint{}}).findLeader()
	config := former.server.config
	config.Shard = func() *shard.Shard { return nil }
	c := &client{server: &Server{config: config, commands: former.server.commands}, watches: &watchSet{}}
	require.True(t, c.shouldForwardCommand(command.FindByFullName([]byte("get")), nil))
}

func TestEveryRefusalOfAWatchedExecIsNull(t *testing.T) {
	w := replyWriter{server: &Server{}}
	for _, status := range []shard.Status{shard.Unavailable, shard.Overloaded, shard.Throttled, shard.NotLeader, shard.NotOwner} {
		output := resp.Writer{Protocol: resp.Protocol2}
		w.writeRefusal(&output, route{hasSlot: true, kind: refusal.WatchedExec}, describeRefusal(shard.Result{Status: status}))
		require.Equal(t, "*-1\r\n", string(output.Bytes()), "status %v", status)
	}
}

func TestBlockingPopBeyondTheWatchMemoryIsARefusal(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 64 << 10})
	unnamed, pop := s.connect(), "BLPOP {b}"+strings.Repeat("k", 9<<10)+" 1"
	unnamed.requireExchange("WATCH {b}k", "+OK")
	unnamed.requireExchange(pop, "-CLUSTERDOWN: "+errWatchMemory.Error())
	unnamed.requireExchange("MULTI", "+OK", "SET {b}k 1", queued, "EXEC", "*-1")
	s.connect().switchToRESP3().requireExchange(pop, "-"+errWatchMemory.Error())
}

func TestRefusedWatchOfRedisPySuppressesNoRedirect(t *testing.T) {
	s := startTestShard(t, Config{})
	client, budget := s.connect(), &s.findLeader().server.watchBudget
	exhausting := membudget.Reservation{Budget: budget}
	exhausting.Grow(int(budget.LimitBytes))
	client.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK", "WATCH {b}k", "-"+errWatchMemory.Error())
	exhausting.Release()
	s.handOff(slotOfB)
	client.requireExchange("BLPOP {b}list 1", formatMoved(slotOfB, foreignAddress))
	client.requireExchange("MULTI", "+OK", "SET {b}k 1", queued, "EXEC", "*-1")
}

func TestNoNumberOfCommandsEndsAWatch(t *testing.T) {
	s, unnamed, _, _ := startForwardingShard(t)
	ioredis, redisPy := s.connect(), s.connect()
	ioredis.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK", "WATCH {b}k", "+OK")
	redisPy.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK", "WATCH {b}k", "+OK")
	unnamed.requireExchange("SET {b}text x", "+OK", "WATCH {b}k", "+OK")
	s.failOver()
	count := 0
	for _, client := range []*testClient{unnamed, ioredis, redisPy} {
		var exchange []string
		for range 50 {
			count++
			exchange = append(exchange, "INCR {b}k", fmt.Sprint(":", count), "INCR {b}text", "-ERR value is not an integer or out of range")
		}
		client.requireExchange(exchange...)
		client.requireExchange("WATCH {b}other", "+OK", "MULTI", "+OK", "SET {b}k stale", queued, "EXEC", "*-1")
	}
}

func TestErrorPrecedesTheRedirectOfARepeatedWatch(t *testing.T) {
	s := startTestShard(t, Config{})
	continuing, restarting, moved := s.connect(), s.connect(), formatMoved(slotOfB, foreignAddress)
	continuing.requireExchange("WATCH {b}k", "+OK")
	restarting.requireExchange("WATCH {b}k", "+OK")
	s.handOff(slotOfB)
	for _, client := range []*testClient{continuing, restarting} {
		client.requireExchange("WATCH {b}k", "+OK")
		client.requireExchange("GET {b}k", "-CLUSTERDOWN: "+watchingText)
		client.requireExchange("WATCH {b}other", "-CLUSTERDOWN: "+errStaleWatch.Error())
	}
	continuing.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*-1")
	for _, client := range []*testClient{continuing, restarting} {
		client.requireExchange("WATCH {b}k", moved, "GET {b}k", moved, "MULTI", "+OK", "EXISTS {c}k", queued, "EXEC", "*1 :0")
	}
}
