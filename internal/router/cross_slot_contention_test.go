package router_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// startSlowShards returns shards whose syncs take 10 ms on virtual time. They stand in for saturated ones.
func startSlowShards(t *testing.T) *testRouter {
	r := startTwoShards(t, router.Config{})
	if !simulator.IsActive() {
		return r
	}
	r.connectClient().requireExchange("MSET {a}warm 1 {b}warm 1", "+OK")
	for _, node := range slices.Concat(r.cluster.ListShardNodes(0), r.cluster.ListShardNodes(1)) {
		simulator.GetWorld().FindProgram(r.cluster.GetHandle(node).PID).GetDisk().SyncLatency = 10 * time.Millisecond
	}
	return r
}

func TestTransactionsOnTwoBusyTagsDoNotTimeOut(t *testing.T) {
	const clientCount, roundCount = 200, 2
	r := startSlowShards(t)
	replies := make([]string, clientCount*roundCount)
	var clients sync.WaitGroup
	for index := range clientCount {
		client := r.connectClient()
		clients.Go(func() {
			for round := range roundCount {
				client.sendTransaction("INCR {a}k", fmt.Sprintf("SET {b}%d %d GET", index, round), "INCR {b}k")
				replies[index*roundCount+round] = client.receiveReply()
			}
		})
	}
	plain := r.connectClient()
	for count := range 10 {
		requireDurationBelow(t, 500*time.Millisecond, func() {
			plain.requireExchange("INCR {a}x", fmt.Sprint(":", count+1), "INCR {b}x", fmt.Sprint(":", count+1))
		})
	}
	clients.Wait()
	positions := map[int]bool{}
	for index, reply := range replies {
		var position int
		_, _ = fmt.Sscanf(reply, "*3 :%d", &position) // The comparison fails after an error.
		require.Equal(t, fmt.Sprintf("*3 :%d %s :%d", position, []string{"$-1", "$1 0"}[index%roundCount], position), reply)
		positions[position] = true
	}
	require.Len(t, positions, len(replies))
	plain.requireExchange("MGET {a}k {b}k", "*2 $3 400 $3 400")
}

func TestEachMemberOfAGroupGetsItsOwnOutcome(t *testing.T) {
	const clientCount = 96
	r := startTwoShards(t, longTimeout)
	subscriber := r.connectClient()
	subscriber.requireExchange("SET {z}text x", "+OK", "SUBSCRIBE news", "*3 $9 subscribe $4 news :1")
	// This lock makes all transactions wait. The slot of {x} is the highest, and so the decider.
	r.cluster.StartManualTrade(t, "{d}").Prepare("SET", "{b}lock", "1")
	var clients sync.WaitGroup
	var expectedMessages, messages []string
	for index := range clientCount {
		client, number := r.connectClient(), fmt.Sprint(100+index)
		commands, expected := []string{"INCR {b}count", "INCRBY {x}" + number + " " + number, "GET {x}missing"}, "* :"+number+" $-1"
		switch index % 8 {
		case 0:
			clients.Go(func() { client.requireExchange(fmt.Sprintf("EXISTS {b}%s {x}k", number), ":0", "DEL {b}k {x}k", ":0") })
			continue
		case 1:
			client.requireExchange("HELLO 3", "%7...")
			expected = "* :" + number + " _"
		case 2:
			commands[2], expected = "PUBLISH news "+number, "* :"+number+" :0"
			expectedMessages = append(expectedMessages, "*3 $7 message $4 news $3 "+number)
		case 3:
			commands[1], commands[2] = "PUBLISH news never", "INCR {z}text"
			expected = "-EXECABORT Transaction rolled back because command 3 (incr) failed: ERR value is not an integer or out of range"
		}
		clients.Go(func() {
			client.sendTransaction(commands...)
			reply := client.receiveReply()
			if fields := strings.Fields(reply); fields[0] == "*3" {
				reply = "* " + strings.Join(fields[2:], " ")
			}
			assert.Equal(t, expected, reply)
		})
	}
	clients.Wait()
	r.connectClient().requireExchange("GET {b}count", fmt.Sprint("$2 ", clientCount*6/8), "PUBLISH news end", ":...")
	for range expectedMessages {
		messages = append(messages, subscriber.receiveReply())
	}
	require.ElementsMatch(t, expectedMessages, messages)
	subscriber.requireReplies("*3 $7 message $4 news $3 end")
	if simulator.IsActive() {
		require.Positive(t, r.GetMetric("cross_slot_merged_total"))
	}
}

func TestRequestAcrossSlotsEndsWhileFieldsExpireEveryMillisecond(t *testing.T) {
	requireVirtualTime(t)
	const fieldCount = 6000
	r := startSlowShards(t)
	client, firstMillis := r.connectClient(), time.Now().Add(10*time.Second).UnixMilli()
	for _, key := range []string{"{a}hash", "{b}hash"} {
		client.requireExchange(fmt.Sprintf("EVAL for~i=1,%d~do~redis.call('HSETEX',KEYS[1],'PXAT',%d+i,'FIELDS',1,i,1)~end 1 %s", fieldCount, firstMillis, key), "$-1")
	}
	time.Sleep(time.Until(time.UnixMilli(firstMillis + 10)))
	for _, commands := range [][]string{
		{"HLEN {a}hash", "HLEN {b}hash"},
		{"HLEN {a}hash", "HLEN {b}hash", "INCR {c}k"},
		{"HLEN {a}hash", "HLEN {b}hash", "INCR {a}k", "INCR {b}k"},
		{"ONCE {d}token 60", "HLEN {a}hash", "HLEN {b}hash", "INCR {b}k"},
		{"ONCE {a}token 60", "HLEN {a}hash", "HLEN {b}hash", "INCR {b}k"},
	} {
		// This lock delays the part of {a}.
		r.cluster.StartManualTrade(t, "{d}").Prepare("SET", "{a}other", "1")
		time.Sleep(400 * time.Millisecond)
		client.sendTransaction(commands...)
		reply := client.receiveReply()
		lengths := strings.Fields(strings.Replace(reply, "+OK", "", 1))[1:3]
		require.Equal(t, lengths[0], lengths[1], "%v: %s", commands, reply)
		require.NotEqual(t, ":0", lengths[0], "%v: %s", commands, reply)
	}
	client.requireExchange("MGET {a}k {b}k {c}k", "*3 $1 1 $1 3 $1 1")
}
