package router_test

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
)

func TestWritesApplyOnceAndInOrderThroughAPauseOfTheLeader(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, leader := r.connectClient(), r.cluster.FindLeader(0)
	client.sendCommands(slices.Repeat([]string{"INCR {b}k"}, 600)...)
	client.requireReplies(":1")
	r.cluster.Pause(leader)
	for count := 2; count <= 600; count++ {
		client.requireReplies(fmt.Sprint(":", count))
	}
	client.requireExchange("INCR {b}k", ":601")
	r.cluster.Resume(leader)
	client.requireExchange("INCR {b}k", ":602")
	require.Contains(t, client.callCommand("SLOWLOG GET -1"), "$4 INCR $4 {b}k $20 (slot 3300, shard 0)")
}

// pauseShard returns once the router sends nothing to shard 0, and long before it refuses that shard at once.
func (r *testRouter) pauseShard() (resume func()) {
	nodes, client := append(r.cluster.FindFollowers(0), r.cluster.FindLeader(0)), r.connectClient()
	client.requireExchange("HELLO 2", "*14...", "SET {b}warm 1", "+OK", "SET {a}warm 1", "+OK")
	r.cluster.Pause(nodes...)
	client.sendCommands("GET {b}warm")
	time.Sleep(250 * time.Millisecond)
	return func() {
		r.cluster.Resume(nodes...)
		client.receiveReply()
		r.waitUntil("the shard serves", func() bool { return client.callCommand("SET {b}warm 1") == "+OK" })
	}
}

func TestPipelineBeyondTheQueueWaitsForOneTimeout(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	resume, client := r.pauseShard(), r.connectClient()
	padding := slices.Repeat([]string{"PING", "+PONG"}, router.MaxQueuedCount)
	start := time.Now()
	client.requireExchange(slices.Concat(
		[]string{"HELLO 2", "*14...", "SET {b}k 1", "-UNAVAILABLE...", "INCR {a}k", ":1"}, padding,
		[]string{"SET {c}k 1", "-UNAVAILABLE..."}, padding,
		[]string{"SET {b}k 2", "-" + router.ErrEarlierRefusal.Error(), "INCR {a}k", ":2"},
	)...)
	requireVirtualDurationBelow(t, time.Since(start), shardclient.DefaultTimeout*5/4)
	resume()
	client.requireExchange("EXISTS {b}k", ":0", "EXISTS {c}k", ":0")
}

func TestNoKindOfCommandPassesARefusedOne(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	resume, client, refused := r.pauseShard(), r.connectClient(), "-"+router.ErrEarlierRefusal.Error()
	client.requireExchange("HELLO 2", "*14...", "GET {b}k", "-UNAVAILABLE...", "SET {b}k 1", refused, "BLPOP {b}list 0", refused)
	client.requireExchange("GET {b}k", "-UNAVAILABLE...", "MULTI", "+OK", "SET {b}k 1", "+QUEUED", "EXEC", refused, "FLUSHALL", refused)
	client.requireExchange("FLUSHALL", "-UN...", "SET {a}k 1", refused)
	client.requireExchange("SET {a}k 1", "+OK")
	client.requireExchange("WATCH {b}k", "-UNAVAILABLE...")
	resume()
	client.requireExchange("MULTI", "+OK", "SET {b}k 1", "+QUEUED", "EXEC", "*-1", "EXISTS {b}k", ":0")
}

func TestClosedConnectionLosesItsWaitingRequests(t *testing.T) {
	r := startTwoShards(t, router.Config{RequestTimeout: 5 * time.Second})
	resume, client := r.pauseShard(), r.connectClient()
	commandCount := r.GetMetric("commands_total")
	client.sendCommands(slices.Repeat([]string{"INCR {b}k"}, router.MaxQueuedCount+1)...)
	r.waitUntil("the queue is full", func() bool { return r.GetMetric("commands_total") == commandCount+router.MaxQueuedCount })
	require.NoError(t, client.conn.Close())
	time.Sleep(time.Second)
	resume()
	time.Sleep(time.Second)
	r.connectClient().requireExchange("EXISTS {b}k", ":0")
}

func TestRouterStartsAndFailsOverWithoutControllers(t *testing.T) {
	cluster := startTwoShards(t, longTimeout).cluster
	cluster.Kill(cluster.ListControllers()...)
	client := startTestRouter(t, cluster, longTimeout).connectClient()
	client.requireExchange("INCR {b}k", ":1")
	cluster.Kill(cluster.FindLeader(0), cluster.FindLeader(1))
	client.requireExchange("INCR {b}k", ":2", "INCR {a}k", ":1")
}

