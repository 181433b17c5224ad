package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/scheduler"
)

func TestEachOfManyWokenWaitersYieldsToThePreviousPushOnItsTag(t *testing.T) {
	queues := waiterQueues{byKey: map[queueKey][]*keyWaiter{}, readyBySlot: map[slot.ID]map[*keyWaiter]chan struct{}{}}
	tags := []string{"b", findOtherTag(slotOfB, "b")}
	findPredecessor := func(waiter *keyWaiter) *keyWaiter {
		predecessor, _ := queues.findPredecessor(&client{blocked: &blockedCommand{waiter: waiter}}, &waiter.operation)
		return predecessor
	}
	var waiters []*keyWaiter
	for index := range 1000 {
		key := fmt.Appendf(nil, "{%s}%d", tags[index%len(tags)], index)
		waiter := &keyWaiter{
			operation: operation{route: route{slot: slotOfB, hasSlot: true}, key: key},
			keys:      []queueKey{{key: string(key), valueType: keyspace.TypeList}}, tags: []keyspace.Tag{keyspace.ComputeTag(key)},
		}
		queues.join(waiter)
		queues.recordWakeup(key, keyspace.TypeList)
		waiters = append(waiters, waiter)
	}
	last := waiters[len(waiters)-1]
	for index, waiter := range waiters {
		require.Equal(t, maxYield+1000*yieldPerReadyWaiter, queues.updateYieldLimit(last))
		require.True(t, findPredecessor(waiter) == nil, "waiter %d yields after all earlier ones have left", index)
		if next := index + len(tags); next < len(waiters) {
			require.True(t, findPredecessor(waiters[next]) == waiter, "waiter %d does not yield to waiter %d", next, index)
		}
		queues.leave(waiter)
	}
}

func TestWaiterOnManyKeysPassesOnTheRankOfEach(t *testing.T) {
	queues := waiterQueues{byKey: map[queueKey][]*keyWaiter{}, readyBySlot: map[slot.ID]map[*keyWaiter]chan struct{}{}}
	op := operation{route: route{slot: slotOfB, hasSlot: true}}
	head := &keyWaiter{operation: op}
	var successors []*keyWaiter
	for index := range 1000 {
		key := queueKey{key: fmt.Sprint("{b}", index), valueType: keyspace.TypeList}
		head.keys = append(head.keys, key)
		successors = append(successors, &keyWaiter{client: &client{socket: newOwnedSocket()}, operation: op, keys: []queueKey{key}})
	}
	queues.join(head)
	for _, successor := range successors {
		queues.join(successor)
		queues.recordWakeup([]byte(successor.keys[0].key), keyspace.TypeList)
	}
	queues.recordWakeup([]byte(head.keys[0].key), keyspace.TypeList)
	require.Len(t, head.wakeups, len(head.keys))
	queues.leave(head)
	for index, successor := range successors {
		require.EqualValues(t, index+1, successor.getRank())
	}
}

// joinIdleWaiter adds a waiter for the lists keys of the tag {b}. No connection runs it.
func joinIdleWaiter(server *Server, keys ...string) *keyWaiter {
	op := operation{route: route{slot: slotOfB, hasSlot: true}, key: []byte(keys[0])}
	waiter := &keyWaiter{operation: op, tags: []keyspace.Tag{keyspace.ComputeTag(op.key)}}
	waiter.client = &client{server: server, batch: &batch{}, socket: newOwnedSocket(), blocked: &blockedCommand{waiter: waiter}}
	for _, key := range keys {
		waiter.keys = append(waiter.keys, queueKey{key: key, valueType: keyspace.TypeList})
	}
	server.waiters.join(waiter)
	server.waiters.recordWakeup(op.key, keyspace.TypeList)
	return waiter
}

func startYield(waiter *keyWaiter) (hasEnded func() bool) {
	ended := make(chan struct{}, 1)
	go func() {
		(&batch{server: waiter.client.server, client: waiter.client}).yieldToWaiters(&waiter.operation)
		ended <- struct{}{}
	}()
	return func() bool { return len(ended) > 0 }
}

func TestYieldToAnEarlierPushHasNoLimitUnlessAWaiterIsStalled(t *testing.T) {
	server := startTestShard(t, Config{}).findLeader().server
	earlier := joinIdleWaiter(server, "{b}a")
	hasYieldEnded := startYield(joinIdleWaiter(server, "{b}c"))
	require.Never(t, hasYieldEnded, 3*maxYield, time.Millisecond)
	server.waiters.leave(earlier)
	waitUntil(t, "the yield ends", hasYieldEnded)
}

func TestCycleOfYieldsEndsAfterTheStallThatCausedIt(t *testing.T) {
	server := startTestShard(t, Config{}).findLeader().server
	queues, stalled := &server.waiters, joinIdleWaiter(server, "{b}stalled")
	head := joinIdleWaiter(server, "{b}shared")
	queues.removeFirstWakeup(head, head.wakeups[0])
	second := joinIdleWaiter(server, "{b}other", "{b}shared")
	queues.recordWakeup(head.operation.key, keyspace.TypeList)
	stalled.client.markWaiterStalled()
	hasSecondYieldEnded := startYield(second)
	waitUntil(t, "the second waiter yields by arrival", func() bool {
		queues.mutex.Lock()
		defer queues.mutex.Unlock()
		return second.predecessor == head
	})
	stalled.clearStall()
	queues.leave(stalled)
	waitUntil(t, "the head's yield by rank ends", startYield(head))
	queues.leave(head)
	waitUntil(t, "the second waiter's yield ends", hasSecondYieldEnded)
}

func TestWaiterThatWaitsForMemoryDoesNotStopThoseOfLaterPushes(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes, MemoryLease: time.Hour})
	pusher, server := s.connect(), s.findLeader().server
	pusher.requireExchange("RPUSH {b}source "+strings.Repeat("v", 500_000), ":1", "PING", "+PONG")
	clients := s.blockClients("BLMOVE {b}a {b}target LEFT LEFT 0", "BLPOP {b}c 0")
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{Wake: func() {}}
	waitUntil(t, "the lease is granted", func() bool { return server.memory.Request(claim, limitBytes) })
	other.Grow(limitBytes)
	pusher.requireExchange("RENAME {b}source {b}a", "+OK", "RPUSH {b}c job", ":1")
	clients[1].requireReplies("*2 $4 {b}c $3 job")
	s.waitForBlockedClients(1)
	other.Release()
	server.memory.Release(claim)
	s.waitForBlockedClients(0)
	require.Zero(t, server.waiters.slotStalledCounts[slotOfB].Load())
}

func TestWaiterBehindAMultiEntryWriteDoesNotStopThoseOfLaterPushes(t *testing.T) {
	s := startTestShard(t, Config{})
	s.blockClients("BLMOVE {b}a {b}large LEFT LEFT 0", "BLPOP {b}c 0")
	suspendMultiEntryWrite(t, s, "{b}large")
	s.connect().send("MULTI", "RPUSH {b}a job", "RPUSH {b}c job", "EXEC")
	s.waitForBlockedClients(1)
	require.EqualValues(t, 1, s.findLeader().server.waiters.slotStalledCounts[slotOfB].Load())
}

// newOwnedSocket returns a connection whose Wake calls no Handler.
func newOwnedSocket() *clientconn.Conn {
	conn := &clientconn.Conn{}
	conn.Signal(0)
	return conn
}
