package server

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// holdLocks returns once a request holds the locks of request on node. It keeps them until unlock or the end of the test.
func holdLocks(t *testing.T, node *testNode, request shard.Request) (unlock func()) {
	isRunning, isReleased, isDone := make(chan struct{}), make(chan struct{}), make(chan struct{})
	announce := sync.OnceFunc(func() { close(isRunning) })
	request.Arrival, request.Run = time.Now(), func(*command.Context) error {
		announce()
		<-isReleased
		return nil
	}
	go func() {
		defer close(isDone)
		node.shard.Execute(&command.Context{Reply: &resp.Writer{}}, &request)
	}()
	<-isRunning
	unlock = sync.OnceFunc(func() {
		close(isReleased)
		<-isDone
	})
	t.Cleanup(unlock)
	return unlock
}

func TestWatchesEndWithTheLeaderTermWhileItsSweeperWaitsForALock(t *testing.T) {
	s := startTestShard(t, Config{})
	node, watcher, tracker, blocked := s.findLeader(), s.connect(), s.connect().switchToRESP3(), s.connect()
	watcher.requireExchange("SET {b}coins 100", "+OK", "WATCH {b}coins", "+OK")
	tracker.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}coins", "$3 100")
	blocked.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	const lifetime = 300 * time.Millisecond
	watcher.requireExchange("SET {c}session 1 PX 300", "+OK")
	holdLocks(t, node, shard.Request{Slot: slotOfC, Key: []byte("{c}session"), IsWrite: true})
	time.Sleep(lifetime + time.Second) // The sweeper runs twice in a second.

	successor := s.failOver()
	tracker.requireReplies(">2 $10 invalidate *1 $8 {b}coins")
	require.Contains(t, blocked.receive(), "-MOVED")
	require.NoError(t, successor.shard.GetReplica().TransferLeadership(context.Background(), node.peerAddress))
	waitUntil(t, "the first leader leads again", node.shard.IsLeader)
	dialTestClient(t, node.address).requireExchange("INCRBY {b}coins 50", ":150")
	watcher.requireExchange("MULTI", "+OK", "SET {b}coins 70", queued, "EXEC", "*-1", "GET {b}coins", "$3 150")
}

func TestCommandOfANewLeaderTermDoesNotOvertakeItsDroppedPredecessor(t *testing.T) {
	s := startTestShard(t, Config{})
	node, client, resumed := s.findLeader(), s.connect().switchToRESP3(), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	// The connection pauses between its two commands, before it has proposed the first.
	node.onShardLookup.Store(new(func() {
		if node.shard.GetSlotCounters(slotOfB).Operations > 0 {
			<-resumed
		}
	}))
	client.send("RPUSH {b}list first", "RPUSH {b}list second")
	s.waitForOperations(slotOfB, 1)
	s.failOver()
	s.transferLeadership(node)
	resume()

	first, second := client.receive(), client.receive()
	elements := s.connect().call("LRANGE {b}list 0 -1")
	// On a loaded machine, the turn of the connection may end after the first command, which proposes it.
	if simulator.IsActive() || strings.HasPrefix(first, "-MOVED ") {
		moved := formatMoved(slotOfB, node.address)
		require.Equal(t, []string{moved, moved, "*0"}, []string{first, second, elements})
	}
	require.NotEqual(t, "*1 $6 second", elements)
}
