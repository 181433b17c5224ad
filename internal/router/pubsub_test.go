package router_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestClusterChannelsSpanRoutersScriptsAndTransactions(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), startTestRouter(t, r.cluster, router.Config{}).connectClient()
	subscriber.requireExchange("SUBSCRIBE a", "*3 $9 subscribe $1 a :1", "PSUBSCRIBE ?", "*3 $10 psubscribe $1 ? :2",
		"SSUBSCRIBE a", "*3 $10 ssubscribe $1 a :1", "PSUBSCRIBE "+strings.Repeat("*", 2000), "-ERR channel or pattern size...")
	publisher.requireExchange("PUBSUB NUMSUB a b", "*4 $1 a :1 $1 b :0", "PUBSUB NUMPAT", ":1", "PUBSUB CHANNELS", "*1 $1 a",
		"PUBSUB CHANNELS b*", "*0", "PUBSUB SHARDCHANNELS a*", "*1 $1 a", "PUBSUB SHARDNUMSUB a b", "*4 $1 a :1 $1 b :0",
		"EVAL redis.call('publish','a','discarded');error('x') 1 {a}k", "-ERR...")
	for index, exchange := range [][]string{
		{"PUBLISH a 0", ":2"},
		{"MULTI", "+OK", "PUBLISH a 1", "+QUEUED", "EXEC", "*1 :2"},
		{"MULTI", "+OK", "PUBLISH a 2", "+QUEUED", "INCR {a}k", "+QUEUED", "EXEC", "*2 :0 :1"},
		{"EVAL return~redis.call('publish','a','3') 1 {b}k", ":0"},
		{"EVAL return~redis.call('publish','a','4') 0", ":0"},
	} {
		publisher.requireExchange(exchange...)
		subscriber.requireReplies(fmt.Sprint("*3 $7 message $1 a $1 ", index), fmt.Sprint("*4 $8 pmessage $1 ? $1 a $1 ", index))
	}
	subscriber.requireExchange("UNSUBSCRIBE", "*3 $11 unsubscribe $1 a :1", "PUNSUBSCRIBE", "*3 $12 punsubscribe $1 ? :0")
}

func TestPlannedMovesLoseNoMessage(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	publisher, sharded, classic, matching := r.connectClient(), r.connectClient(), r.connectClient(), r.connectClient()
	sharded.callCommand("SSUBSCRIBE b")
	classic.callCommand("SUBSCRIBE b")
	matching.callCommand("PSUBSCRIBE s*")
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		for range 2 {
			r.cluster.Migrate("0,"+slotOfB, 1)
			leader := r.cluster.FindLeader(1)
			r.cluster.Stop(leader)
			r.cluster.Start(leader)
			r.cluster.WaitUntilReady()
			r.cluster.Migrate("0,"+slotOfB, 0)
		}
	}()
	for number := 1_000_000; !isDone.Load(); number++ {
		publisher.requireExchange(fmt.Sprint("SPUBLISH b ", number), ":...", fmt.Sprint("PUBLISH b ", number), ":...",
			fmt.Sprint("EVAL return~redis.call('publish','s',ARGV[1]) 1 b ", number), ":0")
		sharded.requireReplies(fmt.Sprint("*3 $8 smessage $1 b $7 ", number))
		classic.requireReplies(fmt.Sprint("*3 $7 message $1 b $7 ", number))
		matching.requireReplies(fmt.Sprint("*4 $8 pmessage $2 s* $1 s $7 ", number))
	}
}

func TestPublicationWaitsForEarlierCommandsOfItsConnection(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	subscriber, reader := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	for index, publication := range [][]string{{"PUBLISH c m"}, {"MULTI", "PUBLISH c m", "EXEC"}} {
		commands := []string{"PUBLISH other m"}
		for range 20 {
			commands = append(commands, "MULTI", "INCR a", "EXEC")
		}
		r.connectClient().sendCommands(append(commands, publication...)...)
		subscriber.requireReplies("*3 $7 message $1 c $1 m")
		reader.requireExchange("GET a", fmt.Sprint("$2 ", 20*(index+1)))
	}
}

func TestPipelinedPublicationsBetweenWritesKeepTheirOrder(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	var commands []string
	for number := 100; number < 900; number++ {
		commands = append(commands, "INCR a", fmt.Sprint("PUBLISH c ", number))
	}
	publisher.sendCommands(commands...)
	for number := 100; number < 900; number++ {
		publisher.requireReplies(":...", ":1")
		subscriber.requireReplies(fmt.Sprint("*3 $7 message $1 c $3 ", number))
	}
}

// pausableConn delays the output of a router while its mutex is locked.
type pausableConn struct {
	net.Conn
	mutex *sync.RWMutex
}

func (c pausableConn) Write(data []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.Conn.Write(data)
}

