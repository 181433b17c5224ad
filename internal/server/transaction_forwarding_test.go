package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// startForwardingShard returns clients of the leader and of a follower, and the follower's redirect for {b}.
func startForwardingShard(t *testing.T) (s *testShard, leader, follower *testClient, moved string) {
	s = startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout})
	node, leaderAddress := s.findFollowers()[0], s.findLeader().address
	waitUntil(t, "the follower knows the leader", func() bool { return node.view.LocateSlot(slotOfB) == leaderAddress })
	return s, s.connect(), dialTestClient(t, node.address), fmt.Sprint("-MOVED ", slotOfB, " ", leaderAddress)
}

// runInLockstep waits for each reply, as phpredis does, and returns that of EXEC.
func (c *testClient) runInLockstep(commands ...string) string {
	c.t.Helper()
	require.Equal(c.t, "+OK", c.call("MULTI"))
	for _, text := range commands {
		require.Equal(c.t, queued, c.call(text), text)
	}
	return c.call("EXEC")
}

func TestForwardedTransactionIsAllOrNothing(t *testing.T) {
	_, leader, follower, moved := startForwardingShard(t)
	require.Equal(t, "*3 :1 :2 *-1", follower.runInLockstep("INCR {b}k", "INCR {b}k", "BLPOP {b}list 0"))
	require.Contains(t, follower.runInLockstep("INCR {b}k", "LPUSH {b}k x"), "-EXECABORT Transaction rolled back because command 2")
	require.Equal(t, crossSlot, follower.runInLockstep("INCR {b}k", "INCR {c}k"))

	leader.requireExchange("SETRANGE {b}large 300000 x", ":300001")
	require.Equal(t, moved, follower.runInLockstep("INCR {b}k", "GET {b}large"))
	require.Equal(t, moved, follower.runInLockstep("INCR {b}k", "PING"))
	follower.requireExchange("MULTI", "+OK")
	follower.requireExchange("SET {b}k "+strings.Repeat("v", maxForwardedBytes), moved, "EXEC", execAbort)
	leader.requireExchange("GET {b}k", "$1 2")
}

func TestOnlyRedisPyHasItsPipelinedTransactionsForwarded(t *testing.T) {
	s, leader, follower, moved := startForwardingShard(t)
	follower.requireExchange("MULTI", "+OK", "INCR {b}k", moved, "EXEC", execAbort)
	follower = dialTestClient(t, s.findFollowers()[0].address)
	follower.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	follower.requireExchange("MULTI", "+OK", "INCR {b}k", queued, "EXEC", "*1 :1")
	// The transaction must not overtake the command that the client sends again.
	follower.requireExchange("SET {b}k 10", moved, "MULTI", "+OK", "INCR {b}k", moved, "EXEC", execAbort)
	leader.requireExchange("GET {b}k", "$1 1")
}

// The leader runs a forwarded transaction with the application role, so only the first node can refuse it.
func TestForwardedTransactionNeedsThePermissionsOfItsClient(t *testing.T) {
	users, passwords := createUsers(t)
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout, Users: users})
	node, leaderAddress := s.findFollowers()[0], s.findLeader().address
	waitUntil(t, "the follower knows the leader", func() bool { return node.view.LocateSlot(slotOfB) == leaderAddress })
	client := dialTestClient(t, node.address)
	require.Contains(t, client.call("MULTI"), "-NOAUTH")
	client.requireExchange("AUTH read-only "+passwords[auth.RoleReadOnly], "+OK")
	for _, text := range []string{"SET {b}k 1", "EVAL redis.call('incr',KEYS[1]) 1 {b}k", "ONCE {b}token 60 INCR {b}k"} {
		client.requireExchange("MULTI", "+OK")
		client.requireExchange("GET {b}k", queued)
		require.Contains(t, client.call(text), "-NOPERM", text)
		client.requireExchange("EXEC", execAbort)
	}
	require.Contains(t, client.runInLockstep("EVAL_RO redis.call('incr',KEYS[1]) 1 {b}k"), "-EXECABORT Transaction rolled back")
	require.Equal(t, "*1 :0", client.runInLockstep("EXISTS {b}k"))
}

func TestFailedForwardingIsUnknownAndThenRedirected(t *testing.T) {
	s, _, follower, moved := startForwardingShard(t)
	follower.switchToRESP3()
	forwardTransactionMethod.Handle(s.findLeader().server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
		return forwardingResult{}, errors.New("injected failure")
	})
	require.Equal(t, "-"+errForwardingFailed.Error(), follower.runInLockstep("INCR {b}k"))
	for _, node := range s.findFollowers() {
		// The suspension must outlast any stall of the test.
		node.server.forwarding.failedAt.Range(func(address, _ any) bool {
			node.server.forwarding.failedAt.Store(address, time.Now().Add(testTimeout))
			return true
		})
	}
	require.Equal(t, moved, follower.runInLockstep("INCR {b}k"))
}

