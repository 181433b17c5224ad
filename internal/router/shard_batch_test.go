package router_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// listIncrements returns an exchange that raises keyCount counters to value, with every fifth one in a transaction.
func listIncrements(keyCount, value int) (exchange []string) {
	for index := range keyCount {
		if increment := fmt.Sprint("INCR key", index); index%5 == 0 {
			exchange = append(exchange, "MULTI", "+OK", increment, "+QUEUED", "EXEC", fmt.Sprint("*1 :", value))
		} else {
			exchange = append(exchange, increment, fmt.Sprint(":", value))
		}
	}
	return exchange
}

func TestSlotsOfOneShardShareTheirRequests(t *testing.T) {
	const keyCount = 2000
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	client.requireExchange("HELLO 2", "*14...", "SET {a}k 0", "+OK", "SET {b}k 0", "+OK")
	countRequests := func() int {
		return r.readNodeMetric(r.cluster.FindLeader(0), "routed_requests_total") + r.readNodeMetric(r.cluster.FindLeader(1), "routed_requests_total")
	}
	initialCount := countRequests()
	client.requireExchange(listIncrements(keyCount, 1)...)
	require.Less(t, countRequests()-initialCount, keyCount/5)
}

func TestBatchesOfSeveralSlotsApplyOnceThroughCutoversAndFailovers(t *testing.T) {
	const keyCount, maxRoundCount = 200, 10_000
	r := startTwoShards(t, longTimeout)
	client, isDone := r.connectClient(), make(chan struct{})
	client.requireExchange("HELLO 2", "*14...")
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		defer close(isDone)
		r.cluster.Migrate("2000-6000", 1)
		leader := r.cluster.FindLeader(1)
		r.cluster.Pause(leader)
		r.cluster.FindLeader(1, leader)
		r.cluster.Resume(leader)
	})
	for round := 1; round <= maxRoundCount; round++ {
		client.requireExchange(listIncrements(keyCount, round)...)
		select {
		case <-isDone:
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
	t.Fatal("the faults did not end")
}

func TestLockedSlotFailsNoOtherSlotOfItsBatch(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{NodeArgs: []string{"--script-time-limit", "10s"}}), router.Config{RequestTimeout: shardclient.DefaultTimeout / 3})
	client := r.connectClient()
	r.waitUntil("the shard serves", func() bool { return client.callCommand("SET {a}k 0") == "+OK" })
	locker := r.connectClient()
	locker.requireExchange("CLIENT SETTIMEOUT 10000", "+OK")
	locker.sendCommands("EVAL redis.call('INCR',KEYS[1])~local~t=os.clock()~while~os.clock()-t<1.5~do~end 1 {b}k")
	time.Sleep(100 * time.Millisecond)
	client.requireExchange("HELLO 2", "*14...", "INCR {a}k", ":1", "INCR {b}k", "-UNAVAILABLE...", "INCR {c}k", ":1", "INCR {d}k", ":1")
	locker.requireReplies("$-1")
	client.requireExchange("GET {b}k", "$1 1")
}

func TestLargeResultsOfManySlotsAreFetchedInParallel(t *testing.T) {
	requireVirtualTime(t)
	const keyCount = 40
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{UsesProxies: true}), longTimeout)
	client, value := r.connectClient(), strings.Repeat("v", 70_000)
	var reads []string
	for index := range keyCount {
		client.requireExchange(fmt.Sprint("SET key", index, " ", value), "+OK")
		reads = append(reads, fmt.Sprint("GET key", index), "$70000...")
	}
	for _, from := range r.cluster.ListShardNodes(0) {
		for _, to := range r.cluster.ListShardNodes(0) {
			r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, 10*time.Millisecond)
		}
	}
	requireDurationBelow(t, 150*time.Millisecond, func() { client.requireExchange(reads...) })
}
