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
	long := &sender{SendRank{ByteCount: 1 << 30}, turnCount, turnCount}
	senders, completedCount := []*sender{long}, 0
	for turn := range turnCount {
		if turn%arrivalInterval == 0 {
			senders = append(senders, &sender{SendRank{uint64(turn), chunkCount * MaxChunkBytes}, chunkCount, turn + timeout})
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