func TestMalformedForwardedTransactionIsRefused(t *testing.T) {
	leader := startTestShard(t, Config{}).findLeader().server
	for _, commands := range [][]string{{}, {""}, {"FLUSHALL"}, {"DBSIZE"}, {"GET {b}k", "QUIT"}, {"GET {b}k", "GET {c}k"}, {"GET"}, {"NOSUCH k"}} {
		var request forwardedTransaction
		for _, text := range commands {
			request.Commands = append(request.Commands, bytes.Fields([]byte(text)))
		}
		_, err := leader.serveForwardedTransaction(t.Context(), request)
		require.Error(t, err, "%q", commands)
	}
}

// The node cannot tell whether the client has read a redirect, wherever the network divides a pipeline.
func TestForwardedTransactionOvertakesNoRedirectedCommand(t *testing.T) {
	s, leader, _, moved := startForwardingShard(t)
	for _, earlier := range [][]string{{"RPUSH {b}log first", moved}, {"MULTI", "+OK", "RPUSH {b}log first", moved, "EXEC", execAbort}} {
		follower := dialTestClient(t, s.findFollowers()[0].address)
		follower.requireExchange(earlier...)
		require.Equal(t, moved, follower.runInLockstep("RPUSH {b}log second"))
		require.Equal(t, "*1 :0", follower.runInLockstep("EXISTS {c}other"))
	}
	leader.requireExchange("LLEN {b}log", ":0")
}

func TestRequestsThatAHandoverDropsAreForwarded(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	watching := s.connect()
	watching.requireExchange("WATCH {b}watched", "+OK")
	s.holdWrites(slotOfC)
	// The held commands keep their connections from proposing the requests before them.
	client.send("MULTI", "INCR {b}k", "EXEC", "SET {c}k 1")
	watching.send("EXISTS {b}watched", "SET {c}k 1")
	s.waitForOperations(slotOfB, 3)
	s.failOver()
	client.requireReplies("+OK", queued, "*1 :1")
	watching.requireReplies(":0")
	s.connect().requireExchange("GET {b}k", "$1 1")
}

func TestStoppingNodeFinishesItsForwardedTransactions(t *testing.T) {
	s, _, follower, _ := startForwardingShard(t)
	stopping := s.findFollowers()[0]
	forwardTransactionMethod.Handle(s.findLeader().server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
		go stopping.server.Close()
		<-stopping.server.lifetime.Done()
		return forwardingResult{Reply: []byte("*1\r\n:1\r\n")}, nil
	})
	require.Equal(t, "*1 :1", follower.runInLockstep("INCR {b}k"))
}

// Such a transaction may have lost its WATCH, and a large command divides its pipeline like that of phpredis.
func TestTransactionOfNodeRedisIsNotForwarded(t *testing.T) {
	s, _, _, moved := startForwardingShard(t)
	follower := dialTestClient(t, s.findFollowers()[0].address).switchToRESP3()
	follower.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "MULTI", "+OK")
	follower.requireExchange("SET {b}k 1", moved, "EXEC", execAbort)
}

func TestForwardedTransactionPublishes(t *testing.T) {
	_, subscriber, follower, _ := startForwardingShard(t)
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	require.Equal(t, "*2 :1 :1", follower.runInLockstep("INCR {b}k", "SPUBLISH {b}news text"))
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $4 text")
}

// sendAndDisconnect gives node a connection that already holds commands and the end of file, as after a pause.
func sendAndDisconnect(t *testing.T, node *testNode, commands ...string) *testClient {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client := dialTestClient(t, listener.Addr().String())
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	client.send(commands...)
	require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
	raw, err := accepted.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		waitUntil(t, "the end of file has arrived", func() bool { return clientconn.HasPeerClosed(int(descriptor)) })
	}))
	node.server.admitConnection(accepted)
	return client
}

func TestWriteOfAClosedConnectionIsNotForwarded(t *testing.T) {
	s, leader, _, moved := startForwardingShard(t)
	follower := s.findFollowers()[0]
	leader.requireExchange("SET {b}k new", "+OK")
	sendAndDisconnect(t, follower, "CLIENT SETINFO LIB-NAME redis-py", "MULTI", "SET {b}k old", "EXEC").requireReplies("+OK", "+OK", moved, execAbort)
	sendAndDisconnect(t, follower, "CLIENT SETINFO LIB-NAME ioredis", "READONLY", "SET {b}k old").requireReplies("+OK", "+OK", moved)
	sendAndDisconnect(t, follower, "FLUSHALL", "DBSIZE").requireReplies("-"+errClientDisconnected.Error(), ":1")
	leader.requireExchange("GET {b}k", "$3 new")
}

