package router_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// requireDurationBelow checks limit only on virtual time, because the race detector runs the tests in real time.
func requireDurationBelow(t *testing.T, limit time.Duration, run func()) {
	t.Helper()
	start := time.Now()
	run()
	if simulator.IsActive() {
		require.Less(t, time.Since(start), limit)
	}
}

func TestLocksOfADeadRouterEndWithinASecond(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client, aborted, committed := r.connectClient(), r.cluster.StartManualTrade(t, "{a}"), r.cluster.StartManualTrade(t, "{a}")
	aborted.Prepare("SET", "{b}k", "aborted")
	committed.Prepare("SET", "{c}k", "committed")
	require.True(t, committed.Decide("SET", "{a}k", "committed"))
	requireDurationBelow(t, 20*time.Millisecond, func() { client.requireExchange("INCR "+findOtherTagKey("b"), ":1") })
	// The failover does not restart the timeout.
	time.Sleep(twophase.ContendedTimeout / 2)
	r.cluster.Stop(r.cluster.FindLeader(0))
	requireDurationBelow(t, twophase.ContendedTimeout, func() { client.requireExchange("GET {b}k", "$-1", "GET {c}k", "$9 committed") })
	require.False(t, aborted.Decide("SET", "{a}k", "aborted"))
	time.Sleep(2 * twophase.DecisionTimeout)
	require.False(t, aborted.Decide("SET", "{a}k", "aborted"), "after the deletion of the abort")
	client.requireExchange("GET {a}k", "$9 committed", "MSET {a}k 1 {b}k 1", "+OK", "MSET {b}k 2 {a}k 2", "+OK")
}

func TestCutoverDoesNotWaitForADeciderThatIsDown(t *testing.T) {
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 3}), defaultTimeout)
	client, trade, otherKey := r.connectClient(), r.cluster.StartManualTrade(t, "{a}"), findOtherTagKey("b")
	trade.Prepare("SET", "{b}k", "traded")
	require.True(t, trade.Decide("SET", "{a}k", "traded"))
	deciderNodes := append(r.cluster.FindFollowers(2), r.cluster.FindLeader(2))
	r.cluster.Pause(deciderNodes...)
	waiter := r.connectClient()
	waiter.requireExchange("HELLO 2", "*14...")
	waiter.sendCommands("GET {b}k")
	var isMoved atomic.Bool
	go func() {
		defer isMoved.Store(true)
		r.cluster.Migrate(slotOfB, 1)
	}()
	for count := 1; !isMoved.Load(); count++ {
		requireDurationBelow(t, 100*time.Millisecond, func() { client.requireExchange("INCR "+otherKey, fmt.Sprint(":", count)) })
	}
	waiter.requireReplies("-UNAVAILABLE...")
	direct := r.cluster.NewNodeClient(r.cluster.FindLeader(1))
	require.ErrorContains(t, direct.Get(t.Context(), "{b}k").Err(), "UNAVAILABLE an undecided transaction across slots has locked the key")
	r.cluster.Resume(deciderNodes...)
	r.waitUntil("the new owner applies the part", func() bool { return client.callCommand("GET {b}k") == "$6 traded" })
}

func TestKeyspaceCommandsAndExpiryWaitForAPreparedPart(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	for _, exchange := range [][]string{{"DBSIZE", ":2"}, {"KEYS {b}*", "*1 $4 {b}k"}, {"FLUSHALL", "+OK"}} {
		trade := r.cluster.StartManualTrade(t, "{a}")
		trade.Prepare("SET", "{b}k", "1")
		require.True(t, trade.Decide("SET", "{a}k", "1"))
		client.requireExchange(append(exchange, "FLUSHALL", "+OK", "DBSIZE", ":0")...)
	}

	// The part has found the key before its expiry, and the flush of the decider's shard keeps the decision.
	client.requireExchange("SET {b}lease 1 PX 2000", "+OK")
	trade := r.cluster.StartManualTrade(t, "{a}")
	trade.Prepare("PERSIST", "{b}lease")
	require.True(t, trade.Decide("SET", "{a}k", "1"))
	require.NoError(t, r.cluster.NewNodeClient(r.cluster.FindLeader(1)).FlushAll(t.Context()).Err())
	time.Sleep(3900 * time.Millisecond)
	client.requireExchange("TTL {b}lease", ":-1", "DBSIZE", ":1")
}

