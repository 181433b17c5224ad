package router_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/router/routertest"
	"github.com/slotkv/slotkv/internal/shardclient"
)

func TestCountsWaitForTheSubscriptionsOfARouterThatFollowsAMove(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	client, subscriber := r.connectClient(), paused.connectClient()
	subscriber.requireExchange("SUBSCRIBE b", "*3...", "SSUBSCRIBE b", "*3...")
	for index, exchange := range [][]string{
		{"PUBSUB NUMSUB b", "*2 $1 b :1"}, {"PUBSUB SHARDNUMSUB b", "*2 $1 b :1"}, {"PUBSUB CHANNELS", "*1 $1 b"}, {"PUBLISH b m", ":1"}, {"SPUBLISH b m", ":1"},
		{"MULTI", "+OK", "PUBLISH b m", "+QUEUED", "EXEC", "*1 :1"},
		{"MULTI", "+OK", "INCR {b}k", "+QUEUED", "SPUBLISH b m", "+QUEUED", "EXEC", "*2 :1 :1"},
		{"EVAL return~{redis.call('incr','{b}k'),redis.pcall('spublish','b','m')} 1 b", "*2 :2 :1"},
		{"MULTI", "+OK", "ONCE {b}token 60", "+QUEUED", "INCR {b}k", "+QUEUED", "SPUBLISH b m", "+QUEUED", "EXEC", "*3 +OK :3 :1"},
	} {
		time.Sleep(time.Second)
		pause.Lock()
		r.cluster.Migrate("0,"+slotOfB, 1-index%2)
		time.AfterFunc(20*time.Millisecond, pause.Unlock)
		client.requireExchange(exchange...)
	}
	pause.Lock()
	defer pause.Unlock()
	r.cluster.Migrate("0", 0)
	client.requireExchange("PUBLISH b m", ":0", "PUBSUB NUMSUB b", "*2 $1 b :0")
}

func TestFirstSubscriptionOfARouterDoesNotEndTheWaitForAnother(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	paused.connectClient().requireExchange("SUBSCRIBE c", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	r.cluster.Migrate("0", 1)
	r.connectClient().requireExchange("SUBSCRIBE c", "*3...")
	time.AfterFunc(20*time.Millisecond, pause.Unlock)
	r.connectClient().requireExchange("PUBSUB NUMSUB c", "*2 $1 c :2")
}

func TestCountsOmitASubscriptionOnceUnsubscribeHasReturned(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	client, subscriber := r.connectClient(), paused.connectClient()
	subscriber.requireExchange("SUBSCRIBE c", "*3...", "PSUBSCRIBE c*", "*3...", "SSUBSCRIBE a", "*3...")
	for _, exchange := range [][]string{
		{"UNSUBSCRIBE c", "PUBSUB NUMSUB c", "*2 $1 c :0"}, {"PUNSUBSCRIBE", "PUBLISH c m", ":0"}, {"SUNSUBSCRIBE", "SPUBLISH a m", ":0"},
	} {
		pause.Lock()
		time.AfterFunc(50*time.Millisecond, pause.Unlock)
		subscriber.requireExchange(exchange[0], "*3...")
		client.requireExchange(exchange[1:]...)
	}
}

func TestOutageClosesAPipelineOfUnsubscriptionsAfterOneTimeout(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	subscriber := r.connectClient()
	subscriber.requireExchange("SUBSCRIBE x", "*3...", "SUBSCRIBE y", "*3...", "SUBSCRIBE z", "*3...")
	r.cluster.Kill(r.cluster.ListShardNodes(0)...)
	subscriber.sendCommands("UNSUBSCRIBE x", "UNSUBSCRIBE y", "UNSUBSCRIBE z")
	requireDurationBelow(t, shardclient.DefaultTimeout+50*time.Millisecond, subscriber.requireClosed)
}

func TestUnsubscribeWaitsForTheMessagesOfASilentLeader(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	publisher, subscriber := r.connectClient(), paused.connectClient()
	subscriber.requireExchange("SUBSCRIBE c", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	// The first message ends the waiting poll, and the router cannot send another.
	publisher.requireExchange("PUBLISH c 1", ":1")
	subscriber.requireReplies(formatMessage("c", "1"))
	publisher.requireExchange("PUBLISH c 2", ":1")
	subscriber.sendCommands("UNSUBSCRIBE c")
	time.Sleep(time.Second)
	pause.Unlock()
	subscriber.requireReplies(formatMessage("c", "2"), "*3 $11 unsubscribe $1 c :0")
}

// requireCountsDuring repeats exchange, as in requireExchange, at growing intervals until runStep has returned.
func (c *testClient) requireCountsDuring(runStep func(), exchange ...string) {
	c.t.Helper()
	var isDone atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		defer isDone.Store(true)
		runStep()
		time.Sleep(20 * time.Millisecond)
	})
	for start := time.Now(); !isDone.Load(); {
		c.requireExchange(exchange...)
		time.Sleep(time.Since(start) / 50)
	}
}

