package router_test

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// With two shards, shard 0 owns the tags b (slot 3300) and c, and shard 1 the tags a and d.
const slotOfB = "3300"

func TestMain(m *testing.M) { clustertest.SimulateTests(m) }

// requireVirtualTime skips a test whose result depends on a timeout of the product, in the run with the race detector.
func requireVirtualTime(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("in real time, a loaded machine can exceed the timeouts that the test depends on")
	}
}

type testRouter struct {
	*router.Router
	t       *testing.T
	cluster *clustertest.Cluster
	address string
	// requestTimeout is that of the router's Config.
	requestTimeout time.Duration
	// stop closes the router, and requires that its connections have returned all memory.
	stop func()
}

func startTwoShards(t *testing.T, config router.Config) *testRouter {
	return startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2}), config)
}

func startTestRouter(t *testing.T, cluster *clustertest.Cluster, config router.Config) *testRouter {
	config.Shards.Seeds = cluster.ListSeeds()
	r, err := router.New(config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = r.Serve(listener) }() // A failure shows in the clients.
	stop := sync.OnceFunc(func() {
		r.Close()
		require.Zero(t, r.GetMetric("client_memory_bytes"), "client memory after Close")
		require.Eventually(t, func() bool { return r.GetMetric("listener_memory_bytes") == 0 }, clustertest.WaitTimeout, time.Millisecond)
	})
	t.Cleanup(stop)
	return &testRouter{Router: r, t: t, cluster: cluster, address: listener.Addr().String(), requestTimeout: config.RequestTimeout, stop: stop}
}

func (r *testRouter) waitUntil(description string, isMet func() bool) {
	r.t.Helper()
	require.Eventually(r.t, isMet, clustertest.WaitTimeout, time.Millisecond, description)
}

// readNodeMetric takes the name of a metric with one series, without its prefix.
func (r *testRouter) readNodeMetric(node *clustertest.Process, name string) int {
	r.t.Helper()
	response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
	require.NoError(r.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	match := regexp.MustCompile(`(?m)^slotkv_` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(body)
	require.NotNil(r.t, match, "metric %s", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(r.t, err)
	return int(value)
}

// requireVirtualDurationBelow checks nothing in real time, where a duration includes the wait for a processor.
func requireVirtualDurationBelow(t *testing.T, duration, limit time.Duration, description ...any) {
	t.Helper()
	if simulator.IsActive() {
		require.Less(t, duration, limit, description...)
	}
}

type testClient struct {
	t      *testing.T
	conn   net.Conn
	reader *resp.ReplyReader
}

func (r *testRouter) connectClient() *testClient {
	conn, err := net.Dial("tcp", r.address)
	require.NoError(r.t, err)
	return newTestClient(r.t, conn)
}

func newTestClient(t *testing.T, conn net.Conn) *testClient {
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(2*clustertest.WaitTimeout)))
	return &testClient{t: t, conn: conn, reader: resp.NewReplyReader(conn)}
}

// sendCommands writes all commands in one call. Spaces separate their arguments, in which a tilde stands for a space.
func (c *testClient) sendCommands(commands ...string) {
	c.t.Helper()
	var encoded []byte
	for _, text := range commands {
		args := strings.Split(text, " ")
		for index := range args {
			args[index] = strings.ReplaceAll(args[index], "~", " ")
		}
		encoded = wire.AppendCommand(encoded, args...)
	}
	_, err := c.conn.Write(encoded)
	require.NoError(c.t, err)
}

func (c *testClient) receiveReply() string {
	c.t.Helper()
	encoded, err := c.reader.ReadRaw()
	require.NoError(c.t, err)
	return strings.TrimSuffix(strings.ReplaceAll(string(encoded), "\r\n", " "), " ")
}

func (c *testClient) callCommand(text string) string {
	c.t.Helper()
	c.sendCommands(text)
	return c.receiveReply()
}

// requireReplies compares only the prefix of an expected reply that ends in "...".
func (c *testClient) requireReplies(expectedReplies ...string) {
	c.t.Helper()
	for index, expected := range expectedReplies {
		reply := c.receiveReply()
		prefix, isPrefix := strings.CutSuffix(expected, "...")
		require.True(c.t, reply == expected || isPrefix && strings.HasPrefix(reply, prefix),
			"reply %d is %.300q, expected %.300q", index, reply, expected)
	}
}

// requireExchange pipelines the commands at even indexes, and expects the replies at odd ones.
func (c *testClient) requireExchange(pairs ...string) {
	c.t.Helper()
	var commands, replies []string
	for index := 0; index < len(pairs); index += 2 {
		commands, replies = append(commands, pairs[index]), append(replies, pairs[index+1])
	}
	c.sendCommands(commands...)
	c.requireReplies(replies...)
}

func (c *testClient) requireClosed() {
	c.t.Helper()
	reply, err := c.reader.ReadRaw()
	require.ErrorIs(c.t, err, io.EOF, "reply %.100q", reply)
}
