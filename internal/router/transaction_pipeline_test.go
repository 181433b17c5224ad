package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPipelinedTransactionsShareTheirRoundTrips(t *testing.T) {
	const transactionCount = 1000
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	client.requireExchange("SET {b}k 0", "+OK")
	start := time.Now()
	client.requireExchange("INCR {b}other", ":1")
	roundTrip := time.Since(start)
	var exchange []string
	for count := 1; count <= transactionCount; count++ {
		exchange = append(exchange, "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", fmt.Sprint("*1 :", count))
	}
	start = time.Now()
	client.requireExchange(exchange...)
	requireVirtualDurationBelow(t, time.Since(start), roundTrip*transactionCount/5)
}

func TestEachTransactionOfABatchHasItsOwnOutcome(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	large := strings.Repeat("v", 6000)
	client.requireExchange(
		"SET {b}large "+large, "+OK",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "INCR {b}k", "+QUEUED", "EXEC", "*2 :1 :2",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "INCR {b}large", "+QUEUED", "EXEC", "-...",
		"INCR {b}k", ":3",
		"MULTI", "+OK", "GET {b}large", "+QUEUED", "EXEC", "*1 $6000 "+large,
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :4",
		"INCR {b}k", ":5",
		"WATCH {b}k", "+OK", "INCR {b}k", ":6", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*-1",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "*1 :7",
		"MULTI", "+OK", "EXEC", "*0", "MULTI", "+OK", "EXEC", "*0",
	)
}

func TestPipelinedTransactionsApplyOnceThroughAPauseOfTheLeader(t *testing.T) {
	const transactionCount = 900
	r := startTwoShards(t, longTimeout)
	client, leader := r.connectClient(), r.cluster.FindLeader(0)
	client.sendCommands(slices.Repeat([]string{"MULTI", "INCR {b}k", "INCR {b}l", "EXEC"}, transactionCount)...)
	for count := 1; count <= transactionCount; count++ {
		client.requireReplies("+OK", "+QUEUED", "+QUEUED", fmt.Sprintf("*2 :%d :%d", count, count))
		if count == 1 {
			r.cluster.Pause(leader)
			defer r.cluster.Resume(leader)
		}
	}
}

func TestNoTransactionCommitsBehindARollbackThatClosesTheConnection(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	client.requireExchange("CLIENT SETINFO LIB-NAME phpredis", "+OK", "SET {b}text v", "+OK")
	client.sendCommands("MULTI", "INCR {b}text", "EXEC", "MULTI", "INCR {b}k", "EXEC")
	client.requireReplies("+OK", "+QUEUED", "-EXECABORT...")
	client.requireClosed()
	time.Sleep(time.Second)
	r.connectClient().requireExchange("EXISTS {b}k", ":0")
}