func TestDirectWatchOfAnotherSlotSeesAPreparedPart(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	direct := r.cluster.NewNodeClient(r.cluster.FindLeader(0)).Conn()
	require.NoError(t, direct.Do(t.Context(), "WATCH", "{b}k").Err())
	trade := r.cluster.StartManualTrade(t, "{a}")
	trade.Prepare("SET", "{b}k", "1")
	require.True(t, trade.Decide("SET", "{a}k", "1"))
	transaction := direct.TxPipeline()
	transaction.Set(t.Context(), "{c}k", 1, 0)
	_, err := transaction.Exec(t.Context())
	require.ErrorContains(t, err, "transaction failed")
}

func TestRequiredWatchAppliesToEachPart(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	r.cluster.RunCLI("settings", "--require-watch", "*coins")
	client := r.connectClient()
	for _, watched := range []string{"{a}coins", "{b}coins"} {
		client.requireExchange("WATCH "+watched, "+OK")
		client.requireTransaction("*-1", "INCR {a}coins", "INCR {b}coins")
	}
	client.requireExchange("MSET {a}coins 5 {b}coins 5", "+OK", "WATCH {a}coins {b}coins", "+OK")
	client.requireTransaction("*2 :6 :6", "INCR {a}coins", "INCR {b}coins")
}

// runClients sends one transaction on each of clientCount connections at once, and counts the replies by their first word.
func (r *testRouter) runClients(clientCount int, listCommands func(index int) []string) (replyCounts map[string]int) {
	clients := make([]*testClient, clientCount)
	for index := range clients {
		clients[index] = r.connectClient()
		clients[index].requireExchange("PING", "+PONG")
	}
	for index, client := range clients {
		client.sendCommands(append(append([]string{"MULTI"}, listCommands(index)...), "EXEC")...)
	}
	replyCounts = map[string]int{}
	for index, client := range clients {
		for range 1 + len(listCommands(index)) {
			client.receiveReply()
		}
		word, _, _ := strings.Cut(client.receiveReply(), " ")
		replyCounts[word]++
	}
	return replyCounts
}

func TestEveryBuyerOfOneListingIsAnswered(t *testing.T) { checkBuyersOfOneListing(t, 200) }

func TestTwoThousandBuyersOfOneListingAreAnswered(t *testing.T) {
	extended.Require(t)
	requireVirtualTime(t)
	// With preemption, a script holds its tag for about ten times as long as on a real node.
	simulator.GetWorld().ConfigurePoint = nil
	checkBuyersOfOneListing(t, 2000)
}

func checkBuyersOfOneListing(t *testing.T, buyerCount int) {
	for name, test := range map[string]struct {
		stock     int
		sellerKey string
		// In tokenTag, # stands for the index of the buyer.
		tokenTag string
	}{
		"one item":                     {1, "{listing}coins", ""},
		"one item of another seller":   {1, "{seller}coins", ""},
		"one item with tokens":         {1, "{seller}coins", "{seller}"},
		"one item with buyers' tokens": {1, "{seller}coins", "{buyer#}"},
		"an item for each with tokens": {buyerCount, "{listing}coins", "{listing}"},
		"an item for each of a seller": {buyerCount, "{seller}coins", ""},
		"an item for each":             {buyerCount, "{listing}coins", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := startTwoShards(t, router.Config{})
			client := r.connectClient()
			client.requireExchange(fmt.Sprint("SET {listing}stock ", test.stock), "+OK")
			replyCounts := r.runClients(buyerCount, func(index int) []string {
				first := "PING"
				if test.tokenTag != "" {
					first = fmt.Sprintf("ONCE %stoken%d 60", strings.ReplaceAll(test.tokenTag, "#", fmt.Sprint(index)), index)
				}
				return []string{first, debitScript + " {listing}stock 1", "INCR " + test.sellerKey, fmt.Sprintf("INCR {buyer%d}items", index)}
			})
			require.Equal(t, []int{test.stock, buyerCount - test.stock}, []int{replyCounts["*4"], replyCounts["-EXECABORT"]}, "%v", replyCounts)
			client.requireExchange("GET {listing}stock", "$1 0", "INCRBY "+test.sellerKey+" 0", fmt.Sprint(":", test.stock))
		})
	}
}

