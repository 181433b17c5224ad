package shard

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

var heldSlot = slot.HashKey([]byte("held"))

// findTagsOfHeldSlot returns count different tags, in braces, that share the slot of the key "held".
func findTagsOfHeldSlot(count int) (tags []string) {
	for candidate := 0; len(tags) < count; candidate++ {
		if tag := fmt.Sprintf("{%d}", candidate); slot.HashKey([]byte(tag)) == heldSlot {
			tags = append(tags, tag)
		}
	}
	return tags
}

// pauseRequest returns once a request on the tag "held" runs. After resume, it runs line.
func pauseRequest(s *Shard, isWrite bool, line ...string) (resume func() (Result, string)) {
	isRunning, isResumed, result := make(chan struct{}), make(chan struct{}), make(chan Result)
	announce := sync.OnceFunc(func() { close(isRunning) })
	c := &command.Context{Reply: &resp.Writer{}}
	var args [][]byte
	for _, word := range line {
		args = append(args, []byte(word))
	}
	go func() {
		result <- s.Execute(c, &Request{Slot: heldSlot, Key: []byte("held"), IsWrite: isWrite, Arrival: time.Now().Add(-MaxHold), Run: func(c *command.Context) error {
			announce()
			<-isResumed
			return c.Run(command.FindByFullName(args[0]), args)
		}})
	}()
	<-isRunning
	return func() (Result, string) {
		close(isResumed)
		finished := <-result
		return finished, string(c.Reply.Bytes())
	}
}

func executeAndConfirm(t *testing.T, s *Shard, line string) string {
	result, reply := submitCommand(t, s, time.Now(), line)
	assert.Equal(t, Executed, result.Status, line)
	assert.NoError(t, result.Err, line)
	assert.Equal(t, Confirmed, result.CommitFuture.Wait(), line)
	return reply
}

func TestSlotStateFillsTwoCacheLines(t *testing.T) {
	require.EqualValues(t, 192, unsafe.Sizeof(slotState{}))
}

func TestRunningWriteDelaysNoOtherTagOfItsSlot(t *testing.T) {
	s, other := startSingleReplica(t), findTagsOfHeldSlot(1)[0]
	resume := pauseRequest(s, true, "set", "held", "1")
	requireReply(t, s, "SET "+other+" 2", "+OK\r\n")
	requireReply(t, s, "GET "+other, "$1\r\n2\r\n")
	requireReply(t, s, "DBSIZE", ":1\r\n")
	result, _ := resume()
	require.Equal(t, Confirmed, result.CommitFuture.Wait())
	requireReply(t, s, "DBSIZE", ":2\r\n")
}

func TestReadersShareATag(t *testing.T) {
	s := startSingleReplica(t)
	resume := pauseRequest(s, false, "get", "held")
	requireReply(t, s, "GET held", "$-1\r\n")
	resume()
}

func TestHoldDoesNotWaitForARunningWriteAndDiscardsIt(t *testing.T) {
	s := startSingleReplica(t)
	resume := pauseRequest(s, true, "incr", "held")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	result, reply := resume()
	require.Equal(t, NotLeader, result.Status)
	require.Empty(t, reply)
	s.GetLeader().Release(heldSlots)
	requireReply(t, s, "INCR held", ":1\r\n")
}

func TestCommandThatOutlastsItsSlotIsRedirected(t *testing.T) {
	for _, line := range [][]string{
		{"get", "held"},
		{"incr", "held"},
		{"eval", "while true do redis.pcall('get', KEYS[1]) end", "1", "held"},
		{"eval", "while true do end", "1", "held"},
	} {
		s := startSingleReplica(t)
		requireReply(t, s, "SET held 1", "+OK\r\n")
		resume := pauseRequest(s, true, line...)
		require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
		s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
		result, reply := resume()
		require.Equal(t, NotOwner, result.Status, line)
		require.NoError(t, result.Err, line)
		require.Empty(t, reply, line)
	}
}

