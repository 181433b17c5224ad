package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

func (s *testShard) waitForBlockedClients(count int) {
	server := s.findLeader().server
	waitUntil(s.t, "the clients are blocked", func() bool { return server.GetStats().BlockedClients == int64(count) })
}

func TestBlockedClientsAreServedInOrder(t *testing.T) {
	s := startTestShard(t, Config{})
	var clients []*testClient
	for index := range 5 {
		client := s.connect()
		client.send("PING", "BLPOP {b}other {b}list 0", "ECHO after")
		client.requireReplies("+PONG")
		s.waitForBlockedClients(index + 1)
		clients = append(clients, client)
	}
	s.connect().requireExchange("RPUSH {b}list 0 1 2", ":3")
	s.waitForBlockedClients(2)
	s.connect().requireExchange("RPUSH {b}list 3 4", ":2")
	for index, client := range clients {
		client.requireReplies(fmt.Sprintf("*2 $7 {b}list $1 %d", index), "$5 after")
	}
}

func TestBlockingCommandTimesOut(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	s.connect().requireExchange("BLPOP {b}list 0.01", "*-1", "BLMOVE {b}list {b}other LEFT LEFT 0.01", "*-1", "PING", "+PONG")
}

func TestDisconnectedClientConsumesNothing(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	require.NoError(t, client.conn.Close())
	s.waitForBlockedClients(0)
	s.connect().requireExchange("RPUSH {b}list x", ":1", "LLEN {b}list", ":1")
}

func TestBlockedClientsAreRedirected(t *testing.T) {
	s := startTestShard(t, Config{})
	moving, staying := []*testClient{s.connect(), s.connect()}, s.connect()
	for _, client := range moving {
		client.send("BLPOP {b}list 0")
	}
	staying.send("BLPOP {c}list 0")
	s.waitForBlockedClients(3)

	s.handOff(slotOfB)
	for _, client := range moving {
		client.requireReplies(formatMoved(slotOfB, foreignAddress))
	}
	s.waitForBlockedClients(1)
	s.failOver()
	require.Contains(t, staying.receive(), "-MOVED 7365 ")
}

func TestWaitCountsFollowersThatHoldTheWrite(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("SET {b}k 1", "+OK", "WAIT 2 0", ":2", "WAITAOF 1 2 0", "*2 :1 :2", "WAIT 3 10", ":2")
	s.findFollowers()[0].stop()
	client.requireExchange("SET {b}k 2", "+OK", "WAIT 1 0", ":1", "WAIT 2 10", ":1")
}

func TestWaitInAScriptCountsTheQuorum(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange("EVAL return{redis.call('wait',2,0),redis.call('waitaof',1,2,0)} 0", "*2 :1 *2 :1 :1")
}

// blockClients blocks one client with each command, in order.
func (s *testShard) blockClients(commands ...string) (clients []*testClient) {
	for index, text := range commands {
		clients = append(clients, s.connect())
		clients[index].send(text)
		s.waitForBlockedClients(index + 1)
	}
	return clients
}

func TestValueOfAnotherTypeDoesNotUnblock(t *testing.T) {
	s := startTestShard(t, Config{})
	clients := s.blockClients("BZPOPMIN {b}k 0", "BLPOP {b}k 0", "ONCE {b}token 60 BLMOVE {b}k {b}target LEFT LEFT 0", "BLMOVE {b}k {b}text LEFT LEFT 0")
	s.connect().requireExchange(
		"SET {b}k x", "+OK", "SET {b}text x", "+OK", "DEL {b}k", ":1",
		"RPUSH {b}k 1 2 3", ":3", "LPOP {b}k", "$1 3", "ZADD {b}k 1 m", ":1",
	)
	clients[0].requireReplies("*3 $4 {b}k $1 m $1 1")
	clients[1].requireReplies("*2 $4 {b}k $1 1")
	clients[2].requireReplies("$1 2")
	require.Contains(t, clients[3].receive(), "-WRONGTYPE ")
}