// startPausableRouter returns a router that sends nothing to the nodes while pause is locked.
func startPausableRouter(r *testRouter) (_ *testRouter, pause *sync.RWMutex) {
	pause = new(sync.RWMutex)
	return startTestRouter(r.t, r.cluster, router.Config{Shards: shardclient.Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return bridgeConnection(pausableConn{conn, pause})
	}}}), pause
}

func TestRouterThatMissesSeveralMovesDeliversAllChannelsInOrder(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	publisher, subscriber := r.connectClient(), paused.connectClient()
	subscriber.requireExchange("SUBSCRIBE x", "*3...", "SUBSCRIBE y", "*3...")
	var expected []string
	pause.Lock()
	for _, moveChannels := range []func(){
		func() { r.cluster.Migrate("0", 1) }, func() { r.cluster.Kill(r.cluster.FindLeader(1)) }, func() { r.cluster.Migrate("0", 0) },
	} {
		moveChannels()
		for _, channel := range []string{"x", "y", "x"} {
			publisher.requireExchange(fmt.Sprint("PUBLISH ", channel, " ", len(expected)), ":...")
			expected = append(expected, fmt.Sprint("*3 $7 message $1 ", channel, " $1 ", len(expected)))
		}
	}
	pause.Unlock()
	subscriber.requireReplies(expected...)
}

func TestSubscriberWithUnreadOutputLosesNothingAtCutoversAndHandovers(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber, padding := startTestRouter(t, r.cluster, router.Config{}).connectClient(), r.connectClient(), strings.Repeat("x", 100_000)
	subscriber.requireExchange("SUBSCRIBE c", "*3...")
	const messageCount = 200
	for number := range messageCount {
		publisher.requireExchange(fmt.Sprintf("PUBLISH c %03d%s", number, padding), ":...")
		if number == messageCount/2 {
			r.cluster.Migrate("0", 1)
			time.Sleep(2*keyspace.MessageRetentionMillis*time.Millisecond + 2*time.Second)
		}
	}
	var handover sync.WaitGroup
	handover.Go(func() { r.replaceRouter() })
	defer handover.Wait()
	for number := range 2 * messageCount {
		publisher.requireExchange(fmt.Sprintf("PUBLISH c %03d%s", messageCount+number, padding), ":...")
		subscriber.requireReplies(fmt.Sprintf("*3 $7 message $1 c $100003 %03d...", number))
	}
}

func TestSubscriberIsDisconnectedOnceItsMessagesHaveExpired(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	publisher, lagging, current := r.connectClient(), paused.connectClient(), r.connectClient()
	lagging.requireExchange("SUBSCRIBE c", "*3...")
	current.requireExchange("SUBSCRIBE quiet", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	publisher.requireExchange("PUBLISH c 1", ":1")
	lagging.requireReplies("*3 $7 message $1 c $1 1")
	publisher.requireExchange("PUBLISH c 2", ":1")
	time.Sleep(2*keyspace.MessageRetentionMillis*time.Millisecond + 2*time.Second)
	r.cluster.Migrate("0", 1)
	pause.Unlock()
	lagging.requireClosed()
	publisher.requireExchange("FLUSHALL", "+OK", "PUBLISH quiet 3", ":...")
	current.requireReplies("*3 $7 message $5 quiet $1 3")
}

func TestRouterThatIsBehindByBytesDisconnectsOnlyTheSubscribersOfItsBusyChannel(t *testing.T) {
	requireVirtualTime(t)
	const messageBytes = 1 << 20
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1}), router.Config{})
	paused, pause := startPausableRouter(r)
	publisher, busy, quiet := r.connectClient(), paused.connectClient(), paused.connectClient()
	busy.requireExchange("SUBSCRIBE busy", "*3...")
	quiet.requireExchange("SUBSCRIBE quiet", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	publisher.requireExchange("PUBLISH busy first", ":1")
	busy.requireReplies(formatMessage("busy", "first"))
	// Only the bytes can have rotated the log within this time.
	requireDurationBelow(t, time.Second, func() {
		for range 2*keyspace.MessageRetentionBytes/messageBytes + 1 {
			publisher.requireExchange("PUBLISH busy "+strings.Repeat("x", messageBytes), ":1")
		}
	})
	publisher.requireExchange("PUBLISH quiet last", ":1")
	pause.Unlock()
	busy.requireClosed()
	quiet.requireReplies(formatMessage("quiet", "last"))
}

