package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestKeyspaceCommandsCoverAFragmentedMapWithinTheRequestTimeout(t *testing.T) {
	requireVirtualTime(t)
	const keyCount = 600
	r := startTwoShards(t, router.Config{})
	var movedSlots []string
	for id := 0; id < 4096; id += 2 {
		movedSlots = append(movedSlots, fmt.Sprint(id))
	}
	r.cluster.Migrate(strings.Join(movedSlots, ","), 1)
	client := r.connectClient()
	for index := range keyCount {
		client.requireExchange("SET "+slot.MakeKey(slot.ID(index*27), "key")+" v", "+OK")
	}
	for _, exchange := range [][]string{
		{"DBSIZE", fmt.Sprint(":", keyCount)}, {"KEYS *key*", fmt.Sprint("*", keyCount, " ...")}, {"FLUSHALL", "+OK"}, {"DBSIZE", ":0"}, {"RANDOMKEY", "$-1"},
	} {
		start := time.Now()
		client.requireExchange(exchange...)
		requireVirtualDurationBelow(t, time.Since(start), 1800*time.Millisecond, exchange[0])
	}
	start := time.Now()
	client.requireExchange("INCR {b}k", ":1")
	roundTrip := time.Since(start)
	start = time.Now()
	client.requireExchange("SCRIPT LOAD return~1", "$40...")
	requireVirtualDurationBelow(t, time.Since(start), 50*roundTrip)
}

func TestKeyspaceCommandsWaitForFailedShardsWithinOneTimeout(t *testing.T) {
	requireVirtualTime(t)
	for _, test := range []struct {
		name, command, expectedReply string
		// The first shard fails over, or else all its nodes pause for most of the timeout.
		hasFailover bool
	}{
		{"count after a failover", "DBSIZE", "-UNAVAILABLE...", true},
		{"flush after a failover", "FLUSHALL", "-UNKNOWNOUTCOME...", true},
		{"listing after a pause", "KEYS *", "-UNAVAILABLE...", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := startTwoShards(t, router.Config{})
			r.cluster.Migrate("1", 1) // The first call then covers one slot, which takes no virtual time.
			client := r.connectClient()
			client.requireExchange("HELLO 2", "*14...", "DBSIZE", ":0")
			first, second := []*clustertest.Process{r.cluster.FindLeader(0)}, append(r.cluster.FindFollowers(1), r.cluster.FindLeader(1))
			if !test.hasFailover {
				first = append(first, r.cluster.FindFollowers(0)...)
			}
			r.cluster.Pause(slices.Concat(first, second)...)
			defer r.cluster.Resume(second...)
			start := time.Now()
			client.sendCommands(test.command)
			time.Sleep(shardclient.DefaultTimeout * 2 / 3)
			r.cluster.Resume(first...)
			client.requireReplies(test.expectedReply)
			require.Less(t, time.Since(start), 2*time.Second)
		})
	}
}