// Scripts move units between tags that they do not declare, while other commands create, expire and
// delete keys. Sums, the key count and the versions of large values must stay exact.
func TestConcurrentTagsKeepTransactionsAndCountersExact(t *testing.T) {
	const tagCount, workerCount, stepCount, initialBalance = 20, 12, 150, 1000
	s, tags := startSingleReplica(t), findTagsOfHeldSlot(tagCount)
	for _, tag := range tags {
		requireReply(t, s, "SET "+tag+" "+strconv.Itoa(initialBalance), "+OK\r\n")
	}
	const transfer = "EVAL redis.call('decr',KEYS[1])redis.pcall('rpush',KEYS[1],'x')redis.call('incr',ARGV[1]) 1 %s %s"
	largeValue := strings.Repeat("v", 2000)
	var workers sync.WaitGroup
	var permanentCount atomic.Int64
	for worker := range workerCount {
		workers.Go(func() {
			for step := range stepCount {
				tag := tags[rand.IntN(tagCount)]
				key := fmt.Sprintf("%s%d.%d", tag, worker, step)
				executeAndConfirm(t, s, fmt.Sprintf(transfer, tag, tags[rand.IntN(tagCount)]))
				// Two large hashes that got one version would have each other's fields.
				executeAndConfirm(t, s, "HSET "+key+" "+key+" "+largeValue)
				assert.Equal(t, fmt.Sprintf("*1\r\n$%d\r\n%s\r\n", len(key), key), executeAndConfirm(t, s, "HKEYS "+key))
				switch step % 4 {
				case 0:
					executeAndConfirm(t, s, "DEL "+key)
				case 1:
					executeAndConfirm(t, s, "PEXPIRE "+key+" 1")
				case 2:
					executeAndConfirm(t, s, "RENAME "+key+" "+tags[rand.IntN(tagCount)]+"renamed"+key[len(tag):])
					fallthrough
				default:
					permanentCount.Add(1)
				}
				if step%10 == 0 {
					balances, _, err := resp.ParseValue([]byte(executeAndConfirm(t, s, "MGET "+strings.Join(tags[:], " "))))
					total := 0
					for _, balance := range balances.Elements {
						amount, _ := strconv.Atoi(string(balance.Bytes))
						total += amount
					}
					assert.NoError(t, err)
					assert.Equal(t, tagCount*initialBalance, total)
					executeAndConfirm(t, s, "SCAN "+strconv.FormatUint(uint64(heldSlot)<<39, 10)+" COUNT 50")
				}
			}
		})
	}
	workers.Wait()
	expectedCount := tagCount + permanentCount.Load()
	replicatest.WaitUntil(t, "the sweeper has deleted the expired keys", func() bool {
		return executeAndConfirm(t, s, "DBSIZE") == fmt.Sprintf(":%d\r\n", expectedCount)
	})
	require.True(t, strings.HasPrefix(executeAndConfirm(t, s, "KEYS *"), fmt.Sprintf("*%d\r\n", expectedCount)))

	// The stored counters must equal those in memory.
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	s.SetSlots(slot.Set{}, slot.Set{})
	s.SetSlots(slot.NewFullSet(), slot.Set{})
	requireReply(t, s, "DBSIZE", fmt.Sprintf(":%d\r\n", expectedCount))
	requireReply(t, s, "HSET held field "+largeValue, ":1\r\n")
	requireReply(t, s, "HKEYS held", "*1\r\n$5\r\nfield\r\n")
}

func TestGarbageOfARenamedSortedSetIsCollected(t *testing.T) {
	s, tags := startSingleReplica(t), findTagsOfHeldSlot(2)
	var members strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&members, " %d member%d", index, index)
	}
	executeAndConfirm(t, s, "ZADD "+tags[0]+members.String())
	executeAndConfirm(t, s, "EVAL redis.call('zremrangebyrank',KEYS[1],0,999)redis.call('rename',KEYS[1],KEYS[2]) 2 "+tags[0]+" "+tags[1])
	for index := range 1000 {
		requireReply(t, s, fmt.Sprintf("ZADD %s %d member%d", tags[1], index, index), ":1\r\n")
	}
	replicatest.WaitUntil(t, "no cleanup record is left", func() bool {
		txn := storagetest.Begin(s.store, heldSlot)
		defer txn.End()
		return !txn.NewIterator([]byte("g"), []byte("h")).First()
	})
	requireReply(t, s, "ZCOUNT "+tags[1]+" -inf +inf", ":3000\r\n")
	requireReply(t, s, "ZSCORE "+tags[1]+" member7", "$1\r\n7\r\n")
}

func TestDiskReadOfAContendedTagReleasesItsLock(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET held 1", "+OK\r\n")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	s.GetLeader().Release(heldSlots)
	storagetest.Flush(t, s.store)

	resume := pauseRequest(s, false, "get", "held")
	defer resume()
	runCount := 0
	result := s.Execute(&command.Context{Reply: &resp.Writer{}}, &Request{Slot: heldSlot, Key: []byte("held"), Run: func(c *command.Context) error {
		runCount++
		for index := range 2 * maxDeferredReads {
			c.Lookup(fmt.Appendf(nil, "{held}%d", index))
		}
		return nil
	}})
	require.Equal(t, Executed, result.Status)
	require.Equal(t, maxDeferredReads+1, runCount)
}