func TestTransactionsInOppositeOrdersDoNotDeadlock(t *testing.T) {
	const clientCount = 60
	r, tags := startTwoShards(t, router.Config{}), []string{"{a}", "{b}", "{c}", "{d}"}
	replyCounts := r.runClients(clientCount, func(index int) (commands []string) {
		for offset := range tags {
			commands = append(commands, "INCR "+tags[(index+offset*(1+index%2*2))%len(tags)])
		}
		return commands
	})
	require.Equal(t, map[string]int{"*4": clientCount}, replyCounts)
	r.connectClient().requireExchange("MGET {a} {b} {c} {d}", "*4"+strings.Repeat(fmt.Sprint(" $2 ", clientCount), 4))
}

func TestReadOfManyKeysCompletesWhileOthersWriteThem(t *testing.T) {
	const keyCount, writerCount = 200, 10
	r := startTwoShards(t, router.Config{})
	var keys []string
	for index := range slot.ID(keyCount) {
		keys = append(keys, slot.MakeKey(index*80, "k"))
	}
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range writerCount {
		writer := r.connectClient()
		writers.Go(func() {
			for count := index; !isStopped.Load(); count += 7 {
				writer.requireTransaction("*2...", "DECR "+keys[count%keyCount], "INCR "+keys[(count*3+1)%keyCount])
			}
		})
	}
	reader := r.cluster.ConnectNode(r.address)
	for range 10 {
		values, err := reader.MGet(t.Context(), keys...).Result()
		require.NoError(t, err)
		total := 0
		for _, value := range values {
			var number int
			_, _ = fmt.Sscan(fmt.Sprint(value), &number) // A missing key is 0.
			total += number
		}
		require.Zero(t, total)
	}
	isStopped.Store(true)
	writers.Wait()
	require.Positive(t, r.GetMetric("cross_slot_retries_total"))
}

func TestNoCommandPassesARefusedTransactionAcrossSlots(t *testing.T) {
	r := startTwoShards(t, defaultTimeout)
	resume, client, refused := r.pauseShard(), r.connectClient(), "-"+router.ErrEarlierRefusal.Error()
	client.requireExchange("HELLO 2", "*14...", "MSET {b}k 1 {a}k 1", "-UNAVAILABLE...", "SET {a}k 2", refused, "SET {d}k 2", "+OK")
	client.requireExchange("GET {b}k", "-UNAVAILABLE...", "MSET {b}k 1 {d}k 1", refused, "SET {d}k 3", refused)
	resume()
	client.requireExchange("MGET {a}k {b}k {d}k", "*3 $-1 $-1 $1 2")
}

func TestPipelineRunsRequestsAcrossSlotsConcurrentlyAndInOrder(t *testing.T) {
	const requestCount = 100
	client := startTwoShards(t, longTimeout).connectClient()
	start := time.Now()
	client.requireExchange("MSET {a}k 0 {b}k 0", "+OK")
	var independent, dependent []string
	for index := range requestCount {
		independent = append(independent, fmt.Sprintf("MSET x%d 1 y%d 1", index, index), "+OK")
		dependent = append(dependent, fmt.Sprintf("MSET {a}k %d {b}k 1", index%9), "+OK", "INCR {a}k", fmt.Sprint(":", index%9+1),
			"MGET {c}k {a}k", fmt.Sprint("*2 $-1 $1 ", index%9+1))
	}
	requireDurationBelow(t, time.Since(start)*requestCount/5, func() { client.requireExchange(independent...) })
	client.requireExchange(dependent...)
}

func TestSlowReaderGetsEveryReplyAcrossSlots(t *testing.T) {
	r, value := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 32 << 20}), strings.Repeat("x", 400<<10)
	client := r.connectClient()
	var reads, expectedReplies []string
	for index := range 60 {
		client.requireExchange(fmt.Sprintf("MSET x%d %s y%d %s", index, value, index, value), "+OK")
		reads, expectedReplies = append(reads, fmt.Sprintf("MGET x%d y%d", index, index)), append(expectedReplies, "*2 $409600 xxx...")
	}
	client.sendCommands(reads...)
	time.Sleep(500 * time.Millisecond)
	client.requireReplies(expectedReplies...)
}

