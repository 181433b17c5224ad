package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/forwarding"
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

func TestMalformedForwardedTransactionIsRefused(t *testing.T) {
	leader := startTestShard(t, Config{}).findLeader().server
	for _, commands := range [][]string{{}, {""}, {"FLUSHALL"}, {"DBSIZE"}, {"GET {b}k", "QUIT"}, {"GET {b}k", "GET {c}k"}, {"GET"}, {"NOSUCH k"}} {
		var request forwarding.Request
		for _, text := range commands {
			request.Commands = append(request.Commands, bytes.Fields([]byte(text)))
		}
		_, err := leader.serveForwardedRequest(t.Context(), request)
		require.Error(t, err, "%q", commands)
	}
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
	s, client, former := startWatchOnFormerLeader(t, Config{})
	commands, leader, follower := []string{"SET {b}k old", "SET {c}k old"}, s.connect(), former.server
	other := s.findFollowers()[0]
	if other == former {
		other = s.findFollowers()[1]
	}
	descriptor, leaderAddress := follower.listClients()[0].socket.Descriptor, s.findLeader().peerAddress
	// The first call goes to a node that names the leader once the client has closed the connection.
	isCalled, isClosed := make(chan struct{}, len(commands)), make(chan struct{})
	forwarding.HandleRequests(other.server.config.Endpoint, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		isCalled <- struct{}{}
		select {
		case <-isClosed:
		case <-t.Context().Done():
		}
		return forwarding.Result{Leader: leaderAddress}, nil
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

func TestForwardedRefusalOfPHPRedisIsNoMissingKey(t *testing.T) {
	s, watcher, _, _ := startForwardingShard(t)
	watcher.requireExchange("WATCH {b}k", "+OK")
	forwarding.HandleRequests(s.failOver().server.config.Endpoint, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		return forwarding.NewErrorResult(outcome.Classify(keyspace.ErrRestoring)), nil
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

// startWatchOnFormerLeader returns the only client of a node that has lost its leadership since the client's WATCH.
func startWatchOnFormerLeader(t *testing.T, config Config, greeting ...string) (s *testShard, client *testClient, former *testNode) {
	config.Endpoint, config.ForwardingTimeout = &transport.Endpoint{}, testTimeout
	s = startTestShard(t, config)
	client, former = s.connect(), s.findLeader()
	client.requireExchange(append(greeting, "PING", "+PONG", "WATCH {b}k", "+OK")...)
	s.failOver()
	return s, client, former
}

// The leader runs a forwarded command with the application role, so only the first node can refuse it.
func TestForwardedCommandNeedsThePermissionsOfItsClient(t *testing.T) {
	users, passwords := createUsers(t)
	_, client, _ := startWatchOnFormerLeader(t, Config{Users: users}, "AUTH read-only "+passwords[auth.RoleReadOnly], "+OK")
	for _, text := range []string{"SET {b}k 1", "EVAL redis.call('incr',KEYS[1]) 1 {b}k", "ONCE {b}token 60 INCR {b}k"} {
		require.Contains(t, client.call(text), "-NOPERM", text)
	}
	require.Contains(t, client.call("EVAL_RO redis.call('incr',KEYS[1]) 1 {b}k"), "-ERR")
	client.requireExchange("EXISTS {b}k", ":0")
}

func TestFailedForwardingIsUnknownAndLetsTheClientRestart(t *testing.T) {
	s, client, _ := startWatchOnFormerLeader(t, Config{})
	forwarding.HandleRequests(s.findLeader().server.config.Endpoint, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		return forwarding.Result{}, errors.New("injected failure")
	})
	client.requireExchange("INCR {b}k", "-"+forwarding.ErrNoAnswer.Error())
	client.requireExchange("WATCH {b}k", "-"+errStaleWatch.Error())
	client.requireExchange("WATCH {b}k", formatMoved(slotOfB, s.findLeader().address))
}

// The node cannot tell whether the client has read a redirect, wherever the network divides a pipeline.
func TestForwardedCommandOvertakesNoRedirectedCommand(t *testing.T) {
	s, redirected, _, _ := startForwardingShard(t)
	startForwardingOwner(t, s.findLeader())
	redirected.requireExchange("RPUSH {a}log first", formatMoved(15495, foreignAddress))
	redirected.requireExchange("WATCH {b}k", "+OK", "RPUSH {a}log second", "-"+watchingText)
	s.connect().requireExchange("WATCH {b}k", "+OK", "RPUSH {a}log second", "+forwarded")
}

func TestCommandThatAHandoverDropsIsForwardedUnderWatch(t *testing.T) {
	s, watching, _, _ := startForwardingShard(t)
	watching.requireExchange("WATCH {b}watched", "+OK")
	s.holdWrites(slotOfC)
	// The held command keeps its connection from proposing the request before it.
	watching.send("EXISTS {b}watched", "SET {c}k 1")
	s.waitForOperations(slotOfB, 2)
	s.failOver()
	watching.requireReplies(":0")
}

func TestStoppingNodeFinishesItsForwardedCommands(t *testing.T) {
	s, client, stopping := startWatchOnFormerLeader(t, Config{})
	forwarding.HandleRequests(s.findLeader().server.config.Endpoint, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		go stopping.server.Close()
		<-stopping.server.lifetime.Done()
		return forwarding.Result{Reply: []byte(":1\r\n")}, nil
	})
	client.requireExchange("INCR {b}k", ":1")
}

// Its client may hold a WATCH on another connection.
func TestUnwatchedTransactionIsNeverForwarded(t *testing.T) {
	s, leader, _, moved := startForwardingShard(t)
	for _, library := range []string{"node-redis", "redis-py", "phpredis"} {
		follower := dialTestClient(t, s.findFollowers()[0].address)
		follower.requireExchange("CLIENT SETINFO LIB-NAME "+library, "+OK", "MULTI", "+OK")
		follower.requireExchange("SET {b}k 1", moved, "EXEC", execAbort)
	}
	leader.requireExchange("EXISTS {b}k", ":0")
}

func TestForwardedWriteWithTooLargeAReplyIsRolledBack(t *testing.T) {
	s, client, _ := startWatchOnFormerLeader(t, Config{}, "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	leader := s.connect()
	leader.requireExchange("SETRANGE {b}large 300000 x", ":300001")
	client.requireExchange("EVAL redis.call('incr','{b}k');return(redis.call('get',KEYS[1])) 1 {b}large", "-"+watchingText)
	leader.requireExchange("EXISTS {b}k", ":0")
}

func TestForwardedCommandOvertakesNoStreamReader(t *testing.T) {
	s, client, _ := startWatchOnFormerLeader(t, Config{})
	waiter := s.connect()
	waiter.requireExchange("XGROUP CREATE {b}s group $ MKSTREAM", "+OK")
	for index, read := range []string{"XREAD BLOCK 0 STREAMS {b}s $", "XREADGROUP GROUP group consumer BLOCK 0 STREAMS {b}s >"} {
		s.waitForBlockedClients(0)
		waiter.send(read)
		s.waitForBlockedClients(1)
		id := fmt.Sprint("1-", index)
		client.requireExchange("XADD {b}s "+id+" field value", "$3 "+id, "XDEL {b}s "+id, ":1")
		require.Contains(t, waiter.receive(), id)
	}
}

func TestForwardedCommandOvertakesNoBlockedClient(t *testing.T) {
	s, client, _ := startWatchOnFormerLeader(t, Config{})
	waiter := s.connect()
	waiter.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	client.requireExchange("RPUSH {b}list a", ":1", "LPOP {b}list", "$-1")
	waiter.requireReplies("*2 $7 {b}list $1 a")
}
