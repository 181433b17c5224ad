package ordering

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

type testRequest struct {
	index                 int
	isExecuted, isRefused bool
	// poppedCount replies had left when the request arrived.
	poppedCount int
}

// TestRandomSchedulesKeepEveryOrder interleaves arrivals, partial results, refusals, deferrals and replies.
func TestRandomSchedulesKeepEveryOrder(t *testing.T) {
	const requestCount = 60
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var queue Queue[testRequest]
		var entries, inFlight, firstRefusals []*Entry[testRequest]
		executeEntry := func(entry *Entry[testRequest]) {
			require.False(t, entry.Request.isExecuted || entry.Request.isRefused, "seed %d: an answered request is executed", seed)
			require.False(t, slices.ContainsFunc(entries[:entry.Request.index], func(earlier *Entry[testRequest]) bool {
				isUnreadRefusal := slices.Contains(firstRefusals, earlier) && earlier.Request.index >= entry.Request.poppedCount
				return earlier.Slot == entry.Slot && (isUnreadRefusal || !earlier.Request.isExecuted && !earlier.Request.isRefused)
			}), "seed %d: request %d passes an earlier one", seed, entry.Request.index)
			entry.Request.isExecuted = true
		}
		finishBatch := func(first *Entry[testRequest]) {
			entry, count := first, 0
			for ; entry != nil && random.IntN(3) > 0; entry, count = entry.GetNextInSlot(), count+1 {
				executeEntry(entry)
			}
			switch {
			case entry != nil && random.IntN(4) == 0:
				for refused := entry; refused != nil; refused = refused.GetNextInSlot() {
					refused.Request.isRefused = true
				}
				queue.RefuseBatch(entry)
				firstRefusals = append(firstRefusals, entry)
			case count == 0:
				queue.DeferBatch(first.Slot)
			default:
				queue.FinishBatch(first.Slot, count)
			}
		}
		for step, poppedCount := 0, 0; poppedCount < requestCount; step++ {
			require.Less(t, step, 1000*requestCount, "seed %d: request %d is never answered", seed, poppedCount)
			switch action := random.IntN(4); {
			case action == 0 && len(entries) < requestCount:
				entry := &Entry[testRequest]{Slot: slot.ID(random.IntN(3)),
					Request: testRequest{index: len(entries), poppedCount: poppedCount}}
				entry.Request.isRefused, entries = queue.Push(entry), append(entries, entry)
			case action == 1:
				first, _ := queue.StartBatch()
				if first != nil {
					isSameSlot := func(other *Entry[testRequest]) bool { return other.Slot == first.Slot }
					require.False(t, slices.ContainsFunc(inFlight, isSameSlot), "seed %d: a slot has two batches in flight", seed)
					inFlight = slices.Insert(inFlight, random.IntN(len(inFlight)+1), first)
				}
			case action == 2 && len(inFlight) > 0:
				finishBatch(inFlight[0])
				inFlight = inFlight[1:]
			case action == 3 && queue.PeekAnswered() != nil:
				request := queue.PeekAnswered().Request
				require.True(t, request.index == poppedCount && request.isExecuted != request.isRefused,
					"seed %d: reply to %+v", seed, request)
				queue.Pop()
				poppedCount++
			}
		}
		require.Empty(t, queue.slots, "seed %d", seed)
	}
}

func TestOlderEntriesStartFirstWhicheverBatchEndsFirst(t *testing.T) {
	var queue Queue[testRequest]
	for index := range 4 {
		queue.Push(&Entry[testRequest]{Slot: slot.ID(index), Request: testRequest{index: index}})
		queue.StartBatch()
	}
	queue.Push(&Entry[testRequest]{Slot: 4, Request: testRequest{index: 4}})
	for _, id := range []slot.ID{2, 3, 0, 1} {
		queue.FinishBatch(id, 0)
	}
	for index := range 5 {
		first, _ := queue.StartBatch()
		require.Equal(t, index, first.Request.index)
	}
}
