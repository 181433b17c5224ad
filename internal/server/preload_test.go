package server

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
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
