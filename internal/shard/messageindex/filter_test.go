package messageindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func openTestFilter(index *Index, memory *membudget.Budget, number uint64, topics ...wire.TopicCount) (*Filter, []wire.TopicError) {
	owner := &Owner{ID: FilterID{Number: number}, Memory: memory, ExcessMemory: &membudget.Budget{LimitBytes: 1 << 30}}
	return index.UpdateFilter(0, owner, &wire.Poll{Version: 1, Topics: topics}, keyspace.MessageLog{})
}

func TestMatchesOfIdleFiltersStayWithinTheirMemory(t *testing.T) {
	const filterCount, messageCount, storedMatchBytes = 50, 2000, 16
	index, memory := new(Index), &membudget.Budget{LimitBytes: 512 << 10}
	var filters []*Filter
	for number := range uint64(filterCount) {
		filter, refused := openTestFilter(index, memory, number, wire.TopicCount{Topic: wire.Topic{Name: "c"}, SubscriberCount: 1})
		require.Empty(t, refused)
		filters = append(filters, filter)
	}
	initialBytes := memory.GetUsedBytes()
	for position := range uint64(messageCount) {
		index.AddMessages(0, []keyspace.AppendedMessage{{Position: position + 1, Channel: "c"}})
	}
	var allocatedBytes int64
	for _, filter := range filters {
		allocatedBytes += int64(cap(filter.matches) * storedMatchBytes)
	}
	require.LessOrEqual(t, allocatedBytes, memory.GetUsedBytes())
	require.False(t, memory.IsNearLimit(0))

	log := keyspace.MessageLog{End: messageCount}
	for _, filter := range filters {
		positions, _ := filter.ListPositions(0, log, 2*messageCount)
		require.Len(t, positions, messageCount)
		filter.ListPositions(messageCount, log, 1)
	}
	require.Equal(t, initialBytes, memory.GetUsedBytes())
}

func TestSuccessorAdoptsTheTopicsThatFillTheMemory(t *testing.T) {
	index, memory := new(Index), &membudget.Budget{LimitBytes: 512 << 10}
	topics := make([]wire.TopicCount, 900)
	for number := range topics {
		topics[number] = wire.TopicCount{Topic: wire.Topic{Name: fmt.Sprint(number)}, SubscriberCount: 1}
	}
	isRefused := func(number uint64) bool {
		filter, refused := openTestFilter(index, memory, number, topics...)
		if len(refused) > 0 {
			filter.Close()
		}
		return len(refused) > 0
	}
	require.False(t, isRefused(1))
	require.True(t, isRefused(2), "new subscriptions")
	for number := range topics {
		topics[number].AdoptedCount = 1
	}
	require.False(t, isRefused(3), "adopted subscriptions")
	require.True(t, isRefused(4), "adopted subscriptions beyond twice the limit")
}

func TestAdoptedTopicsAboveTheLimitAreChargedToAnotherBudget(t *testing.T) {
	index, memory, excess := new(Index), &membudget.Budget{LimitBytes: 64 << 10}, &membudget.Budget{LimitBytes: 16 << 10}
	var filters []*Filter
	for number := range uint64(100) {
		poll := &wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: wire.Topic{Name: "c"}, AdoptedCount: 1}}}
		filter, _ := index.UpdateFilter(0, &Owner{ID: FilterID{Number: number}, Memory: memory, ExcessMemory: excess}, poll, keyspace.MessageLog{})
		filters = append(filters, filter)
	}
	require.True(t, memory.IsExceeded())
	require.LessOrEqual(t, memory.GetUsedBytes(), memory.LimitBytes+excess.GetUsedBytes())
	require.False(t, excess.IsExceeded())
	for _, filter := range filters {
		filter.Close()
	}
	require.Zero(t, memory.GetUsedBytes()+excess.GetUsedBytes())
}
