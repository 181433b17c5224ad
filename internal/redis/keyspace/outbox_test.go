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
			transaction.sweepMessages()
			require.Equal(t, generations[index], listPositions())
		}
	}
}
