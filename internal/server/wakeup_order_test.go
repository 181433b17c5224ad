package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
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
		successors = append(successors, &keyWaiter{client: &client{socket: &socket{onWake: func() {}}}, operation: op, keys: []queueKey{key}})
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
