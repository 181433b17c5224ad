package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/router"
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
