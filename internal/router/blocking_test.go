package router_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (r *testRouter) waitUntilBlocked(clientCount int) {
	r.t.Helper()
	r.waitUntil("the clients are blocked", func() bool { return r.GetMetric("blocked_clients") == int64(clientCount) })
}

// blockClients sends each command on a new connection, once the previous one has blocked.
func (r *testRouter) blockClients(commands ...string) (clients []*testClient) {
	r.t.Helper()
	r.waitUntilBlocked(0)
	for index, text := range commands {
		clients = append(clients, r.connectClient())
		clients[index].sendCommands(text)
		r.waitUntilBlocked(index + 1)
	}
	return clients
}

func TestBlockedClientsPopAtThePushInTheirOrder(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	producer := r.connectClient()
	for _, moveSlot := range []func(){func() {}, func() { r.cluster.Migrate(slotOfB, 1) }, func() { r.cluster.Kill(r.cluster.FindLeader(1)) }} {
		clients := r.blockClients("BLPOP {b}k 0", "BLPOP {b}other {b}k 0", "BLPOP {b}k 600", "BLPOP {b}k 0")
		moveSlot()
		time.Sleep(5 * time.Second)
		producer.requireExchange("RPUSH {b}k 0 1 2 3 4", ":5", "LPOP {b}k 9", "*1 $1 4")
		for index, client := range clients {
			client.requireReplies(fmt.Sprint("*2 $4 {b}k $1 ", index))
		}
	}
}

func TestPopOverSeveralSlotsKeepsItsRankAmongOtherWaiters(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	clients := r.blockClients("BLPOP {a}k {b}k 0", "BLPOP {b}k 0", "BLPOP {a}k {b}k 0")
	r.connectClient().requireExchange("RPUSH {b}k 0 1 2", ":3")
	for index, client := range clients {
		client.requireReplies(fmt.Sprint("*2 $4 {b}k $1 ", index))
	}
}

func TestRetryOfOnceAroundABlockedStreamReadGetsTheStoredReply(t *testing.T) {
	const read, entry = "ONCE {b}token 60 XREAD BLOCK 0 STREAMS {b}s $", "*1 *2 $4 {b}s *1 *2 $3 2-0 *2 $1 f $1 v"
	r := startTwoShards(t, router.Config{})
	producer := r.connectClient()
	producer.requireExchange("XADD {b}s 1 f v", "$3 1-0")
	reader := r.blockClients(read)[0]
	producer.requireExchange("XADD {b}s 2 f v", "$3 2-0", "XADD {b}s 3 f v", "$3 3-0", read, entry)
	reader.requireReplies(entry)
}

func TestHandoverKeepsTheOrderOfBlockedClients(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	waitForBlocked := func(r *testRouter, count int) {
		observer := r.connectClient()
		r.waitUntil("the clients are blocked", func() bool {
			return strings.Contains(observer.callCommand("INFO"), fmt.Sprint("blocked_clients:", count))
		})
	}
	var clients []*testClient
	for index := range 8 {
		clients = append(clients, r.connectClient())
		clients[index].sendCommands("BLPOP a 0")
		waitForBlocked(r, len(clients))
	}
	successor := r.replaceRouter()
	waitForBlocked(successor, len(clients))
	successor.connectClient().requireExchange("RPUSH a 0 1 2 3 4 5 6 7", ":8")
	for index, client := range clients {
		client.requireReplies(fmt.Sprint("*2 $1 a $1 ", index))
	}
}

func TestLargeReplyOfABlockingPopOutlastsItsNode(t *testing.T) {
	r := startTwoShards(t, router.Config{RequestTimeout: clustertest.WaitTimeout})
	producer, element := r.connectClient(), strings.Repeat("v", 20<<20)
	arrived, blocked := r.connectClient(), r.connectClient()
	blocked.sendCommands("BLPOP {b}awaited 0")
	r.waitUntilBlocked(1)
	producer.requireExchange("RPUSH {b}awaited "+element, ":1", "RPUSH {b}present "+element, ":1")
	arrived.sendCommands("BLPOP {b}present 0")
	for _, client := range []*testClient{arrived, blocked} {
		_, err := io.ReadFull(client.conn, make([]byte, len("*2\r\n")))
		require.NoError(t, err)
	}
	r.cluster.Kill(r.cluster.FindLeader(0))
	for _, client := range []*testClient{arrived, blocked} {
		client.requireReplies("$10 {b}...", fmt.Sprint("$", len(element), " ", element))
	}
}

func TestPopOverSeveralSlotsKeepsThePriorityWithinASlot(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	producer, consumer := r.connectClient(), r.connectClient()
	for round := range 120 {
		pop := []string{"BLPOP {b}high {b}low {a}other 0", "BLPOP {b}high {a}other {b}low 0", "BLMPOP 0 3 {b}high {a}other {b}low LEFT"}[round%3]
		consumer.sendCommands(pop)
		// The offset places the push between any two attempts of the pop.
		time.Sleep(time.Duration(round) * 20 * time.Microsecond)
		producer.requireExchange("MULTI", "+OK", "RPUSH {b}high v", "+QUEUED", "RPUSH {b}low v", "+QUEUED", "EXEC", "*2 :1 :1")
		consumer.requireReplies("*2 $7 {b}high...")
		consumer.requireExchange(pop, "*2 $6 {b}low...")
	}
}

