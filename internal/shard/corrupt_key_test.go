package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func startReplicaThatContainsPanics(t *testing.T) *Shard {
	command.ContainsPanics = true
	t.Cleanup(func() { command.ContainsPanics = false })
	return startSingleReplica(t)
}

// changeStorage runs change as a transaction on the slot of the hash tag {t}.
func changeStorage(t *testing.T, s *Shard, change func(*command.Context)) {
	c, request, execute := prepareCommand(t, s, time.Now(), "SET {t} 1")
	request.Run = func(c *command.Context) error { change(c); return nil }
	require.Equal(t, Confirmed, execute(c, request).CommitFuture.Wait())
}

func formatAddition(first, count int) string {
	var line strings.Builder
	line.WriteString("ZADD {t}set")
	for index := first; index < first+count; index++ {
		fmt.Fprintf(&line, " %d member%d", index, index)
	}
	return line.String()
}

func requireCorruptionError(t *testing.T, s *Shard, line, key string) {
	result, _ := submitCommand(t, s, time.Now(), line)
	require.ErrorContains(t, result.Err, fmt.Sprintf("key %q is corrupt", key))
}

// requireSweepOfAnotherKey waits until the sweeper has deleted a new key of the hash tag {t}.
func requireSweepOfAnotherKey(t *testing.T, s *Shard) {
	counters := &s.GetLeader().slots[slot.HashKey([]byte("t"))].counters
	keyCount := counters.GetKeyCount()
	requireReply(t, s, "SET {t}expiring 1 PX 1", "+OK\r\n")
	require.Eventually(t, func() bool { return counters.GetKeyCount() == keyCount }, time.Minute, 10*time.Millisecond)
}

func TestMissingPagesFailOnlyTheirKey(t *testing.T) {
	s := startReplicaThatContainsPanics(t)
	requireReply(t, s, formatAddition(0, 2000), ":2000\r\n")
	deletePages := func(c *command.Context, kind byte) {
		prefix := keyspace.AppendMemberPrefix(nil, c.Lookup([]byte("{t}set")).Version)
		c.Txn.DeleteRange(append(prefix[:len(prefix):len(prefix)], kind), append(prefix, kind+1))
	}
	removal, removalRequest, _ := prepareCommand(t, s, time.Now(), "ZREMRANGEBYRANK {t}set 0 999")
	changeStorage(t, s, func(c *command.Context) {
		c.Reply = removal.Reply
		_ = removalRequest.Run(c)
		deletePages(c, 'G')
	})
	requireCorruptionError(t, s, formatAddition(2000, 64), "{t}set")
	requireReply(t, s, "ZCARD {t}set", ":1000\r\n")
	requireSweepOfAnotherKey(t, s)

	changeStorage(t, s, func(c *command.Context) { deletePages(c, 'L') })
	requireCorruptionError(t, s, "ZRANGE {t}set 0 0", "{t}set")
	requireCorruptionError(t, s, "EVAL redis.pcall('zrange',KEYS[1],0,0) 1 {t}set", "{t}set")
	requireReply(t, s, "DEL {t}set", ":1\r\n")
	requireReply(t, s, formatAddition(0, 2000), ":2000\r\n")
}

func TestMalformedRecordFailsOnlyItsKey(t *testing.T) {
	s := startReplicaThatContainsPanics(t)
	setting, settingRequest, _ := prepareCommand(t, s, time.Now(), "SET {t}bad 1 PX 1")
	changeStorage(t, s, func(c *command.Context) {
		c.Reply = setting.Reply
		_ = settingRequest.Run(c)
		records := c.Txn.NewIterator([]byte("k"), []byte("l"))
		defer records.Close()
		records.First()
		c.Txn.Put(records.Key(), []byte{0})
	})
	requireSweepOfAnotherKey(t, s)
	for _, line := range []string{"GET {t}bad", "KEYS *", "EVAL redis.pcall('incrby',KEYS[1],'x') 1 {t}bad"} {
		requireCorruptionError(t, s, line, "{t}bad")
	}
	requireReply(t, s, "DEL {t}bad", ":1\r\n")
	requireReply(t, s, "DBSIZE", ":0\r\n")
}

func TestPanicOfADeferredExpiryEndsNoNode(t *testing.T) {
	s := startReplicaThatContainsPanics(t)
	c, request, execute := prepareCommand(t, s, time.Now(), "INCR {t}count")
	// The nil receiver panics in a frame of package keyspace, as a corrupt hash does.
	run, expire := request.Run, (*keyspace.MemberMap)(nil).DeleteExpiredFields
	request.Run = func(c *command.Context) error {
		if c.ExpiryScheduler.DeferExpiry([]byte("{t}hash"), expire) {
			c.Txn.Abort()
		}
		return run(c)
	}
	result := execute(c, request)
	require.NoError(t, result.Err)
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	requireReply(t, s, "GET {t}count", "$1\r\n1\r\n")
}
