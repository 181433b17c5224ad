package router_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/slotkv/slotkv/internal/router"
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
