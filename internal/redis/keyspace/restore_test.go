package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestRestoreIgnoresRepeatedBatchesAndDefersTheSweep(t *testing.T) {
	store := storagetest.NewStore(t)
	transaction := &Transaction{Counters: &SlotCounters{}, NowMillis: 1}
	run := func(action func(*Transaction)) {
		transaction.Reset()
		transaction.Txn = storagetest.Begin(store, 0)
		transaction.Counters.Load(ReadCounters(transaction.Txn))
		action(transaction)
		transaction.Commit(func() { storagetest.Commit(store, transaction.Txn) })
	}
	sweeper := NewSweeper(transaction, func(_ []byte, step func()) bool {
		run(func(*Transaction) { step() })
		return true
	})
	member := append(AppendMemberPrefix(nil, 1), 'x')
	versionCounter := effects.AppendPut(nil, 0, versionKey, []byte{7: 1})
	batches := []RestoreBatch{
		{RestoreID: 7, Puts: effects.AppendPut(nil, 0, appendCleanupKey(nil, 1), cleanupDropsVersion)},
		{RestoreID: 7, Sequence: 1, Puts: effects.AppendPut(nil, 0, member, []byte("head"))},
		{RestoreID: 7, Sequence: 2, IsLast: true, Puts: append(effects.AppendPut(nil, 0, member, []byte("tail")), versionCounter...)},
	}
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[0])) })
	run(func(transaction *Transaction) { require.NoError(t, transaction.FenceForRestore(7, false)) })
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[0])) })
	run(func(transaction *Transaction) { require.NoError(t, transaction.ClearForRestore(7)) })
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[1])) })
	for count := range batches {
		sweeper.Sweep(transaction.Counters, 10)
		for _, batch := range batches[:count+1] {
			run(func(transaction *Transaction) { require.NoError(t, transaction.RestoreBatch(batch)) })
		}
	}
	run(func(transaction *Transaction) { require.NoError(t, transaction.RestoreBatch(batches[2])) })
	value, _ := store.Get(0, member)
	require.Equal(t, "tail", string(value))

	run(func(transaction *Transaction) { require.NoError(t, transaction.ReleaseRestore(7)) })
	sweeper.Sweep(transaction.Counters, 10)
	_, isFound := store.Get(0, member)
	require.False(t, isFound, "the cleanup record outlives the restore of its members")
}