func TestStoredReplySurvivesAWatchLostInAFailover(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	requireExec := func(client *testClient, token, expected string) {
		t.Helper()
		client.requireExchange("MULTI", "+OK", "ONCE {b}"+token+" 600", "+QUEUED", "INCR {b}k", "+QUEUED", "EXEC", expected)
	}
	retrying, conflicting := r.connectClient(), r.connectClient()
	requireExec(retrying, "committed", "*2 +OK :1")
	retrying.requireExchange("WATCH {b}k", "+OK")
	conflicting.requireExchange("WATCH {b}k", "+OK")
	r.cluster.Kill(r.cluster.FindLeader(0), r.cluster.FindLeader(1))
	requireExec(retrying, "committed", "*2 +OK :1")
	requireExec(conflicting, "new", "*-1")
	retrying.requireExchange("INCR {b}k", ":2")
}

func TestStoppingRouterLetsAWatchedTransactionFinish(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	idle, watching, abandoning := r.connectClient(), r.connectClient(), r.connectClient()
	idle.requireExchange("PING", "+PONG")
	watching.requireExchange("WATCH {b}k", "+OK")
	abandoning.requireExchange("WATCH {b}k", "+OK")
	go r.stop()
	idle.requireClosed()
	watching.requireExchange("GET {b}k", "$-1")
	watching.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :1")
	watching.requireClosed()
	abandoning.requireClosed()
}

func TestNoCommandOfAnAlreadyClosedConnectionRuns(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	observer := r.connectClient()
	observer.requireExchange("RPUSH {b}list v", ":1")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	for _, text := range []string{"LPOP {b}list", "BLPOP {b}list 0", "FLUSHALL"} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		newTestClient(t, conn).sendCommands(text)
		require.NoError(t, conn.Close())
	}
	time.Sleep(10 * time.Millisecond)
	go func() { _ = r.Serve(listener) }() // A failure shows in the count of commands.
	r.waitUntil("the connections have ended", func() bool {
		return r.GetMetric("commands_total") == 4 && r.GetMetric("connected_clients") == 1
	})
	observer.requireExchange("LLEN {b}list", ":1")
}

// Replies must not extend a timeout that covers the whole pipeline.
func TestSlowPipelineEndsAtItsDeadlineWithTrueOutcomes(t *testing.T) {
	const timeout, commandCount = 500 * time.Millisecond, 200
	client := startTwoShards(t, router.Config{}).connectClient()
	client.requireExchange(fmt.Sprint("CLIENT SETTIMEOUT ", timeout.Milliseconds(), " PIPELINE"), "+OK")
	confirmedCount, refusedCount := 0, 0
	for iterationCount := 1000; refusedCount < commandCount/2; iterationCount *= 2 {
		script := fmt.Sprintf("EVAL for~i=1,%d~do~end~return~redis.call('incr',KEYS[1]) 1 {b}k", iterationCount)
		start := time.Now()
		client.sendCommands(slices.Repeat([]string{script}, commandCount)...)
		for range commandCount {
			if reply := client.receiveReply(); reply == fmt.Sprint(":", confirmedCount+1) {
				confirmedCount++
			} else {
				require.Contains(t, reply, "UNAVAILABLE")
				refusedCount++
			}
		}
		requireVirtualDurationBelow(t, time.Since(start), timeout)
	}
	client.requireExchange("INCRBY {b}k 0", fmt.Sprint(":", confirmedCount))
}

func TestTimeDoesNotDependOnAFailedShard(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	defer r.pauseShard()()
	for range 4 {
		client := r.connectClient()
		client.requireExchange("TIME", "*2...", "WATCH {a}k", "+OK", "TIME", "*2...")
		client.requireExchange("MULTI", "+OK", "SET {a}k 1", "+QUEUED", "EXEC", "*1 +OK")
	}
}

func TestLongDeclaredTimeoutOutlastsAShardThatIsDown(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("CLIENT SETTIMEOUT 60000", "+OK")
	resume := r.pauseShard()
	time.Sleep(shardclient.DefaultTimeout)
	r.connectClient().requireExchange("HELLO 2", "*14...", "INCR {b}k", "-UNAVAILABLE shard 0 has no reachable leader...")
	client.sendCommands("INCR {b}k")
	time.Sleep(2 * shardclient.DefaultTimeout)
	resume()
	client.requireReplies(":1")
}

func TestDeclaredTimeoutBoundsTheReplyAfterTheEndOfAWait(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("CLIENT SETTIMEOUT 500", "+OK", "SET {b}k 1", "+OK")
	requireDurationBelow(t, 800*time.Millisecond, func() {
		client.sendCommands("BLPOP {b}list 0.3")
		time.Sleep(100 * time.Millisecond)
		r.pauseShard()
		client.requireReplies("-UNKNOWNOUTCOME...")
	})
}

func TestShardThatIsDownDelaysNoOtherOnASharedConnection(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	resume := r.pauseShard()
	time.Sleep(shardclient.DefaultTimeout)
	for index := range 100 {
		client := r.connectClient()
		requireDurationBelow(t, 20*time.Millisecond, func() {
			client.requireExchange("HELLO 2", "*14...", "INCR {b}k", "-UNAVAILABLE shard 0 has no reachable leader...", "INCR {a}k", fmt.Sprint(":", index+1))
		})
		time.Sleep(100 * time.Millisecond)
	}
	resume()
	r.connectClient().requireExchange("INCR {b}k", ":1")
}
