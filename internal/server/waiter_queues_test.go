package server

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestBlockedClientWithUnreadMessagesIsNotOvertaken(t *testing.T) {
	const messageCount = 24
	s := startTestShard(t, Config{})
	waiter, other := s.connect().switchToRESP3(), s.connect()
	waiter.requireExchange("SSUBSCRIBE {b}news", ">3 $10 ssubscribe $7 {b}news :1")
	waiter.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	for index := range messageCount {
		other.requireExchange(fmt.Sprint("SPUBLISH {b}news ", strings.Repeat("m", 1<<20), index), ":1")
	}
	other.requireExchange("RPUSH {b}list job", ":1", "LPOP {b}list", "$-1")
	messageIndex := 0
	for range messageCount + 1 {
		if reply := waiter.receive(); reply != "*2 $7 {b}list $3 job" {
			require.True(t, strings.HasSuffix(reply, fmt.Sprint("m", messageIndex)), "message %d", messageIndex)
			messageIndex++
		}
	}
}

func TestOnlyCommandsThatMayShareAKeyOutwaitAStalledWaiter(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().send("BLMOVE {b}jobs {b}active LEFT RIGHT 0")
	s.waitForBlockedClients(1)
	s.connect().requireExchange("LLEN {b}jobs", ":0")
	// The woken waiter stays ready while it waits for the lock.
	defer holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})()
	server := s.findLeader().server
	server.waiters.MarkReady(listKeyWaiters(t, s)[0].Waiter)
	for line, isExpectedToWait := range map[string]bool{
		"INCR {b}wallet": false, "LLEN {b}jobs": true, "LLEN {b}active": true, "DEL {b}wallet {b}jobs": true,
		"SORT_RO {b}ids GET {b}*": true, "EVAL return 1 {b}wallet": true, "ONCE {b}token 9 LPOP {b}jobs": true,
	} {
		args := bytes.Fields([]byte(line))
		op := operation{route: route{slot: slotOfB, hasSlot: true}, command: command.FindByFullName(args[0])}
		op.yield.HasTimedOut = true
		op.key = op.command.AppendKeys(nil, args)[0]
		require.Equal(t, isExpectedToWait, (&batch{server: server}).mustYield(&op), line)
	}
}

func TestPushRunsOnlyTheFirstWaitersUnderOnce(t *testing.T) {
	const waiterCount = 50
	s := startTestShard(t, Config{})
	var commands []string
	for index := range waiterCount {
		commands = append(commands, fmt.Sprintf("ONCE {b}token%d 60 BLPOP {b}list 0", index))
	}
	clients, pusher, leader := s.blockClients(commands...), s.connect(), s.findLeader().shard
	pusher.requireExchange("LLEN {b}list", ":0")
	initialCount := leader.GetSlotCounters(slotOfB).Operations
	pusher.requireExchange("RPUSH {b}list job", ":1", "LLEN {b}list", ":0")
	clients[0].requireReplies("*2 $7 {b}list $3 job")
	require.Less(t, leader.GetSlotCounters(slotOfB).Operations-initialCount, uint64(waiterCount/2))
}

func TestCommandDoesNotYieldToWaitersOfASlotThatTheNodeNoLongerServes(t *testing.T) {
	for cause, stopServing := range map[string]func(*testShard){
		"handoff":  func(s *testShard) { s.handOff(slotOfB) },
		"failover": func(s *testShard) { s.failOver() },
	} {
		t.Run(cause, func(t *testing.T) {
			s := startTestShard(t, Config{})
			node := s.findLeader()
			op := operation{route: route{slot: slotOfB, hasSlot: true}, key: []byte("{b}token"), shard: node.shard}
			joinIdleWaiter(s, newListCondition("{b}list"))
			b := &batch{server: node.server}
			require.True(t, b.mustYield(&op))
			stopServing(s)
			require.False(t, b.mustYield(&op), "the command yields to a waiter that can only be redirected")
		})
	}
}