func TestPartsShareAnInstantWhileKeysExpire(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	for _, test := range [][]string{
		{"*2 $-1 $-1", "GET {b}k", "GET {a}k"},
		{"*2 $-1 $-1", "HGET {b}hash f", "GET {a}k"},
		{"*2 $-1 $-1", "GETDEL {b}k", "GETDEL {a}k"},
		{"*3 $-1 $-1 :1", "GET {b}k", "GET {a}k", "INCR {c}k"},
	} {
		expireAtMillis := time.Now().Add(twophase.ContendedTimeout / 2).UnixMilli()
		client.requireTransaction("*3...", fmt.Sprint("SET {b}k 1 PXAT ", expireAtMillis), fmt.Sprint("SET {a}k 1 PXAT ", expireAtMillis+30),
			fmt.Sprintf("HSETEX {b}hash PXAT %d FIELDS 1 f 1", expireAtMillis))
		// This lock delays the part of {a} beyond both deadlines.
		r.cluster.StartManualTrade(t, "{d}").Prepare("SET", "{a}other", "1")
		time.Sleep(10 * time.Millisecond)
		client.requireTransaction(test[0], test[1:]...)
	}
	client.requireTransaction("*4 +OK $1 1 +OK $1 1", "SET {a}k 1 PX 1", "GET {a}k", "SET {b}k 1 PX 1", "GET {b}k")
}

func TestCommitOfADeadRouterReachesABlockedClientSoon(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client, committed, slow := r.connectClient(), r.cluster.StartManualTrade(t, "{a}"), r.cluster.StartManualTrade(t, "{a}")
	client.sendCommands("BLPOP {b}list 0")
	time.Sleep(100 * time.Millisecond)
	slow.Prepare("SET", "{c}k", "1")
	committed.Prepare("RPUSH", "{b}list", "item")
	require.True(t, committed.Decide("SET", "{a}k", "1"))
	requireDurationBelow(t, 3*twophase.ContendedTimeout, func() { client.requireReplies("*2 $7 {b}list $4 item") })
	time.Sleep(twophase.ContendedTimeout)
	require.True(t, slow.Decide("SET", "{a}k", "2"), "a probe aborts nothing")
}

func TestErrorNeverHidesAConflictOfAnotherPart(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	for _, watchedCommand := range []string{"GET {b}k", "INCR {b}k"} {
		// The slot of {x} is the highest, and so the decider.
		commands := []string{"EVAL_RO return~redis.error_reply('STALE') 1 {a}k", watchedCommand, "GET {x}k"}
		client.requireExchange("WATCH {b}k", "+OK")
		client.requireTransaction("-EXECABORT...", commands...)

		// The part of {b} is done at once. That of {a} fails only after an older transaction has changed both.
		client.requireExchange("WATCH {b}k", "+OK")
		older := r.cluster.StartManualTrade(t, "{d}")
		older.Prepare("INCR", "{a}k")
		client.sendTransaction(commands...)
		time.Sleep(100 * time.Millisecond)
		older.Prepare("INCR", "{b}k")
		require.True(t, older.Decide("INCR", "{d}k"))
		client.requireReplies("*-1")
	}
}

func TestFullDiskOfAParticipantRefusesOnlyItsWrites(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, trade := r.connectClient(), []string{"ONCE {a}token 600", "INCR {a}k", "INCR {b}k"}
	client.requireTransaction("*3 +OK :1 :1", trade...)
	r.cluster.NodeArgs = append(r.cluster.NodeArgs, "--disk-reserve", "900TiB")
	for _, node := range r.cluster.ListShardNodes(r.cluster.FindOwner(slot.HashKey([]byte("b"))).Shard) {
		r.cluster.Restart(node)
	}
	clustertest.WaitUntil(t, "the disk of {b} is full", func() error {
		if reply := client.callCommand("SET {b}other 1"); !strings.HasPrefix(reply, "-OOM") {
			return fmt.Errorf("SET returned %q", reply)
		}
		return nil
	})
	client.requireTransaction("*3 +OK :1 :1", trade...)
	client.requireExchange("WATCH {b}k", "+OK")
	client.requireTransaction("*2 $1 1 :2", "GET {b}k", "INCR {a}k")
	client.requireExchange("MSET {a}k 0 {b}k 0", "-OOM...")
}

func TestTokenOfAParticipantLastsFromItsCommit(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client, trade := r.connectClient(), r.cluster.StartManualTrade(t, "{a}")
	trade.Prepare("ONCE", "{b}token", "1", "INCR", "{b}k")
	time.Sleep(2 * time.Second)
	require.True(t, trade.Decide("SET", "{a}k", "1"))
	client.requireExchange("ONCE {b}token 1 INCR {b}k", ":1")
	time.Sleep(2 * time.Second)
	client.requireExchange("ONCE {b}token 1 INCR {b}k", ":2")
}
