package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