func TestMessagesOfOneSlotKeepTheirOrderInEveryForm(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	const script = "EVAL redis.pcall('publish','c',ARGV[1]) "
	// Each form starts with the slot in which its message commits.
	forms := []string{
		"a MULTI|INCR {a}k|PUBLISH c %s|EXEC", "0 PUBLISH c %s", "b " + script + "1 {b}k %s", "a " + script + "1 {a}k %s", "b " + script + "1 {b}k %s",
		"k " + script + "0 %s", "0 " + script + "1 {06S}k %s",
	}
	var commands []string
	expected, received := map[byte][]string{}, map[byte][]string{}
	for number := range 200 {
		slotName, form, _ := strings.Cut(forms[number%len(forms)], " ")
		payload := fmt.Sprint(slotName, number)
		commands, expected[payload[0]] = append(commands, strings.Split(fmt.Sprintf(form, payload), "|")...), append(expected[payload[0]], payload)
	}
	publisher.sendCommands(commands...)
	for _, payload := range subscriber.receivePayloads(200) {
		received[payload[0]] = append(received[payload[0]], payload)
	}
	require.Equal(t, expected, received)
}

func (c *testClient) receivePayloads(messageCount int) (payloads []string) {
	for range messageCount {
		fields := strings.Fields(c.receiveReply())
		payloads = append(payloads, fields[len(fields)-1])
	}
	return payloads
}

func TestMessageOfAScriptFollowsTheWritesOfItsSlotAndOutlastsItsConnection(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber, reader := r.connectClient(), r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	publisher.sendCommands(append(slices.Repeat([]string{"MULTI", "INCR {a}b", "EXEC"}, 20), "EVAL redis.call('publish','c','m') 1 a")...)
	subscriber.requireReplies("*3 $7 message $1 c $1 m")
	reader.requireExchange("GET {a}b", "$2 20")

	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Kill(nodes...)
	reader.requireExchange("EVAL redis.call('publish','c','n');return~redis.call('incr','a') 1 a", ":1")
	require.NoError(t, reader.conn.Close())
	r.cluster.Start(nodes...)
	subscriber.requireReplies("*3 $7 message $1 c $1 n")
}

func TestOutboxKeepsUnforwardedMessagesBeyondTheRetainedBytes(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Kill(nodes...)
	publisher.requireExchange("EVAL redis.call('publish','c','first') 1 a", "$-1")
	const script = "EVAL for~i=1,34~do~redis.call('publish','bulk',string.rep('x',1e6))~end 1 a"
	publisher.requireExchange(script, "$-1", script, "$-1", "EVAL redis.call('publish','c','last') 1 a", "$-1")
	r.cluster.Start(nodes...)
	subscriber.requireReplies(formatMessage("c", "first"), formatMessage("c", "last"))
}

func TestTransactionWithAStreamedReplyPublishes(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	publisher.requireExchange("EVAL for~i=1,3000~do~redis.call('rpush','a',string.rep('x',1000))~end 1 a", "$-1",
		"MULTI", "+OK", "LRANGE a 0 -1", "+QUEUED", "PUBLISH c m", "+QUEUED")
	require.Equal(t, "*2 *3000 "+strings.Repeat("$1000 "+strings.Repeat("x", 1000)+" ", 3000)+":0", publisher.callCommand("EXEC"))
	subscriber.requireReplies(formatMessage("c", "m"))
}

func TestSubscriptionInAnOutageClosesItsConnection(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	subscriber := r.connectClient()
	subscriber.requireExchange("SUBSCRIBE "+strings.Repeat("x", 2000), "-ERR channel or pattern size...", "PING", "+PONG")
	r.cluster.Kill(r.cluster.ListShardNodes(0)...)
	subscriber.sendCommands("SUBSCRIBE c")
	subscriber.requireClosed()
}

func TestMessageOfAScriptOutlastsALongOutageOfSlot0(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	subscriber, nodes := r.connectClient(), r.cluster.ListShardNodes(0)
	subscriber.requireExchange("SUBSCRIBE c", "*3...")
	r.cluster.Kill(nodes...)
	r.connectClient().requireExchange("EVAL redis.call('publish','c','m') 1 a", "$-1")
	time.Sleep(2*keyspace.MessageRetentionMillis*time.Millisecond + 5*time.Second)
	r.cluster.Start(nodes...)
	subscriber.requireReplies(formatMessage("c", "m"))
}

func TestMessageOfAScriptOutlastsItsRouterAndItsLeader(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	subscriber, nodes, killed := r.connectClient(), r.cluster.ListShardNodes(0), r.cluster.StartRouter()
	subscriber.requireExchange("SUBSCRIBE c", "*3...")
	r.cluster.Kill(nodes...)
	(&testRouter{t: t, address: killed.ClientAddress}).connectClient().requireExchange("EVAL redis.call('publish','c','m') 1 a", "$-1")
	r.cluster.Kill(killed, r.cluster.FindLeader(1))
	r.cluster.Start(nodes...)
	time.Sleep(4 * keyspace.MessageRetentionMillis * time.Millisecond)
	r.connectClient().requireExchange("PUBLISH c last", ":1")
	subscriber.requireReplies(formatMessage("c", "m"), formatMessage("c", "last"))
}

