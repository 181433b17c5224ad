package router_test

import (
	"crypto/sha1"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/router/routertest"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// This test starts a program.
func init() { simulator.UseRealTime(TestSignalReplacesTheProcess) }

// replaceRouter returns once r has handed over all its connections and has stopped.
func (r *testRouter) replaceRouter() *testRouter {
	next := startTestRouter(r.t, r.cluster, router.Config{RequestTimeout: r.requestTimeout})
	require.NoError(r.t, routertest.HandOver(r.t.Context(), r.Router, next.Router, func() {}))
	r.stop()
	return next
}

func TestHandoverKeepsEveryKindOfSession(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, queuing, conflicting, incomplete := r.connectClient(), r.connectClient(), r.connectClient(), r.connectClient()
	caching, subscriber, reader, expiring := r.connectClient(), r.connectClient(), r.connectClient(), r.connectClient()
	writer.requireExchange("CLIENT SETNAME shop", "+OK", "EVAL return~7 1 {b}k", ":7", "XADD {b}stream 1-0 f v", "$3 1-0")
	id := writer.callCommand("CLIENT ID")
	queuing.requireExchange("WATCH {b}unchanged", "+OK", "MULTI", "+OK", "INCR {b}count", "+QUEUED")
	conflicting.requireExchange("WATCH {b}changed", "+OK")
	caching.requireExchange("HELLO 3", "%7...", "CLIENT TRACKING ON", "+OK", "GET {a}cached", "_")
	subscriber.requireExchange("SSUBSCRIBE {a}news", "*3...")
	start := time.Now()
	reader.sendCommands("XREAD BLOCK 0 STREAMS {b}stream $", "PING")
	expiring.sendCommands("BLPOP {a}list {b}list 5")
	_, err := io.WriteString(incomplete.conn, "*2\r\n$4\r\nECHO\r\n$4\r\nha")
	require.NoError(t, err)
	time.Sleep(2 * time.Second)

	r = r.replaceRouter().replaceRouter()
	writer.requireExchange("CLIENT ID", id, "CLIENT GETNAME", "$4 shop", "SET {b}changed 1", "+OK", "XADD {b}stream 2-0 f v", "$3 2-0",
		fmt.Sprintf("EVALSHA %x 1 {a}k", sha1.Sum([]byte("return 7"))), ":7")
	require.Equal(t, ":9", r.connectClient().callCommand("CLIENT ID"))
	queuing.requireExchange("INCR {b}count", "+QUEUED", "EXEC", "*2 :1 :2")
	conflicting.requireExchange("MULTI", "+OK", "INCR {b}count", "+QUEUED", "EXEC", "*-1")
	reader.requireReplies("*1 *2 $9 {b}stream *1 *2 $3 2-0...", "+PONG")
	caching.requireReplies(">2 $10 invalidate _")
	caching.requireExchange("GET {a}cached", "_")
	expiring.requireReplies("*-1")
	require.GreaterOrEqual(t, time.Since(start), 4500*time.Millisecond)
	requireVirtualDurationBelow(t, time.Since(start), 5500*time.Millisecond)
	writer.requireExchange("SET {a}cached 1", "+OK", "SPUBLISH {a}news hi", ":1")
	caching.requireReplies(">2 $10 invalidate *1 $9 {a}cached")
	subscriber.requireReplies("*3 $8 smessage $7 {a}news $2 hi")
	_, err = io.WriteString(incomplete.conn, "lf\r\n")
	require.NoError(t, err)
	incomplete.requireReplies("$4 half")
}

func TestHandoverContinuesAPipelineInOrder(t *testing.T) {
	const commandCount = 10 * router.MaxQueuedCount
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.sendCommands(slices.Repeat([]string{"INCR {b}k"}, commandCount)...)
	client.requireReplies(":1")
	r = r.replaceRouter()
	for count := 2; count <= commandCount; count++ {
		client.requireReplies(fmt.Sprint(":", count))
	}
	require.NotZero(t, r.GetMetric("commands_total"))
}

func TestHandoverLosesAndRepeatsNoMessage(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	subscriber, publisher := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	subscriber.requireExchange("SSUBSCRIBE news", "*3...")
	var isDone atomic.Bool
	go func() {
		for number := 100_000; !isDone.Load(); number++ {
			publisher.callCommand(fmt.Sprint("SPUBLISH news ", number))
		}
		publisher.sendCommands("SPUBLISH news last")
	}()
	for range 10 {
		r = r.replaceRouter()
	}
	isDone.Store(true)
	for number, message := 100_000, subscriber.receiveReply(); !strings.HasSuffix(message, "last"); number++ {
		require.Equal(t, fmt.Sprint("*3 $8 smessage $4 news $6 ", number), message)
		message = subscriber.receiveReply()
	}
}

func TestHandoverWaitsForAWriteInDoubt(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	client, nodes := r.connectClient(), append(r.cluster.FindFollowers(0), r.cluster.FindLeader(0))
	client.requireExchange("HELLO 2", "*14...", "SET {b}k 1", "+OK")
	next := startTestRouter(t, r.cluster, router.Config{})
	r.cluster.Pause(nodes...)
	client.sendCommands("SET {b}k 2")
	time.Sleep(100 * time.Millisecond)
	go func() { _ = routertest.HandOver(t.Context(), r.Router, next.Router, func() {}) }() // A failure shows in the count of clients.
	client.requireReplies("-UNKNOWNOUTCOME...")
	time.Sleep(10 * time.Second)
	client.requireExchange("INCR {a}k", ":1")
	require.Zero(t, next.GetMetric("connected_clients"))
	r.cluster.Resume(nodes...)
	r.waitUntil("the connection has been handed over", func() bool { return next.GetMetric("connected_clients") == 1 })
	client.requireExchange("INCR {a}k", ":2")
}

func TestSignalReplacesTheProcess(t *testing.T) {
	directory := t.TempDir()
	systemd, err := net.ListenPacket("unixgram", filepath.Join(directory, "notify"))
	require.NoError(t, err)
	defer systemd.Close()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1, Environment: []string{"NOTIFY_SOCKET=" + systemd.LocalAddr().String()}})
	configPath, httpAddress := filepath.Join(directory, "router.toml"), fmt.Sprint("127.0.0.1:", cluster.BasePort+40)
	require.NoError(t, os.WriteFile(configPath, nil, 0o600))
	running := cluster.StartRouter("--config", configPath, "--http-listen", httpAddress, "--request-timeout", "1m")
	r := &testRouter{t: t, address: running.ClientAddress}
	client, first := r.connectClient(), cluster.GetHandle(running)
	client.requireExchange("WATCH k", "+OK", "MULTI", "+OK", "INCR k", "+QUEUED")

	require.NoError(t, os.WriteFile(configPath, []byte("max-clients = -1"), 0o600))
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGUSR2))
	r.waitUntil("the restart has failed", func() bool {
		return strings.Contains(process.ReadLogTail(cluster.GetLogPath(running), 5), "goes on serving")
	})
	require.NoError(t, os.WriteFile(configPath, nil, 0o600))
	for range 2 {
		cluster.ReplaceRouter(running)
		message := make([]byte, 64)
		byteCount, _, err := systemd.ReadFrom(message)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("MAINPID=", cluster.GetHandle(running).PID), string(message[:byteCount]))
	}
	r.waitUntil("the first process has exited", func() bool { return !first.IsRunning() })
	client.requireExchange("EXEC", "*1 :1")
	response, err := http.Get("http://" + httpAddress + "/readyz")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestHandoverKeepsAQueuedPublishAndARejectedWatch(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	publisher, watcher := r.connectClient(), r.connectClient()
	publisher.requireExchange("MULTI", "+OK", "PUBLISH news hi", "+QUEUED")
	watcher.requireExchange("WATCH {b}k", "+OK", "WATCH {a}k {b}k", "-CROSSSLOT...")
	r.replaceRouter().connectClient().requireExchange("SUBSCRIBE news", "*3...")
	publisher.requireExchange("EXEC", "*1 :1")
	watcher.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "-EXECABORT...")
}
