package router_test

import (
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/router/routertest"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// publishCounter publishes and returns the next value of the key a.
const publishCounter = "EVAL local~n=redis.call('incr','a');redis.call('publish','c',n);return~n 1 a"

func TestMessageOfAScriptDoesNotExpireBehindUnreadReplies(t *testing.T) {
	requireVirtualTime(t)
	const readCount = 30
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	publisher.requireExchange("SET b "+strings.Repeat("x", 2<<20), "+OK")
	publisher.sendCommands(append(slices.Repeat([]string{"GET b"}, readCount), publishCounter)...)
	for range readCount {
		time.Sleep(3 * keyspace.MessageRetentionMillis * time.Millisecond / readCount)
		publisher.requireReplies("$2097152...")
	}
	publisher.requireReplies(":1")
	publisher.requireExchange("PUBLISH c last", ":1")
	subscriber.requireReplies(formatMessage("c", "1"), formatMessage("c", "last"))
}

func TestOversizedMessageOfAScriptDisconnectsOnlyItsSubscribers(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, MemoryBytes: 256 << 20})
	cluster.MemoryBytes = 1 << 30
	cluster.Restart(cluster.ListShardNodes(1)...)
	cluster.WaitUntilReady()
	r := startTestRouter(t, cluster, router.Config{})
	publisher, affected, unaffected := r.connectClient(), r.connectClient(), r.connectClient()
	affected.callCommand("SUBSCRIBE large")
	unaffected.callCommand("SUBSCRIBE c")
	publisher.requireExchange("EVAL redis.call('publish','large',string.rep('x',12*2^20)) 1 a", "$-1", publishCounter, ":1", publishCounter, ":2")
	unaffected.requireReplies(formatMessage("c", "1"), formatMessage("c", "2"))
	affected.requireClosed()
}

func TestScriptsPublishAfterAForcedRecoveryOfTheirShard(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	publisher.requireExchange(publishCounter, ":1")
	time.Sleep(time.Second)
	survivor := r.cluster.FindFollowers(1)[0]
	r.cluster.Stop(survivor)
	publisher.requireExchange(publishCounter, ":2", publishCounter, ":3")
	subscriber.requireReplies(formatMessage("c", "1"), formatMessage("c", "2"), formatMessage("c", "3"))
	r.cluster.Kill(slices.DeleteFunc(r.cluster.ListShardNodes(1), func(node *clustertest.Process) bool { return node == survivor })...)
	r.cluster.Start(survivor)
	time.Sleep(5 * time.Second)
	clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	r.waitUntil("the survivor serves", func() bool { return r.connectClient().callCommand("GET a") == "$1 1" })
	publisher.requireExchange(publishCounter, ":2")
	subscriber.requireReplies(formatMessage("c", "2"))
	publisher.requireExchange("PUBLISH c last", ":1")
	subscriber.requireReplies(formatMessage("c", "last"))
}