func TestNoCommandOvertakesABlockedClient(t *testing.T) {
	s := startTestShard(t, Config{})
	for text, expected := range map[string]string{"BLPOP {b}list 0.001": "*-1", "LPOP {b}list": "$-1", "DEL {b}list": ":0"} {
		// The second client heads the queue of another key, but is not the first for this one.
		clients := s.blockClients("BLPOP {b}list 0", "BLPOP {b}other {b}list 0", "BLPOP {b}list {b}list 0")
		s.connect().requireExchange("RPUSH {b}list 0 1 2", ":3", text, expected)
		for index, client := range clients {
			client.requireReplies(fmt.Sprintf("*2 $7 {b}list $1 %d", index))
		}
		s.waitForBlockedClients(0)
	}
	require.Zero(t, s.findLeader().server.waiters.InspectSlot(slotOfB).ReadyCount)
}

// The expected replies are those of Valkey 9.1.
func TestBlockedClientsAreServedInTheOrderOfThePushedKeys(t *testing.T) {
	s := startTestShard(t, Config{})
	pusher := s.connect()
	for _, testCase := range []struct{ blocked, pushes, expected []string }{
		{
			[]string{"BLPOP {b}a 0", "BLPOP {b}a {b}c 0", "BLPOP {b}c 0"},
			[]string{"RPUSH {b}c 1", "RPUSH {b}a 2 3"},
			[]string{"*2 $4 {b}a $1 3", "*2 $4 {b}a $1 2", "*2 $4 {b}c $1 1"},
		},
		{
			[]string{"BLPOP {b}a 0", "BLMOVE {b}a {b}c LEFT RIGHT 0", "BLPOP {b}c {b}b 0"},
			[]string{"RPUSH {b}a 1 2", "RPUSH {b}b 3"},
			[]string{"*2 $4 {b}a $1 1", "$1 2", "*2 $4 {b}c $1 2"},
		},
	} {
		for range 10 {
			pusher.call("DEL {b}a {b}b {b}c")
			clients := s.blockClients(testCase.blocked...)
			for _, text := range slices.Concat([]string{"MULTI"}, testCase.pushes, []string{"EXEC"}) {
				pusher.call(text)
			}
			var replies []string
			for _, client := range clients {
				replies = append(replies, client.receive())
			}
			require.Equal(t, testCase.expected, replies)
			s.waitForBlockedClients(0)
		}
	}
}

func TestStalledWaiterDelaysItsSlotOnlyOnce(t *testing.T) {
	s := startTestShard(t, Config{})
	waiters := s.findLeader().server.waiters
	// No connection runs this waiter.
	stalled := waiters.NewWaiter(slotOfB, newListCondition("{b}list"), func() {})
	stalled.DeclareKeys(stalled.Condition.Keys)
	waiters.Join(stalled, 0)
	otherKey := findOtherTag(slotOfB, "b")
	s.connect().requireExchange("SET "+otherKey+" 1", "+OK")
	predecessor, _ := waiters.FindPredecessor(&blocking.Request{Slot: slotOfB, Key: []byte(otherKey)})
	require.Nil(t, predecessor)
	timedOut := blocking.YieldProgress{HasTimedOut: true}
	predecessor, _ = waiters.FindPredecessor(&blocking.Request{Slot: slotOfB, Key: []byte("{b}k"), Yield: timedOut})
	require.Same(t, stalled, predecessor)
}

// The input behind the blocked commands is several times the budget, and only a push can end their waits.
func TestInputOfBlockedClientsStopsNoOtherClient(t *testing.T) {
	const clientCount = 200
	s := startTestShard(t, Config{ClientMemoryBytes: 1 << 20})
	server, pusher := s.findLeader().server, s.connect()
	var clients []*testClient
	for range clientCount {
		client := s.connect()
		client.send("BLPOP {b}queue 0")
		clients = append(clients, client)
	}
	s.waitForBlockedClients(clientCount)
	for _, client := range clients {
		client.send("ECHO " + strings.Repeat("v", clientconn.InputBufferBytes+1000))
	}
	waitUntil(t, "input is read ahead", server.bufferBudget.IsUnderPressure)
	pusher.requireExchange("PING", "+PONG")
	pusher.requireExchange("INCR {b}k", ":1")
	require.False(t, server.bufferBudget.IsExceeded())

	// The pressure lasts, so the end of the input stays unread.
	others := membudget.Reservation{Budget: &server.bufferBudget}
	others.Grow(1 << 19)
	defer others.Release()
	for _, client := range clients[1:] {
		require.NoError(t, client.conn.Close())
	}
	s.waitForBlockedClients(1)
	pusher.requireExchange("RPUSH {b}queue element", ":1")
	clients[0].requireReplies("*2 $8 {b}queue $7 element")
}