func TestLargestMessageOfAScriptIsForwarded(t *testing.T) {
	requireVirtualTime(t)
	const memoryBytes, messageBytes = 256 << 20, 10 << 20
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2, MemoryBytes: memoryBytes}), router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	publisher.requireExchange(fmt.Sprintf("EVAL redis.call('publish','c',string.rep('x',%d)) 1 a", messageBytes), "$-1")
	subscriber.requireReplies(fmt.Sprintf("*3 $7 message $1 c $%d x...", messageBytes))
}

func TestOutageOfSlot0DelaysAPipelineThatPublishesOnlyOnce(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	runPipeline := func(count int, commands, replies []string) time.Duration {
		publisher, start := r.connectClient(), time.Now()
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() { publisher.sendCommands(slices.Repeat(commands, count)...) })
		publisher.requireReplies(slices.Repeat(replies, count)...)
		return time.Since(start)
	}
	runScripts := func() time.Duration {
		return runPipeline(8*router.MaxQueuedCount, []string{"EVAL return~redis.call('publish','c','m') 1 a"}, []string{":0"})
	}
	healthyDuration := runScripts()
	r.cluster.Kill(r.cluster.ListShardNodes(0)...)
	require.Less(t, runScripts(), healthyDuration+shardclient.DefaultTimeout)
	transaction, replies := []string{"MULTI", "SET a 1", "PUBLISH c m", "EXEC"}, []string{"+OK", "+QUEUED", "+QUEUED", "*2 +OK :0"}
	require.Less(t, runPipeline(20, transaction, replies), shardclient.DefaultTimeout*5/4)
}

func TestPublicationFollowsTheMessageOfAScriptOnSlot0(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	subscriber := r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	const script = "EVAL redis.call('publish','c','first') 1 {06S}k"
	for _, commands := range [][]string{{script}, {"MULTI", script, "EXEC"}, {"ONCE {06S}token 60 " + script}} {
		r.connectClient().sendCommands(append(commands, "GET {06S}k", "PUBLISH c second")...)
		subscriber.requireReplies(formatMessage("c", "first"), formatMessage("c", "second"))
	}
}

func TestBacklogOfMessagesRefusesOnlyScriptsThatPublish(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true}), router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	setCommitDelay := func(delay time.Duration) {
		for _, from := range r.cluster.ListShardNodes(0) {
			for _, to := range r.cluster.ListShardNodes(0) {
				r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, delay)
			}
		}
	}
	// Slot 0 then accepts a few messages a second.
	setCommitDelay(50 * time.Millisecond)
	publisher.requireExchange("EVAL for~i=1,60~do~redis.call('publish','bulk',string.rep('x',6e5))~end 1 a", "$-1", publishCounter, ":1")
	time.Sleep(6 * time.Second)
	r.connectClient().requireExchange(publishCounter, "-...")
	publisher.requireExchange("EVAL return~redis.call('get','a') 1 a", "$1 1")
	setCommitDelay(0)
	subscriber.requireReplies(formatMessage("c", "1"))
	time.Sleep(time.Second)
	publisher.requireExchange(publishCounter, ":2")
}

func TestCostlyPatternsHaveOneLimitForAllClients(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	first, second := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	subscribe := func(index int) string { return fmt.Sprintf("PSUBSCRIBE *[%0998d]", index) }
	for index := range 65 {
		first.requireExchange(subscribe(index), "*3...")
	}
	second.requireExchange(subscribe(65), "-ERR the subscribed patterns...", subscribe(0), "*3...", "PSUBSCRIBE *"+strings.Repeat("x", 1000), "*3...")
	first.requireExchange("PUN"+subscribe(1)[1:], "*3...")
	if !simulator.IsActive() { // The reply waits only briefly for the shard's confirmation.
		observer := r.connectClient()
		r.waitUntil("the shard has removed the pattern", func() bool { return observer.callCommand("PUBSUB NUMPAT") == ":65" })
	}
	second.requireExchange(subscribe(65), "*3...")
}

func TestStoppingRouterForwardsTheMessagesOfAcknowledgedScripts(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), startTestRouter(t, r.cluster, router.Config{}).connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Kill(nodes...)
	publisher.requireExchange("EVAL redis.call('publish','c','m') 1 a", "$-1")
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(r.Close)
	time.Sleep(3 * time.Second)
	r.cluster.Start(nodes...)
	subscriber.requireReplies(formatMessage("c", "m"))
}

func formatMessage(channel, payload string) string {
	return fmt.Sprintf("*3 $7 message $%d %s $%d %s", len(channel), channel, len(payload), payload)
}