func TestSubscriberIsDisconnectedIfAForcedRecoveryReusesItsPositions(t *testing.T) {
	requireVirtualTime(t)
	for _, isSurvivorBehind := range []bool{true, false} {
		r := startTwoShards(t, router.Config{})
		paused, pause := startPausableRouter(r)
		subscriber := paused.connectClient()
		subscriber.requireExchange("SUBSCRIBE c", "*3...")
		time.Sleep(time.Second)
		survivor := r.cluster.FindFollowers(0)[0]
		if isSurvivorBehind {
			r.cluster.Stop(survivor)
		}
		r.connectClient().requireExchange("PUBLISH c m", ":1")
		subscriber.requireReplies(formatMessage("c", "m"))
		time.Sleep(time.Second)
		r.cluster.Kill(slices.DeleteFunc(r.cluster.ListShardNodes(0), func(node *clustertest.Process) bool { return isSurvivorBehind && node == survivor })...)
		pause.Lock()
		r.cluster.Start(survivor)
		time.Sleep(5 * time.Second)
		clustertest.RequireSuccess(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
		r.waitUntil("the survivor serves", func() bool { return r.connectClient().callCommand("EXISTS b") == ":0" })
		r.connectClient().requireExchange("PUBLISH c m", ":...", "PUBLISH c last", ":...")
		pause.Unlock()
		if isSurvivorBehind {
			subscriber.requireClosed()
		} else {
			subscriber.requireReplies(formatMessage("c", "m"), formatMessage("c", "last"))
		}
	}
}

func TestMessagesOfEachSlotKeepTheirOrderThroughAnOutageOfSlot0(t *testing.T) {
	requireVirtualTime(t)
	for _, outageDuration := range []time.Duration{10 * time.Second, 5 * keyspace.MessageRetentionMillis * time.Millisecond / 2} {
		r := startTwoShards(t, router.Config{})
		publisher, subscriber := r.connectClient(), r.connectClient()
		subscriber.callCommand("SUBSCRIBE c")
		nodes, expected, received := r.cluster.ListShardNodes(0), map[byte][]string{}, map[byte][]string{}
		publishMessages := func(round int) {
			for _, key := range []string{"a", "d", "a"} {
				payload := fmt.Sprint(key, round, "-", len(expected[key[0]]))
				expected[key[0]] = append(expected[key[0]], payload)
				requireDurationBelow(t, 100*time.Millisecond, func() {
					publisher.requireExchange("EVAL return~redis.call('publish','c',ARGV[1]) 1 "+key+" "+payload, ":0")
				})
			}
		}
		r.cluster.Kill(nodes...)
		publishMessages(0)
		time.Sleep(outageDuration)
		publishMessages(1)
		r.cluster.Start(nodes...)
		publishMessages(2)
		for _, payload := range subscriber.receivePayloads(9) {
			received[payload[0]] = append(received[payload[0]], payload)
		}
		require.Equal(t, expected, received)
		publisher.requireExchange("PUBLISH c last", ":1")
		subscriber.requireReplies(formatMessage("c", "last"))
	}
}

func TestNextLeaderOrOwnerForwardsTheMessagesOfItsPredecessorAtOnce(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	for index, replaceForwarder := range []func(resume func()){
		func(resume func()) {
			leader := r.cluster.FindLeader(1)
			r.cluster.Kill(leader)
			resume()
			r.cluster.Start(leader)
		},
		func(resume func()) {
			resume()
			r.cluster.Migrate(fmt.Sprint(slot.HashKey([]byte("a"))), 0)
		},
	} {
		nodes := r.cluster.ListShardNodes(0)
		r.cluster.Pause(nodes...)
		publisher.requireExchange(publishCounter, fmt.Sprint(":", index+1))
		replaceForwarder(func() { r.cluster.Resume(nodes...) })
		requireDurationBelow(t, 3*time.Second, func() { subscriber.requireReplies(formatMessage("c", fmt.Sprint(index+1))) })
		r.cluster.WaitUntilReady()
	}
}

func TestConnectionsShareTheForwardingOfAHotSlot(t *testing.T) {
	requireVirtualTime(t)
	const publisherCount = 300
	r := startTwoShards(t, router.Config{})
	subscriber, publishers := r.connectClient(), make([]*testClient, publisherCount)
	subscriber.callCommand("SUBSCRIBE c")
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Pause(nodes...)
	for index := range publishers {
		publishers[index] = r.connectClient()
		publishers[index].sendCommands(publishCounter)
	}
	for _, publisher := range publishers {
		publisher.requireReplies(":...")
	}
	var stacks strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	require.Equal(t, 1, strings.Count(stacks.String(), ").requestForwarding("), "concurrent forwardings")
	r.cluster.Resume(nodes...)
	for index := range publisherCount {
		subscriber.requireReplies(formatMessage("c", fmt.Sprint(index+1)))
	}
}

func TestRouterThatReachesNoNodeDisconnectsItsSubscribers(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	subscriber, nodes := r.connectClient(), r.cluster.ListNodes()
	subscriber.callCommand("SUBSCRIBE c")
	time.Sleep(time.Minute)
	r.cluster.Pause(nodes...)
	defer r.cluster.Resume(nodes...)
	time.Sleep(15 * time.Second)
	subscriber.requireExchange("PING", "*2 $4 pong $0 ")
	time.Sleep(15 * time.Second)
	requireDurationBelow(t, time.Second, subscriber.requireClosed)
}

func TestScriptsOfTwoUsersPublishInTheOrderOfTheirCommits(t *testing.T) {
	requireVirtualTime(t)
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
	usersFile, passwords := filepath.Join(directory, "users"), map[string]string{}
	for name, role := range map[string]auth.Role{"admin": auth.RoleOperator, "game": auth.RoleApplication, "shop": auth.RoleApplication} {
		password, err := auth.SetUser(usersFile, name, role)
		require.NoError(t, err)
		passwords[name] = password
	}
	args := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"), "--plaintext-clients"}
	credentials := auth.ClientCredentials{User: "admin", Password: passwords["admin"]}
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, NodeArgs: args, ControllerArgs: args[:4], Credentials: credentials})
	r := startTestRouter(t, cluster, router.Config{})
	connectAs := func(user string) *testClient {
		client := r.connectClient()
		client.requireExchange("AUTH "+user+" "+passwords[user], "+OK")
		return client
	}
	game, shop, subscriber := connectAs("game"), connectAs("shop"), connectAs("game")
	subscriber.callCommand("SUBSCRIBE c")
	game.sendCommands(append(slices.Repeat([]string{"MULTI", "INCR b", "EXEC"}, 100), publishCounter)...)
	r.waitUntil("the first script has committed", func() bool { return shop.callCommand("GET a") == "$1 1" })
	shop.requireExchange(publishCounter, ":2")
	subscriber.requireReplies(formatMessage("c", "1"), formatMessage("c", "2"))
}

