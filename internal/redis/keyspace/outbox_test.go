package keyspace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutboxListsOnlyTheRetainedOutboundMessages(t *testing.T) {
	for _, outboundCount := range []int{1, maxPointDeletes + 1} {
		transaction := beginTestTransaction(t)
		listPositions := func() []uint64 {
			_, positions := transaction.ListOutbox(0, math.MaxInt64, math.MaxInt)
			return positions
		}
		var generations [2][]uint64
		for index := range generations {
			for range outboundCount {
				transaction.AppendMessage(Message{Kind: ShardMessage})
				transaction.AppendMessage(Message{Kind: OutboundMessage})
				generations[index] = append(generations[index], transaction.OpenMessageLog().End)
			}
			require.Len(t, listPositions(), (index+1)*outboundCount)
			transaction.NowMillis += MessageRetentionMillis
			if index > 0 {
				overdueID := transaction.sweepMessages(1)
				require.NotZero(t, overdueID)
				require.Len(t, listPositions(), 2*outboundCount, "before the confirmation")
				transaction.SetForwardedID(1, overdueID)
			}
			require.Zero(t, transaction.sweepMessages(1))
			require.Equal(t, generations[index], listPositions())
		}
	}
}

func TestOutboxIsCongestedOnlyWhileAFullLogAwaitsAConfirmation(t *testing.T) {
	transaction := beginTestTransaction(t)
	transaction.AppendMessage(Message{Kind: OutboundMessage})
	transaction.NowMillis += MessageRetentionMillis
	transaction.sweepMessages(1)
	transaction.AppendMessage(Message{Kind: ShardMessage, Payload: make([]byte, MessageRetentionBytes)})
	require.False(t, transaction.IsOutboxCongested(1))
	transaction.NowMillis += 2 * MessageRetentionMillis
	require.True(t, transaction.IsOutboxCongested(1))
	transaction.SetForwardedID(1, transaction.sweepMessages(1))
	require.False(t, transaction.IsOutboxCongested(1))
}
