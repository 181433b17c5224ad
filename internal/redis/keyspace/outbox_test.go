package keyspace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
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
				overdueID := transaction.sweepMessages()
				require.NotZero(t, overdueID)
				require.Len(t, listPositions(), 2*outboundCount, "before the confirmation")
				transaction.SetForwardedID(0, overdueID)
			}
			require.Zero(t, transaction.sweepMessages())
			require.Equal(t, generations[index], listPositions())
		}
	}
}

func TestOutboxIsCongestedOnlyWhileAFullLogAwaitsAConfirmation(t *testing.T) {
	transaction := beginTestTransaction(t)
	transaction.AppendMessage(Message{Kind: OutboundMessage})
	transaction.NowMillis += MessageRetentionMillis
	transaction.sweepMessages()
	transaction.AppendMessage(Message{Kind: ShardMessage, Payload: make([]byte, MessageRetentionBytes)})
	require.False(t, transaction.IsOutboxCongested())
	transaction.NowMillis += 2 * MessageRetentionMillis
	require.True(t, transaction.IsOutboxCongested())
	transaction.SetForwardedID(0, transaction.sweepMessages())
	require.False(t, transaction.IsOutboxCongested())
}

func TestRestoredSpillLeavesTheMessageLogAlone(t *testing.T) {
	store, counters := storagetest.NewStore(t), &SlotCounters{}
	begin := func() *Transaction {
		return &Transaction{Txn: storagetest.Begin(store, 0), Counters: counters, NowMillis: 1}
	}
	source, spiller := begin(), begin()
	source.AppendMessage(Message{Payload: []byte("old")})
	require.NoError(t, spiller.SpillEffects(source, nil))
	source.Txn.End()
	storagetest.Commit(store, spiller.Txn)

	transaction := begin()
	defer transaction.Txn.End()
	var backup effects.Effects
	for scanner := NewScanner(nil, []byte{0xff}); scanner.Next(transaction.Txn); {
		if kind, _ := findRecordKind(scanner.Key()); kind.survives&operationExport != 0 {
			backup = effects.AppendPut(backup, 0, scanner.Key(), scanner.Value())
		}
	}
	require.True(t, transaction.ApplySpilledPart())
	require.True(t, transaction.HasMessageLog())
	transaction.AppendMessage(Message{Payload: []byte("new")})
	expected := transaction.OpenMessageLog()

	require.NoError(t, transaction.FenceForRestore(7, false))
	require.NoError(t, transaction.ClearForRestore(7))
	require.NoError(t, transaction.RestoreBatch(RestoreBatch{RestoreID: 7, IsLast: true, Puts: backup}))
	require.NoError(t, transaction.ReleaseRestore(7))
	require.True(t, transaction.ApplySpilledPart())
	require.Equal(t, expected, transaction.OpenMessageLog())
}