func TestUnsubscribeFollowsTheMessagesThatWerePublishedBeforeIt(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	publisher, subscriber := r.connectClient(), paused.connectClient()
	// The large messages need several polls, and exceed what the subscriber's socket accepts.
	for _, padding := range []string{"", strings.Repeat("x", 300_000)} {
		const messageCount = 40
		subscriber.requireExchange("SUBSCRIBE c", "*3 $9 subscribe...")
		pause.Lock()
		for number := range messageCount {
			publisher.requireExchange(fmt.Sprint("PUBLISH c ", number, padding), ":1")
		}
		subscriber.sendCommands("UNSUBSCRIBE c")
		pause.Unlock()
		time.Sleep(5 * time.Second)
		for number := range messageCount {
			subscriber.requireReplies(formatMessage("c", fmt.Sprint(number, padding)))
		}
		subscriber.requireReplies("*3 $11 unsubscribe $1 c :0")
	}
}

func TestRouterThatIsCutOffFromOneShardDisconnectsOnlyItsSubscribers(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	var dialer filteredDialer
	r := startTestRouter(t, cluster, router.Config{Shards: shardclient.Config{Dial: dialer.dialNode}})
	affected, unaffected := r.connectClient(), r.connectClient()
	affected.callCommand("SUBSCRIBE c")
	unaffected.callCommand("SSUBSCRIBE a")
	for _, node := range cluster.ListShardNodes(0) {
		dialer.blockedAddresses.Store(node.ClientAddress, true)
	}
	time.Sleep(15 * time.Second)
	affected.requireExchange("PING", "*2 $4 pong $0 ")
	time.Sleep(15 * time.Second)
	requireDurationBelow(t, time.Second, affected.requireClosed)
	unaffected.requireExchange("PING", "*2 $4 pong $0 ")
}

func TestLateMessageDoesNotDelayAHandover(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	next := startTestRouter(t, r.cluster, router.Config{})
	publisher, subscriber := r.connectClient(), startTestRouter(t, r.cluster, router.Config{}).connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	nodes, handedOver := r.cluster.ListShardNodes(0), make(chan error, 1)
	r.cluster.Pause(nodes...)
	publisher.requireExchange(publishCounter, ":1")
	go func() { handedOver <- routertest.HandOver(t.Context(), r.Router, next.Router, func() {}) }()
	time.Sleep(5 * time.Second)
	connectionCount := r.GetMetric("connected_clients")
	r.cluster.Resume(nodes...)
	require.Zero(t, connectionCount, "connections of the previous router during the outage")
	publisher.requireExchange(publishCounter, ":2")
	subscriber.requireReplies(formatMessage("c", "1"), formatMessage("c", "2"))
	require.NoError(t, <-handedOver)
}

func TestStoppingRouterLeavesALateMessageToItsSlot(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber := r.connectClient(), startTestRouter(t, r.cluster, router.Config{}).connectClient()
	subscriber.callCommand("SUBSCRIBE c")
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Pause(nodes...)
	publisher.requireExchange(publishCounter, ":1")
	require.NoError(t, publisher.conn.Close())
	start := time.Now()
	r.stop()
	duration := time.Since(start)
	r.cluster.Resume(nodes...)
	require.Less(t, duration, 3*time.Second)
	subscriber.requireReplies(formatMessage("c", "1"))
}