func listKeyWaiters(t *testing.T, s *testShard) (waiters []*keyWaiter) {
	modifyIdleClients(t, s.findLeader(), func(c *client) {
		if c.blocked != nil {
			waiters = append(waiters, c.blocked.waiter)
		}
	})
	return waiters
}

func newListCondition(key string) *command.BlockedError {
	return &command.BlockedError{Keys: [][]byte{[]byte(key)}, Type: keyspace.TypeList}
}

func newGroupCondition(key, group string) *command.BlockedError {
	return &command.BlockedError{Keys: [][]byte{[]byte(key)}, Type: keyspace.TypeStream, Group: group}
}

// joinIdleWaiter adds a ready waiter that no connection runs. It declares no keys.
func joinIdleWaiter(s *testShard, condition *command.BlockedError) *blocking.Waiter {
	queues := s.findLeader().server.waiters
	waiter := queues.NewWaiter(slotOfB, condition, func() {})
	queues.Join(waiter, 0)
	return waiter
}

// joinStalledHead is joinIdleWaiter for an overdue waiter, so only other waiters yield to it.
func joinStalledHead(s *testShard, condition *command.BlockedError) (removeHead func()) {
	queues, head := s.findLeader().server.waiters, joinIdleWaiter(s, condition)
	queues.MarkOverdue(head)
	removeHead = sync.OnceFunc(func() { queues.Leave(head, false) })
	s.t.Cleanup(removeHead)
	return removeHead
}

func TestTimeoutOnEmptyKeysDoesNotWaitForTheHeadOfTheQueue(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().requireExchange("XGROUP CREATE {b}stream g $ MKSTREAM", "+OK")
	joinStalledHead(s, newListCondition("{b}list"))
	joinStalledHead(s, newGroupCondition("{b}stream", "g"))
	s.connect().requireExchange("BLPOP {b}list 0.01", "*-1", "XREADGROUP GROUP g c BLOCK 10 STREAMS {b}stream >", "*-1")
}

func TestWaiterThatHasTimedOutTakesNoElementBeforeTheHeadOfTheQueue(t *testing.T) {
	s := startTestShard(t, Config{})
	key := newListCondition("{b}list")
	removeHead := joinStalledHead(s, key)
	waiter, other := s.blockClients("BLPOP {b}list 3600")[0], s.connect()
	other.requireExchange("RPUSH {b}list job", ":1")
	expireBlockedClients(t, s)
	waitForDeferredTimeouts(s, key, 1)
	other.requireExchange("LLEN {b}list", ":1")
	removeHead()
	waiter.requireReplies("*2 $7 {b}list $3 job")
	waiter.requireExchange("LLEN {b}list", ":0")
}

// blockingWatcher holds the mutex of its slot's watches between two receives.
type blockingWatcher chan struct{}

func (w blockingWatcher) Notify([]byte) {
	w <- struct{}{}
	w <- struct{}{}
}

func TestHeadOfAQueueIsReadyWhileItCancelsItsRegistrations(t *testing.T) {
	s := startTestShard(t, Config{})
	node, watcher, other := s.findLeader(), make(blockingWatcher), s.connect()
	head := s.blockClients("BLPOP {b}list 0", "BLPOP {b}list 0")[0]
	other.requireExchange("LLEN {b}list", ":0")
	node.shard.Execute(&command.Context{Reply: &resp.Writer{}}, &shard.Request{Slot: slotOfB, Arrival: time.Now(), Run: func(c *command.Context) error {
		node.shard.Watch(c, []byte("{b}k"), shard.WatchModifications, watcher)
		return nil
	}})
	other.send("SET {b}k 1")
	<-watcher
	defer func() { <-watcher }()
	require.NoError(t, head.conn.Close())
	waitUntil(t, "commands yield to the head", func() bool { return node.server.waiters.InspectSlot(slotOfB).ReadyCount == 1 })
}