func TestCountsAreExactDuringAHandover(t *testing.T) {
	requireVirtualTime(t)
	const subscriberCount = 5
	current := startTwoShards(t, longTimeout)
	client := startTestRouter(t, current.cluster, longTimeout).connectClient()
	for range subscriberCount {
		current.connectClient().requireExchange("SUBSCRIBE c", "*3...", "PSUBSCRIBE c*", "*3...", "SSUBSCRIBE a", "*3...")
	}
	for _, exchange := range [][]string{
		{"PUBSUB NUMSUB c", fmt.Sprint("*2 $1 c :", subscriberCount)}, {"PUBSUB NUMPAT", ":1"}, {"PUBSUB CHANNELS", "*1 $1 c"},
		{"PUBLISH c m", fmt.Sprint(":", 2*subscriberCount)}, {"SPUBLISH a m", fmt.Sprint(":", subscriberCount)},
	} {
		// Either router may be the slower one.
		next, pause := startPausableRouter(current)
		for _, nextRouter := range []*testRouter{next, startTestRouter(t, current.cluster, longTimeout)} {
			nextRouter.waitUntil("the router is ready", func() bool { return nextRouter.CheckReady(t.Context()) == nil })
			client.requireCountsDuring(func() {
				pause.Lock()
				time.AfterFunc(30*time.Millisecond, pause.Unlock)
				assert.NoError(t, routertest.HandOver(t.Context(), current.Router, nextRouter.Router, func() {}))
				current.stop()
			}, exchange...)
			current = nextRouter
		}
	}
}

func TestCountsFollowTheClientsOfBothRoutersDuringALongHandover(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	client := startTestRouter(t, r.cluster, router.Config{}).connectClient()
	staying, leaving, remaining := r.connectClient(), r.connectClient(), r.connectClient()
	staying.requireExchange("HELLO 3", "%7...", "SUBSCRIBE c", ">3...", "SET {a}k 1", "+OK")
	leaving.requireExchange("SUBSCRIBE c", "*3...", "SUBSCRIBE d", "*3...")
	remaining.requireExchange("SUBSCRIBE c", "*3...")
	// A write in doubt keeps its connection on the old router.
	nodes := r.cluster.ListShardNodes(1)
	r.cluster.Pause(nodes...)
	staying.requireExchange("SET {a}k 2", "-UNKNOWNOUTCOME...")
	next := startTestRouter(t, r.cluster, router.Config{})
	var handover sync.WaitGroup
	handover.Go(func() { assert.NoError(t, routertest.HandOver(t.Context(), r.Router, next.Router, func() {})) })
	r.waitUntil("two connections have been handed over", func() bool { return next.GetMetric("connected_clients") == 2 })
	client.requireExchange("PUBSUB NUMSUB c d", "*4 $1 c :3 $1 d :1")
	leaving.requireExchange("UNSUBSCRIBE c", "*3...", "UNSUBSCRIBE d", "*3...")
	exchange := []string{"PUBSUB NUMSUB c d", "*4 $1 c :2 $1 d :0", "PUBSUB CHANNELS", "*1 $1 c", "PUBLISH d m", ":0"}
	client.requireExchange(exchange...)
	client.requireCountsDuring(func() { r.cluster.Kill(r.cluster.FindLeader(0)) }, exchange...)
	require.EqualValues(t, 1, r.GetMetric("connected_clients"))
	client.requireCountsDuring(func() {
		r.cluster.Resume(nodes...)
		handover.Wait()
		r.stop()
	}, exchange...)
}

// requireDurationBelow is requireVirtualDurationBelow for the duration of run.
func requireDurationBelow(t *testing.T, limit time.Duration, run func()) {
	t.Helper()
	start := time.Now()
	run()
	requireVirtualDurationBelow(t, time.Since(start), limit)
}
