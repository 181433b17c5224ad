package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func beginTestTransaction(t *testing.T) *Transaction {
	transaction := &Transaction{Txn: storagetest.Begin(storagetest.NewStore(t), 0), Counters: &SlotCounters{}, NowMillis: 1}
	t.Cleanup(transaction.Txn.End)
	return transaction
}

func TestRecordKindsAreSortedAndHaveOneSourceInARestore(t *testing.T) {
	previousUpper := ""
	for _, kind := range slotRecordKinds {
		require.LessOrEqual(t, previousUpper, string(kind.keys.Lower))
		require.NotEqual(t, operationRestore|operationExport, kind.survives&^operationFlush, "prefix %q", kind.keys.Lower)
		previousUpper = string(kind.keys.Upper)
	}
}

func TestSlotOperationsKeepExactlyTheSurvivingRecords(t *testing.T) {
	for _, operation := range []slotOperation{operationFlush, operationRestore} {
		transaction := beginTestTransaction(t)
		for _, kind := range slotRecordKinds {
			transaction.Txn.Put(kind.keys.Lower, nil)
		}
		transaction.deleteSlotRecords(operation)
		for _, kind := range slotRecordKinds {
			_, exists := transaction.Txn.Get(kind.keys.Lower)
			require.Equal(t, kind.survives&operation != 0, exists, "operation %d, prefix %q", operation, kind.keys.Lower)
		}
	}
}

func TestRestoreRefusesAnUnknownRecordAndDefersASpill(t *testing.T) {
	transaction := beginTestTransaction(t)
	require.NoError(t, transaction.FenceForRestore(7, false))
	require.NoError(t, transaction.ClearForRestore(7))
	batch := RestoreBatch{RestoreID: 7, IsLast: true, Puts: effects.AppendPut(nil, 0, []byte("a"), nil)}
	require.ErrorContains(t, transaction.RestoreBatch(batch), "unknown kind")

	batch.Puts = effects.AppendPut(nil, 0, spillKey, nil)
	require.NoError(t, transaction.RestoreBatch(batch))
	require.Equal(t, SlotState{IsFenced: true, IsRestoring: true}, ReadSlotState(transaction.Txn))
	require.NoError(t, transaction.ReleaseRestore(7))
	require.Equal(t, SlotState{HasUnappliedSpill: true}, ReadSlotState(transaction.Txn))
}
