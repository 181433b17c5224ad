package shard

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// lateExpiryScheduler runs each deferred expiry a day ahead of the sweeper, and counts its parts.
type lateExpiryScheduler struct {
	context   *command.Context
	partCount int
}

func (s *lateExpiryScheduler) DeferExpiry(key []byte, expire func(keyspace.PartialCommitFunc) error) bool {
	return s.context.Host.(keyspace.ExpiryScheduler).DeferExpiry(key, func(commitPart keyspace.PartialCommitFunc) error {
		s.context.NowMillis += (24 * time.Hour).Milliseconds()
		return expire(func() error { s.partCount++; return commitPart() })
	})
}

func startReplicaWithExpiringFields(t *testing.T, key string, batchCount int) *Shard {
	s := startConfiguredReplica(t, Config{ScriptTimeLimit: time.Hour}, func(fixed OwnershipMachine) OwnershipMachine { return fixed })
	requireReply(t, s, "HSET "+key+" persistent 1", ":1\r\n")
	for batch := range batchCount {
		var pairs strings.Builder
		for index := range 1000 {
			fmt.Fprintf(&pairs, " %d:%d 1", batch, index)
		}
		requireReply(t, s, "HSETEX "+key+" EX 3600 FIELDS 1000"+pairs.String(), ":1\r\n")
	}
	return s
}

func runAfterExpiry(t *testing.T, s *Shard, commandText string) (reply string, _ *lateExpiryScheduler) {
	c, request, _ := prepareCommand(t, s, time.Now(), commandText)
	run, scheduler := request.Run, &lateExpiryScheduler{context: c}
	request.Run = func(c *command.Context) error {
		c.NowMillis, c.ExpiryScheduler = c.NowMillis+(24*time.Hour).Milliseconds(), scheduler
		return run(c)
	}
	result := s.Execute(c, request)
	require.Equal(t, Executed, result.Status)
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	return string(c.Reply.Bytes()), scheduler
}

func TestDeferredExpiryDoesNotWaitForAMultiEntryWriteOfAnotherKey(t *testing.T) {
	s := startReplicaWithExpiringFields(t, "{held}hash", 6)
	finish := sync.OnceFunc(startMultiEntryWrite(t, s))
	defer finish()
	timeout := time.AfterFunc(time.Minute, finish)
	reply, _ := runAfterExpiry(t, s, "EVAL return{redis.call('HLEN',KEYS[1])} 1 {held}hash")
	require.True(t, timeout.Stop(), "the script has waited for the multi-entry write")
	require.Equal(t, "*1\r\n:1\r\n", reply)
}

func TestNestedCommandPassesManyExpiredFieldsInParts(t *testing.T) {
	for _, test := range []struct {
		name, call, expectedReply string
		batchCount                int
		isDeferred                bool
	}{
		{"listing", "redis.call('HKEYS',KEYS[1])", "*1\r\n$10\r\npersistent\r\n", 6, true},
		{"protected call", "redis.pcall('HVALS',KEYS[1])", "*1\r\n$1\r\n1\r\n", 6, true},
		{"count", "redis.call('HLEN',KEYS[1])", ":1\r\n", 6, true},
		{"listing after a count", "redis.call('HLEN',KEYS[1])+#redis.call('HKEYS',KEYS[1])", ":2\r\n", 6, true},
		{"few fields", "redis.call('HLEN',KEYS[1])", ":1\r\n", 4, false},
		{"count after long work", "(function()for--[[]]i=1,(2e6)do--[[]]end;return(redis.call('HLEN',KEYS[1]))end)()", ":1\r\n", 6, false},
		{"renamed hash", "redis.call('RENAME',KEYS[1],'{t}new')and(redis.call('HLEN','{t}new'))", ":1\r\n", 6, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startReplicaWithExpiringFields(t, "{t}hash", test.batchCount)
			reply, scheduler := runAfterExpiry(t, s, "EVAL return{redis.call('INCR','{t}count'),"+test.call+"} 1 {t}hash")
			require.Equal(t, "*2\r\n:1\r\n"+test.expectedReply, reply)
			require.Equal(t, test.isDeferred, scheduler.partCount > 0)
			requireReply(t, s, "GET {t}count", "$1\r\n1\r\n")
		})
	}
}
