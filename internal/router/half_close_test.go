package router_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testClient) closeOutput() { require.NoError(c.t, c.conn.(*net.TCPConn).CloseWrite()) }

// connectClosedClient returns a client whose commands and end of file have arrived when the router accepts it.
func (r *testRouter) connectClosedClient(commands ...string) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.t, err)
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(r.t, err)
	client := newTestClient(r.t, conn)
	client.sendCommands(commands...)
	client.closeOutput()
	time.Sleep(100 * time.Millisecond)
	go func() { _ = r.Serve(listener) }() // A failure shows in the client.
	return client
}

func TestHalfClosedConnectionGetsItsReadsAndRefusalsOfItsWrites(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	observer := r.connectClient()
	observer.requireExchange("SET {a}k 1", "+OK", "SET {b}k 2", "+OK")
	const refusal = "-UNAVAILABLE the client has closed its side..."
	for _, exchange := range [][2][]string{
		{{"PING", "GET {b}k", "INCR {b}k", "GET {b}k", "GET {a}k"}, {"+PONG", "$1 2", refusal, "-UNAVAILABLE...", "$1 1"}},
		{{"HELLO 3", "DBSIZE", "GET {a}k", "SET {a}k 3"}, {"%7...", ":2", "$1 1", refusal}},
		{{"MULTI", "INCR {a}k", "EXEC"}, {"+OK", "+QUEUED", "-..."}},
		{{"PING", "FLUSHALL"}, {"+PONG", "-UNAVAILABLE..."}},
		{{"PING", "SCRIPT FLUSH"}, {"+PONG", "-UN..."}},
		{{"SUBSCRIBE c"}, {"*3 $9 subscribe $1 c :1"}},
	} {
		client := r.connectClosedClient(exchange[0]...)
		client.requireReplies(exchange[1]...)
		client.requireClosed()
	}
	observer.requireExchange("GET {a}k", "$1 1", "GET {b}k", "$1 2")
}

func TestHalfCloseEndsAWaitingWriteWithItsTrueOutcome(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	writing, blocked := r.connectClient(), r.connectClient()
	blocked.sendCommands("BLPOP {a}list 0", "INCR {a}k")
	r.waitUntilBlocked(1)
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Kill(nodes...)
	time.Sleep(time.Second)
	writing.sendCommands("INCR {b}k", "INCR {b}k", "GET {a}k")
	time.Sleep(time.Second)
	writing.closeOutput()
	blocked.closeOutput()
	writing.requireReplies("-UNAVAILABLE...", "-UNAVAILABLE...", "$-1")
	writing.requireClosed()
	blocked.requireReplies("*-1")
	blocked.requireClosed()
	r.cluster.Start(nodes...)
	r.connectClient().requireExchange("EXISTS {a}k", ":0", "EXISTS {b}k", ":0")
}
