package router_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// filteredDialer stops the traffic from some addresses to a router.
type filteredDialer struct{ blockedAddresses sync.Map }

type filteredConn struct {
	net.Conn
	dialer   *filteredDialer
	isClosed atomic.Bool
}

func (d *filteredDialer) dialNode(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return bridgeConnection(&filteredConn{Conn: conn, dialer: d})
}

// bridgeConnection returns a socket for a router's event loop, whose bytes pass through wrapped.
func bridgeConnection(wrapped net.Conn) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	for _, ends := range [][2]net.Conn{{wrapped, accepted}, {accepted, wrapped}} {
		go func() {
			// The wrappers keep io.Copy from a splice that bypasses wrapped. Any error ends the connection.
			_, _ = io.Copy(struct{ io.Writer }{ends[0]}, struct{ io.Reader }{ends[1]})
			_ = ends[0].Close()
		}()
	}
	return dialed, nil
}

func (c *filteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.isBlocked() && !c.isClosed.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return count, err
}

func (c *filteredConn) isBlocked() bool {
	_, isBlocked := c.dialer.blockedAddresses.Load(c.RemoteAddr().String())
	return isBlocked
}

func (c *filteredConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func TestFollowerRelaysTheStreamOfAnUnreachableLeader(t *testing.T) {
	var dialer filteredDialer
	config := router.Config{Shards: shardclient.Config{Dial: dialer.dialNode}}
	r := startTwoShards(t, config)
	client, leader, value := r.connectClient(), r.cluster.FindLeader(0), strings.Repeat("v", 3<<20)
	client.requireExchange("INCR {b}k", ":1", "WATCH {b}watched", "+OK")
	dialer.blockedAddresses.Store(leader.ClientAddress, true)
	client.requireExchange("INCR {b}k", ":2")
	client.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :3")
	client.requireExchange("SET {b}large "+value, "+OK", "GETDEL {b}large", fmt.Sprint("$", len(value), " ", value))
	startTestRouter(t, r.cluster, config).connectClient().requireExchange("INCR {b}k", ":4")
	for index, follower := range r.cluster.FindFollowers(0) {
		r.cluster.Pause(follower)
		client.requireExchange("INCR {b}k", fmt.Sprint(":", 5+index))
		r.cluster.Resume(follower)
		r.cluster.WaitUntilReady()
	}
	require.Equal(t, leader, r.cluster.FindLeader(0))
	r.cluster.Stop(leader)
	client.requireExchange("INCR {b}k", ":7")
}

func TestLargeReplyOutlastsTheFailureOfItsNode(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client, value := r.connectClient(), strings.Repeat("v", 8<<20)
	for _, test := range []struct{ command, expected string }{
		{"GET {b}k", fmt.Sprint("$", len(value), " ", value)},
		{"GETDEL {b}k", "-UNKNOWNOUTCOME..."},
	} {
		// The first read of a tracked key runs on the leader.
		client.requireExchange("HELLO 3", "%7...", "SET {b}k "+value, "+OK", "CLIENT TRACKING ON", "+OK")
		leader := r.cluster.FindLeader(0)
		client.sendCommands(test.command, "CLIENT TRACKING OFF", "PING")
		for start := time.Now(); r.GetMetric("client_memory_bytes") < 3<<19; time.Sleep(50 * time.Microsecond) {
			require.Less(t, time.Since(start), clustertest.WaitTimeout, "the router has not received the start of the reply")
		}
		r.cluster.Kill(leader)
		client.requireReplies(test.expected, "+OK", "+PONG")
		r.cluster.Start(leader)
		r.cluster.WaitUntilReady()
	}
}

func TestQueueOfLargeWritesSucceedsWithinALongTimeout(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1}), longTimeout)
	command := "SET {b}k " + strings.Repeat("v", 2<<20)
	r.connectClient().requireExchange("SET {b}k v", "+OK")
	var writers sync.WaitGroup
	for range 48 {
		client := r.connectClient()
		writers.Go(func() { assert.Equal(t, "+OK", client.callCommand(command)) })
	}
	writers.Wait()
}

func TestQueueOfLargeWritesIsAnsweredWithinTheTimeout(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	timeout := clustertest.WaitTimeout
	if simulator.IsActive() {
		timeout = 300 * time.Millisecond
	}
	r, value := startTestRouter(t, cluster, router.Config{RequestTimeout: timeout}), strings.Repeat("v", 2<<20)
	r.connectClient().requireExchange("SET {b}k v", "+OK")
	var writers sync.WaitGroup
	replies, durations := make([]string, 48), make([]time.Duration, 48)
	for index := range replies {
		client := r.connectClient()
		writers.Go(func() {
			client.sendCommands(fmt.Sprint("SET {b}", index, " ", value))
			start := time.Now()
			replies[index] = client.receiveReply()
			durations[index] = time.Since(start)
		})
	}
	writers.Wait()
	require.Contains(t, replies, "+OK")
	client := r.connectClient()
	for index, reply := range replies {
		requireVirtualDurationBelow(t, durations[index], timeout+100*time.Millisecond)
		require.Regexp(t, `^\+OK|the command was not executed$|^-OOM`, reply)
		client.requireExchange(fmt.Sprint("EXISTS {b}", index), map[bool]string{true: ":1", false: ":0"}[reply == "+OK"])
	}
}

func TestOnlyTheWriteWithALostReplyIsReportedAsApplied(t *testing.T) {
	requireVirtualTime(t)
	var dialer filteredDialer
	r := startTwoShards(t, router.Config{Shards: shardclient.Config{Dial: dialer.dialNode}})
	client := r.connectClient()
	client.requireExchange("SETRANGE {b}large 1999999 v", ":2000000")
	dialer.blockedAddresses.Store(r.cluster.FindLeader(0).ClientAddress, true)
	client.requireExchange("GETDEL {b}large", "-UNKNOWNOUTCOME the command has taken effect...",
		"INCR {b}k", "-UNKNOWNOUTCOME the slot's leader did not answer...")
}