func TestValueOfAnotherTypeDoesNotEndAResumedPop(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	producer := r.connectClient()
	commands := []string{"BLPOP {b}list 0", "BLPOP {a}other {b}list 0", "BLMOVE {b}list {b}target LEFT LEFT 0", "BZPOPMIN {b}set 0"}
	var consumers []*testClient
	for _, command := range commands {
		consumers = append(consumers, r.connectClient())
		consumers[len(consumers)-1].sendCommands(command)
	}
	r.waitUntilBlocked(len(commands))
	producer.requireExchange("MSET {b}list text {b}set text", "+OK")
	r = r.replaceRouter()
	r.waitUntilBlocked(len(commands))
	r.cluster.Kill(r.cluster.FindLeader(0))
	producer.requireExchange("GET {b}list", "$4 text")
	time.Sleep(time.Second)
	producer.requireExchange("DEL {b}list {b}set", ":2", "RPUSH {b}list v v v", ":3", "ZADD {b}set 1 v", ":1")
	for index, expected := range []string{"*2 $7 {b}list $1 v", "*2 $7 {b}list $1 v", "$1 v", "*3 $6 {b}set $1 v $1 1"} {
		consumers[index].requireReplies(expected)
	}
}

func TestPopOverSeveralSlotsKeepsThePriorityOfItsSlots(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	producer, consumer := r.connectClient(), r.connectClient()
	emptyKeys := ""
	for index := range 100 {
		emptyKeys += fmt.Sprint(" empty", index)
	}
	for round := range 40 {
		pop := []string{"BLPOP {b}high" + emptyKeys + " {a}low 0", "BLPOP first {b}high" + emptyKeys + " {a}low 0"}[round%2]
		consumer.sendCommands(pop)
		// The offset places both pushes between two attempts of the pop.
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		producer.requireExchange("RPUSH {b}high v", ":1")
		producer.requireExchange("RPUSH {a}low v", ":1")
		consumer.requireReplies("*2 $7 {b}high...")
		consumer.requireExchange(pop, "*2 $6 {a}low...")
	}
}

func TestPopOverSeveralSlotsTimesOutBesideAValueOfAnotherType(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	consumers := r.blockClients("BLPOP {a}list {b}other 2", "BLPOP {b}other {a}list 2")
	r.connectClient().requireExchange("SET {a}list text", "+OK")
	for _, consumer := range consumers {
		consumer.requireReplies("*-1")
	}
}

func TestPushDuringAMoveOfItsSlotServesTheBlockedClientsFirst(t *testing.T) {
	checkPushDuringMoves(t, "RPUSH {b}# 0 1;LPOP {b}#", ":2", "$-1")
}

func TestPipelinedTransactionsDuringAMoveServeTheBlockedClientsFirst(t *testing.T) {
	checkPushDuringMoves(t, "MULTI;RPUSH {b}# 0 1;EXEC;MULTI;LPOP {b}#;EXEC", "+OK", "+QUEUED", "*1 :2", "+OK", "+QUEUED", "*1 $-1")
}

// checkPushDuringMoves sends commands, which are separated by semicolons, with each key's index in place of #.
func checkPushDuringMoves(t *testing.T, commands string, expectedReplies ...string) {
	requireVirtualTime(t)
	const keyCount = 60
	r := startTwoShards(t, router.Config{})
	producer := r.connectClient()
	for round := range 6 {
		var pops []string
		for index := range 2 * keyCount {
			pops = append(pops, fmt.Sprintf("BLPOP {b}%d 0", index%keyCount))
		}
		consumers := r.blockClients(pops...)
		args := []string{"migrate", "--slots", slotOfB, "--to", fmt.Sprint(1 - round%2), "--observe", "0s"}
		if round >= 4 {
			args = []string{"shard", "transfer-leadership", "0"}
		}
		var mover sync.WaitGroup
		redirectCount := r.GetMetric("hidden_redirects_total")
		mover.Go(func() { r.cluster.RunCLI(args...) })
		require.Eventually(t, func() bool { return r.GetMetric("hidden_redirects_total") > redirectCount }, clustertest.WaitTimeout, 20*time.Microsecond)
		for index := keyCount - 1; index >= 0; index-- {
			producer.sendCommands(strings.Split(strings.ReplaceAll(commands, "#", fmt.Sprint(index)), ";")...)
		}
		for range keyCount {
			producer.requireReplies(expectedReplies...)
		}
		for index, consumer := range consumers {
			require.True(t, strings.HasSuffix(consumer.receiveReply(), fmt.Sprint("$1 ", index/keyCount)), "client %d", index)
		}
		mover.Wait()
	}
}

