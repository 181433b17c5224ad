package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverloadedLinkCompletesMostOfWhatItSends(t *testing.T) {
	// Each turn sends one chunk. Transfers arrive four times as fast as the link sends them.
	const turnCount, chunkCount, arrivalInterval, timeout = 4000, 8, 2, 300
	type sender struct {
		rank                  SendRank
		unsentCount, deadline int
	}
	var order SendOrder
	long := &sender{NewSendRank(0, 1<<30), turnCount, turnCount}
	senders, completedCount := []*sender{long}, 0
	for turn := range turnCount {
		if turn%arrivalInterval == 0 {
			senders = append(senders, &sender{NewSendRank(uint64(turn), chunkCount*MaxChunkBytes), chunkCount, turn + timeout})
		}
		if slices.ContainsFunc(senders, func(s *sender) bool { return s.deadline <= turn }) {
			order.RecordAbort()
		}
		selected := SelectSender(&order, senders, func(s *sender) *SendRank { return &s.rank })
		senders = slices.DeleteFunc(senders, func(s *sender) bool { return s == selected || s.deadline <= turn })
		if selected.unsentCount--; selected.unsentCount > 0 {
			senders = append(senders, selected)
		} else {
			completedCount++
		}
	}
	require.Greater(t, completedCount, turnCount/chunkCount*2/3)
	require.Less(t, long.unsentCount, turnCount, "the long transfer has had no turn")
}

func TestOldestTransferStartsExceptAfterAnAbort(t *testing.T) {
	var order SendOrder
	selectCallID := func(callIDs ...uint64) uint64 {
		order.turnCount = 0
		return SelectSender(&order, callIDs, func(callID uint64) *SendRank { return new(NewSendRank(callID, 500_000-int(callID))) })
	}
	require.EqualValues(t, 1, selectCallID(2, 1, 3))
	order.RecordAbort()
	require.EqualValues(t, 3, selectCallID(2, 1, 3))
	selectCallID(4)
	require.EqualValues(t, 5, selectCallID(6, 5))
}
