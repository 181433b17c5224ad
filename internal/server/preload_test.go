package server

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestPreloadedCommandsTakeEffectOnceAndInOrder(t *testing.T) {
	const repeatCount, credit = 50, 1 << 20
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("HSET {b}hash field 0", ":1")
	preload := &s.findLeader().server.listClients()[0].socket.Handler.(*connection).preload
	preload.credit.Store(credit)
	subscriber := s.connect()
	subscriber.call("SSUBSCRIBE {b}channel")
	client.send(slices.Repeat([]string{
		"HINCRBY {b}hash field 1", "EVAL return(redis.call('RPUSH',KEYS[1],'x')) 1 {b}list", "SPUBLISH {b}channel direct",
		"EVAL return(redis.call('SPUBLISH',KEYS[1],'nested')) 1 {b}channel", "SETRANGE {c}large 100000 x", "DEL {c}large",
	}, repeatCount)...)
	for index := range repeatCount {
		count := ":" + strconv.Itoa(index+1)
		client.requireReplies(count, count, ":1", ":1", ":100001", ":1")
		require.Contains(t, subscriber.receive(), "direct")
		require.Contains(t, subscriber.receive(), "nested")
	}
	require.Contains(t, subscriber.call("PING"), "pong")
	require.Less(t, preload.credit.Load(), int32(credit), "no command was preloaded")
}

func TestPreloadOfLargeValuesTakesNoClientMemory(t *testing.T) {
	const commandCount = 50
	s := startReplicas(t, Config{}, 1, 10)
	node, budget := s.findLeader(), &membudget.Budget{LimitBytes: 1 << 30}
	s.connect().requireExchange("SET {b}large "+strings.Repeat("v", 4<<20), "+OK")
	input := slices.Repeat(wire.AppendCommand(nil, "GET", "{b}large"), commandCount)
	job := &preloadJob{
		server: node.server, shard: node.shard, pipeline: new(pipelinePreload), role: auth.RoleOperator, preloaderCount: 1,
		unparsed: input, inputEnd: int64(len(input)), memory: membudget.Reservation{Budget: budget},
	}
	job.pipeline.credit.Store(commandCount)
	require.NoError(t, node.server.preloaders.Acquire(t.Context(), maxPreloaderCount))
	var isDone atomic.Bool
	go func() {
		job.preloadCommands()
		isDone.Store(true)
	}()
	peakBytes := int64(0)
	for !isDone.Load() {
		peakBytes = max(peakBytes, budget.GetUsedBytes())
	}
	require.Empty(t, job.unparsed)
	require.Zero(t, peakBytes)
}
