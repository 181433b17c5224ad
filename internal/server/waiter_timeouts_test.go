package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/shard"
)

func expireBlockedClients(t *testing.T, s *testShard) {
	modifyIdleClients(t, s.findLeader(), func(c *client) {
		if c.blocked != nil && c.blocked.wakeTimer != nil {
			c.blocked.deadline = time.Now()
			c.blocked.wakeTimer.Reset(0)
		}
	})
}

// waitForDeferredTimeouts fails if a waiter yields to the head of the queue of condition, whose departure would wake it.
func waitForDeferredTimeouts(s *testShard, condition *command.BlockedError, expectedCount int) {
	queues := s.findLeader().server.waiters
	waitUntil(s.t, "the timeouts are deferred", func() bool {
		state := queues.InspectSlot(slotOfB).ByKey[string(condition.Keys[0])]
		require.Zero(s.t, state.YieldingCount)
		return state.DeferredTimeoutCount == expectedCount
	})
}

func requireNoWaiterState(s *testShard) {
	s.waitForBlockedClients(0)
	require.Equal(s.t, blocking.SlotState{ByKey: map[string]blocking.KeyState{}}, s.findLeader().server.waiters.InspectSlot(slotOfB))
}

func TestWaitersThatTimeOutBehindAReadyHeadAreServedInOrderWithoutYields(t *testing.T) {
	s := startTestShard(t, Config{})
	key := newListCondition("{b}list")
	removeHead := joinStalledHead(s, key)
	const timedPop = "BLPOP {b}list 3600"
	clients, pusher := s.blockClients(timedPop, timedPop, timedPop, timedPop, "BLPOP {b}list 0", timedPop, timedPop), s.connect()
	pusher.requireExchange("RPUSH {b}list 0 2", ":2")
	expireBlockedClients(t, s)
	waitForDeferredTimeouts(s, key, 6)
	require.NoError(t, clients[1].conn.Close())
	s.waitForBlockedClients(6)
	removeHead()
	for _, index := range []int{0, 2} {
		clients[index].requireReplies(fmt.Sprintf("*2 $7 {b}list $1 %d", index))
	}
	// The last two never head the queue.
	for _, index := range []int{3, 5, 6} {
		clients[index].requireReplies("*-1")
	}
	pusher.requireExchange("RPUSH {b}list 4", ":1")
	clients[4].requireReplies("*2 $7 {b}list $1 4")
	requireNoWaiterState(s)
}

func TestTimeoutIsDeferredForEachKeyThatHasElements(t *testing.T) {
	s := startTestShard(t, Config{})
	first, second := newListCondition("{b}a"), newListCondition("{b}c")
	removeFirstHead, removeSecondHead := joinStalledHead(s, first), joinStalledHead(s, second)
	clients, pusher := s.blockClients("BLPOP {b}a 0", "BLPOP {b}a {b}c 3600", "BLPOP {b}a {b}c 3600"), s.connect()
	pusher.requireExchange("RPUSH {b}c job", ":1")
	expireBlockedClients(t, s)
	waitForDeferredTimeouts(s, first, 2)
	removeFirstHead()
	waitForDeferredTimeouts(s, second, 2)
	removeSecondHead()
	clients[1].requireReplies("*2 $4 {b}c $3 job")
	clients[2].requireReplies("*-1")
	pusher.requireExchange("RPUSH {b}a job", ":1")
	requireNoWaiterState(s)
}

func TestWaitersWithDeferredTimeoutsAreRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	key := newGroupCondition("{b}s", "g")
	removeHead, pusher := joinStalledHead(s, key), s.connect()
	pusher.requireExchange("XGROUP CREATE {b}s g $ MKSTREAM", "+OK")
	const timedRead = "XREADGROUP GROUP g c BLOCK 3600000 STREAMS {b}s >"
	clients := s.blockClients(strings.Replace(timedRead, "3600000", "0", 1), timedRead, timedRead)
	pusher.requireExchange("XADD {b}s 1-0 f v", "$3 1-0")
	expireBlockedClients(t, s)
	waitForDeferredTimeouts(s, key, 2)
	s.handOff(slotOfB)
	removeHead()
	for _, client := range clients {
		client.requireReplies(formatMoved(slotOfB, foreignAddress))
	}
	requireNoWaiterState(s)
}

func TestResumedTimeoutIsNotDeferredOnTheSameKeyWhileAnotherIsServed(t *testing.T) {
	s := startTestShard(t, Config{})
	empty, served := newListCondition("{b}a"), newListCondition("{b}c")
	queues, emptyHead, removeServedHead := s.findLeader().server.waiters, joinIdleWaiter(s, empty), joinStalledHead(s, served)
	queues.MarkOverdue(emptyHead)
	waiter := s.blockClients("BLPOP {b}a {b}c 3600")[0]
	s.connect().requireExchange("RPUSH {b}c job", ":1")
	expireBlockedClients(t, s)
	waitForDeferredTimeouts(s, empty, 1)
	// A head of the empty key has timed out, and the next one is ready.
	unlock := holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})
	queues.FinishRun(emptyHead)
	queues.MarkReady(emptyHead)
	unlock()
	waitForDeferredTimeouts(s, served, 1)
	queues.Leave(emptyHead, false)
	removeServedHead()
	waiter.requireReplies("*2 $4 {b}c $3 job")
	requireNoWaiterState(s)
}