func TestDisconnectEndsTheForwardingBeforeTheNextCall(t *testing.T) {
	for _, commands := range [][]string{
		{"CLIENT SETINFO LIB-NAME redis-py", "MULTI", "SET {b}k old", "EXEC"},
		{"CLIENT SETINFO LIB-NAME ioredis", "READONLY", "SET {b}k old", "SET {c}k old"},
	} {
		s, leader, client, _ := startForwardingShard(t)
		client.requireExchange("PING", "+PONG")
		follower, other := s.findFollowers()[0].server, s.findFollowers()[1]
		descriptor, leaderAddress := follower.listClients()[0].socket.Descriptor, s.findLeader().peerAddress
		// The first call goes to a node that names the leader once the client has closed the connection.
		isCalled, isClosed := make(chan struct{}, len(commands)), make(chan struct{})
		forwardTransactionMethod.Handle(other.server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
			isCalled <- struct{}{}
			select {
			case <-isClosed:
			case <-t.Context().Done():
			}
			return forwardingResult{Leader: leaderAddress}, nil
		})
		follower.config.View.ObserveLeader(0, other.peerAddress, math.MaxUint32)
		client.send(commands...)
		waitUntil(t, "the first call has arrived", func() bool { return len(isCalled) > 0 })
		require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
		waitUntil(t, "the end of file has arrived", func() bool { return clientconn.HasPeerClosed(descriptor) })
		close(isClosed)
		for range commands {
			client.receive()
		}
		leader.requireExchange("EXISTS {b}k", ":0", "EXISTS {c}k", ":0")
	}
}

func TestForwardedRefusalOfPHPRedisIsNoMissingKey(t *testing.T) {
	s, watcher, _, _ := startForwardingShard(t)
	watcher.requireExchange("WATCH {b}k", "+OK")
	forwardTransactionMethod.Handle(s.failOver().server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
		return forwardingResult{Reply: []byte("-" + keyspace.ErrRestoring.Error() + "\r\n")}, nil
	})
	expected := "-CLUSTERDOWN: " + keyspace.ErrRestoring.Error()
	watcher.requireExchange("GET {b}k", expected)
	watcher.requireExchange("INCR {b}k", expected)

	// A follower passes a read of a slot that has just moved to its leader.
	s.handOff(slotOfC)
	reader := dialTestClient(t, s.findFollowers()[0].address)
	reader.requireExchange("READONLY", "+OK")
	waitUntil(t, "the follower forwards the read", func() bool { return reader.call("GET {c}k") == expected })
}

// libvalkey resends a command after any error that starts with CLUSTERDOWN.
func TestErrorOfAScriptGetsNoRefusalPrefix(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	const script, expected = "EVAL redis.call('incr',KEYS[1]);return{err='UNAVAILABLE\\32item'} 1 {b}k", "-UNAVAILABLE item"
	client.requireExchange(script, expected)
	client.requireExchange("WATCH {b}k", "+OK")
	s.failOver()
	client.requireExchange(script, expected)
	client.requireExchange("GET {b}k", "$1 2")
}

func TestForwardedTransactionBypassesNoWatchOfPHPRedisOnTheLeader(t *testing.T) {
	_, leader, follower, moved := startForwardingShard(t)
	leader.requireExchange("WATCH {b}k", "+OK")
	require.Equal(t, "*1 :1", follower.runInLockstep("INCR {b}k"))
	for _, text := range []string{"UNWATCH", "READONLY", "WATCH {c}k", "UNWATCH", "WATCH {b}k"} {
		leader.requireExchange(text, "+OK")
	}
	require.Equal(t, "*1 :1", follower.runInLockstep("INCR {c}k"))
	require.Equal(t, moved, follower.runInLockstep("INCR {b}k"))
	leader.requireExchange("GET {b}k", "$1 1")
}

func TestTimeoutOfAResponsiveLeaderSuspendsNoForwarding(t *testing.T) {
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: 50 * time.Millisecond})
	leader, follower := s.findLeader(), s.findFollowers()[0].server
	forwardTransactionMethod.Handle(leader.server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
		<-t.Context().Done()
		return forwardingResult{}, nil
	})
	// A stall of the test can also fail the ping.
	waitUntil(t, "a call times out without a suspension", func() bool {
		follower.forwarding.failedAt.Clear()
		_, err := follower.callLeader(leader.peerAddress, 1, forwardedTransaction{}, func() bool { return false })
		return err != nil && !follower.forwarding.isSuspended(leader.peerAddress)
	})
}
