package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
)

func TestMultiEntryWritesRunInTheOrderOfTheirWaits(t *testing.T) {
	const writeCount, valueBytes = 12, 600_000
	s := startSingleReplica(t)
	finish, queue := startMultiEntryWrite(t, s), &s.GetLeader().writeQueue
	var replies []chan string
	for index := range writeCount {
		c, request, execute := prepareCommand(t, s, time.Now(), "SET held "+strings.Repeat(string(rune('A'+index)), valueBytes)+" GET")
		reply := make(chan string, 1)
		replies = append(replies, reply)
		go func() {
			execute(c, request).CommitFuture.Wait()
			reply <- strings.TrimSpace(string(c.Reply.Bytes()))
		}()
		replicatest.WaitUntil(t, "the write waits", func() bool {
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			return len(queue.waiters[heldSlot]) == index+1
		})
	}
	finish()
	var lastBytes []byte
	for _, reply := range replies {
		previousValue := <-reply
		lastBytes = append(lastBytes, previousValue[len(previousValue)-1])
	}
	require.Equal(t, "tABCDEFGHIJK", string(lastBytes))
}