func TestPopOverManySlotsTakesFewRoundTrips(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1, UsesProxies: true}), router.Config{})
	nodes := r.cluster.ListShardNodes(0)
	for index, from := range nodes {
		for _, to := range nodes[:index] {
			r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, 10*time.Millisecond)
		}
	}
	client, pop := r.connectClient(), "BLPOP"
	for index := range 250 {
		pop += fmt.Sprintf(" k%03d", index)
	}
	client.requireExchange("RPUSH k001 v", ":1", "RPUSH k249 v", ":1")
	for _, expected := range []string{"*2 $4 k001 $1 v", "*2 $4 k249 $1 v", "*-1"} {
		start := time.Now()
		client.requireExchange(pop+" 0.1", expected)
		require.Less(t, time.Since(start), shardclient.DefaultTimeout)
	}
}

func TestPopOverSeveralSlotsNeedsNoShardAfterItsFilledKey(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	client.requireExchange("RPUSH {b}k v", ":1")
	r.cluster.Kill(r.cluster.ListShardNodes(1)...)
	client.requireExchange("BLPOP {c}k {b}k {a}k 0", "*2 $4 {b}k $1 v")
}

func TestCallsOfAPopOverSeveralSlotsShareOneDeadline(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true}), router.Config{})
	client := r.connectClient()
	client.requireExchange("EXISTS {b}k", ":0", "EXISTS {a}k", ":0")
	r.cluster.Kill(r.cluster.ListShardNodes(1)...)
	r.cluster.Isolate(r.cluster.FindLeader(0)) // The failover delays the first attempt.
	start := time.Now()
	client.requireExchange("BLPOP {b}k {a}k 0", "-UNAVAILABLE...")
	require.Less(t, time.Since(start), shardclient.DefaultTimeout+50*time.Millisecond)
}

func TestPopsOnManySlotsShareTheirRequests(t *testing.T) {
	requireVirtualTime(t)
	const workerCount, queueCount, elementCount = 100, 36, 200
	r := startTwoShards(t, router.Config{})
	var queues, pops []string
	for index := range queueCount {
		queues = append(queues, fmt.Sprint("queue", index))
	}
	for index := range workerCount {
		// Each worker has another order, like those of weighted queues.
		pops = append(pops, "BLPOP "+strings.Join(slices.Concat(queues[index%queueCount:], queues[:index%queueCount]), " ")+" 0")
	}
	workers := r.blockClients(pops...)
	countWaiters := func() (count int) {
		for shard := range 2 {
			count += r.readNodeMetric(r.cluster.FindLeader(shard), "routed_waits")
		}
		return count
	}
	require.Equal(t, queueCount, countWaiters(), "probes at the nodes")

	producer := r.connectClient()
	for index := range elementCount {
		producer.sendCommands(fmt.Sprint("RPUSH ", queues[index%queueCount], " ", index))
	}
	elements := map[string]bool{}
	for index := range elementCount {
		worker := workers[index%workerCount]
		if index >= workerCount {
			worker.sendCommands(pops[index%workerCount])
		}
		fields := strings.Fields(worker.receiveReply())
		require.Len(t, fields, 5, "reply %d", index)
		elements[fields[4]] = true
	}
	require.Len(t, elements, elementCount)
	r.waitUntil("the probes have ended", func() bool { return countWaiters() == 0 })
	r.waitUntilBlocked(0)
}

func TestSharedProbeTakesTheRankOfItsOldestWaiter(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	clients := r.blockClients("BLPOP {a}k {b}k 0", "BLPOP {b}k 0", "BLPOP {b}k {a}k 0", "BLPOP {a}k {b}k 0", "BLPOP {b}k 0")
	producer := r.connectClient()
	producer.requireExchange("RPUSH {a}k first", ":1")
	clients[0].requireReplies("*2 $4 {a}k $5 first")
	producer.requireExchange("RPUSH {b}k 0 1 2 3", ":4")
	for index, client := range clients[1:] {
		client.requireReplies(fmt.Sprint("*2 $4 {b}k $1 ", index))
	}
}

func TestPopOverSeveralSlotsTakesAnElementThatPrecedesItsTimeout(t *testing.T) {
	requireVirtualTime(t)
	const workerCount, timeout = 30, 10 * time.Second
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1, UsesProxies: true}), router.Config{})
	producer, start := r.connectClient(), time.Now()
	workers := r.blockClients(slices.Repeat([]string{fmt.Sprint("BLPOP {a}k {b}k ", timeout.Seconds())}, workerCount)...)
	// Each wakeup now takes a commit of 40 ms, so most workers reach their timeout before their wakeup.
	nodes := r.cluster.ListShardNodes(0)
	for index, from := range nodes {
		for _, to := range nodes[:index] {
			r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, 20*time.Millisecond)
		}
	}
	time.Sleep(time.Until(start.Add(timeout - 200*time.Millisecond)))
	producer.requireExchange("RPUSH {b}k"+strings.Repeat(" v", workerCount), fmt.Sprint(":", workerCount))
	require.Less(t, time.Since(start), timeout)
	for _, worker := range workers {
		worker.requireReplies("*2 $4 {b}k $1 v")
	}
}
