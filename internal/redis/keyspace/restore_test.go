package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestRestoreIgnoresRepeatedBatchesAndDefersTheSweep(t *testing.T) {
	store := storagetest.NewStore(t)
	run := func(action func(*Transaction)) {
		transaction := &Transaction{Txn: storagetest.Begin(store, 0), NowMillis: 1}
		action(transaction)
		storagetest.Commit(store, transaction.Txn)
	}
	sweep := func(transaction *Transaction) { transaction.Sweep(10) }
	member := append(AppendMemberPrefix(nil, 1), 'x')
	versionCounter := storage.AppendPut(nil, 0, versionKey, []byte{7: 1})
	batches := []RestoreBatch{
		{RestoreID: 7, Puts: storage.AppendPut(nil, 0, appendCleanupKey(nil, 1), cleanupDropsVersion)},
		{RestoreID: 7, Sequence: 1, Puts: storage.AppendPut(nil, 0, member, []byte("head"))},
		{RestoreID: 7, Sequence: 2, IsLast: true, IsContinuation: true, Puts: append(storage.AppendPut(nil, 0, member, []byte("tail")), versionCounter...)},
	}
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[0])) })
	run(func(transaction *Transaction) { require.NoError(t, transaction.FenceForRestore(7, false)) })
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[0])) })
	run(func(transaction *Transaction) { require.NoError(t, transaction.ClearForRestore(7)) })
	run(func(transaction *Transaction) { require.Error(t, transaction.RestoreBatch(batches[1])) })
	for count := range batches {
		run(sweep)
		for _, batch := range batches[:count+1] {
			run(func(transaction *Transaction) { require.NoError(t, transaction.RestoreBatch(batch)) })
		}
	}
	run(func(transaction *Transaction) { require.NoError(t, transaction.RestoreBatch(batches[2])) })
	value, _ := store.Get(0, member)
	require.Equal(t, "headtail", string(value))

	run(func(transaction *Transaction) { require.NoError(t, transaction.ReleaseRestore(7)) })
	run(sweep)
	_, isFound := store.Get(0, member)
	require.False(t, isFound, "the cleanup record outlives the restore of its members")
}
