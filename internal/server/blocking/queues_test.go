package blocking

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

const testSlot slot.ID = 7

// joinLists adds a waiter for the lists keys, and returns its request.
func joinLists(q *Queues, keys ...string) *Request {
	condition := &command.BlockedError{Type: keyspace.TypeList}
	for _, key := range keys {
		condition.Keys = append(condition.Keys, []byte(key))
	}
	waiter := q.NewWaiter(testSlot, condition, func() {})
	waiter.DeclareKeys(condition.Keys)
	q.Join(waiter, 0)
	return &Request{Slot: testSlot, Key: condition.Keys[0], Waiter: waiter}
}

// joinAndPush is joinLists followed by a push to the first key.
func joinAndPush(q *Queues, keys ...string) *Request {
	request := joinLists(q, keys...)
	q.RecordWakeup(request.Key, keyspace.TypeList)
	return request
}

func findPredecessor(q *Queues, request *Request) *Waiter {
	predecessor, _ := q.FindPredecessor(request)
	return predecessor
}

func TestEachOfManyWokenWaitersYieldsToThePreviousPushOnItsTag(t *testing.T) {
	queues, tags := NewQueues(nil), []string{"b", "other"}
	var requests []*Request
	for index := range 1000 {
		requests = append(requests, joinAndPush(queues, fmt.Sprintf("{%s}%d", tags[index%len(tags)], index)))
	}
	last := requests[len(requests)-1].Waiter
	for index, request := range requests {
		require.Equal(t, maxYield+1000*yieldPerReadyWaiter, queues.updateYieldLimit(last))
		require.True(t, findPredecessor(queues, request) == nil, "waiter %d yields after all earlier ones have left", index)
		if next := index + len(tags); next < len(requests) {
			require.True(t, findPredecessor(queues, requests[next]) == request.Waiter, "waiter %d does not yield to waiter %d", next, index)
		}
		queues.Leave(request.Waiter, false)
	}
}

func TestWaiterOnManyKeysPassesOnTheRankOfEach(t *testing.T) {
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprint("{b}", index))
	}
	queues := NewQueues(nil)
	head := joinLists(queues, keys...)
	var successors []*Waiter
	for _, key := range keys {
		successors = append(successors, joinAndPush(queues, key).Waiter)
	}
	queues.RecordWakeup(head.Key, keyspace.TypeList)
	require.Len(t, head.Waiter.wakeups, len(keys))
	queues.Leave(head.Waiter, false)
	for index, successor := range successors {
		require.EqualValues(t, index+1, successor.getRank())
	}
}

func TestChangeOfARankRestartsTheYieldsOfWaiters(t *testing.T) {
	queues := NewQueues(nil)
	first, second := joinLists(queues, "{b}shared"), joinLists(queues, "{b}other", "{b}shared")
	predecessor, hasRun := queues.FindPredecessor(second)
	require.Same(t, first.Waiter, predecessor)

	queues.RecordWakeup(second.Key, keyspace.TypeList)
	select {
	case <-hasRun:
	default:
		t.Fatal("the second waiter still yields to the first")
	}
	require.Nil(t, findPredecessor(queues, second))
}

func startYield(q *Queues, request *Request) (hasEnded *atomic.Bool) {
	hasEnded = new(atomic.Bool)
	go func() {
		q.Yield(request, func() {})
		hasEnded.Store(true)
	}()
	return hasEnded
}

func TestYieldToAnEarlierPushHasNoLimitUnlessAWaiterIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := NewQueues(nil)
		earlier := joinAndPush(queues, "{b}a")
		hasYieldEnded := startYield(queues, joinAndPush(queues, "{b}c"))
		time.Sleep(100 * maxYield)
		require.False(t, hasYieldEnded.Load())
		queues.Leave(earlier.Waiter, false)
		synctest.Wait()
		require.True(t, hasYieldEnded.Load())
	})
}

func TestOnlyAnUnlinkedWaiterPassesAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := NewQueues(nil)
		stalled, head := joinAndPush(queues, "{b}stalled").Waiter, joinLists(queues, "{b}shared")
		second := joinAndPush(queues, "{b}other", "{b}shared")
		queues.RecordWakeup(head.Key, keyspace.TypeList)
		unlinked := joinAndPush(queues, "{b}unlinked", "{b}unlinked")
		stalled.MarkStalled()
		hasSecondYieldEnded, hasHeadYieldEnded, hasUnlinkedYieldEnded := startYield(queues, second), startYield(queues, head), startYield(queues, unlinked)
		time.Sleep(2 * maxYield)
		synctest.Wait()
		require.True(t, hasUnlinkedYieldEnded.Load())
		time.Sleep(100 * maxYield)
		require.False(t, hasSecondYieldEnded.Load() || hasHeadYieldEnded.Load())
		stalled.ClearStall()
		queues.Leave(stalled, false)
		synctest.Wait()
		require.True(t, hasSecondYieldEnded.Load(), "yields by rank and by arrival form a cycle")
		require.False(t, hasHeadYieldEnded.Load())
		queues.Leave(second.Waiter, false)
		synctest.Wait()
		require.True(t, hasHeadYieldEnded.Load())
		require.Empty(t, queues.linkCounts)
	})
}

func TestSuccessorOfAWokenWaiterKeepsTheTimeOfThePush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueues(nil)
		first, second := joinAndPush(q, "early").Waiter, joinLists(q, "early").Waiter
		limit := time.Now()
		time.Sleep(time.Second)
		joinAndPush(q, "late")
		q.Leave(first, false)
		require.True(t, q.HasWaiterWokenBefore(testSlot, limit))
		q.Leave(second, false)
		require.False(t, q.HasWaiterWokenBefore(testSlot, limit))
		require.True(t, q.HasWaiterWokenBefore(testSlot, time.Now()))
	})
}

func TestWrongWallClockLetsNoNewWaiterPassARepeatedOne(t *testing.T) {
	agreed := hlc.NewPhysicalClock()
	agreed.Synchronize(agreed.ReadWallOrigin().AddDuration(time.Hour))
	q := NewQueues(&hlc.Clock{Source: agreed})
	later := joinLists(q, "list").Waiter
	repeated := q.NewWaiter(testSlot, &later.Condition, func() {})
	q.Join(repeated, uint64(agreed.ReadConfirmedTime().AddDuration(-time.Minute)))
	require.Equal(t, []*Waiter{repeated, later}, q.byKey[later.keys[0]])
}
