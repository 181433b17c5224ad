package keyspace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestTagOfAPartlyAppliedTransactionIsCollectedWhole(t *testing.T) {
	const keyCount, tag = 20, "{b}"
	id, store, counters := slot.HashKey([]byte(tag)), storagetest.NewStore(t), &SlotCounters{}
	begin := func() *Transaction { return &Transaction{Txn: storagetest.Begin(store, id), Counters: counters} }
	// Each value is large, so replacing it deletes members and allocates a version.
	writeKeys := func(transaction *Transaction, content string) {
		for index := range keyCount {
			record := transaction.Lookup(fmt.Append(nil, tag, index))
			transaction.SaveString(&record, []byte(strings.Repeat(content, 600_000)))
		}
	}
	collect := func(maxBytes int) (effects.Effects, int, error) {
		return CollectTag([]byte(tag), maxBytes, newStoreReader(store, id))
	}
	applyPart := func() bool {
		transaction := begin()
		defer storagetest.Commit(store, transaction.Txn)
		return transaction.ApplySpilledPart()
	}
	loader := begin()
	writeKeys(loader, "a")
	storagetest.Commit(store, loader.Txn)
	source, spiller := begin(), begin()
	writeKeys(source, "b")
	require.NoError(t, spiller.SpillEffects(source, nil))
	source.Txn.End()
	storagetest.Commit(store, spiller.Txn)

	require.True(t, applyPart())
	partlyApplied, count, err := collect(64 << 20)
	require.NoError(t, err)
	require.Equal(t, keyCount, count)
	for applyPart() {
	}
	expected, _, err := collect(64 << 20)
	require.NoError(t, err)
	require.True(t, string(expected) == string(partlyApplied), "the records differ from those after the transaction")
	_, _, err = collect(1 << 20)
	require.ErrorIs(t, err, ErrTagTooLarge)
}

func TestRecordsThatASpilledTransactionReplacesCountOnce(t *testing.T) {
	const keyCount, valueBytes, tag = 100, 1000, "{b}"
	id, store, counters := slot.HashKey([]byte(tag)), storagetest.NewStore(t), &SlotCounters{}
	begin := func() *Transaction { return &Transaction{Txn: storagetest.Begin(store, id), Counters: counters} }
	writeKeys := func() *Transaction {
		transaction := begin()
		for index := range keyCount {
			record := transaction.Lookup(fmt.Append(nil, tag, index))
			transaction.SaveString(&record, []byte(strings.Repeat("v", valueBytes)))
		}
		return transaction
	}
	storagetest.Commit(store, writeKeys().Txn)
	source, spiller := writeKeys(), begin()
	require.NoError(t, spiller.SpillEffects(source, nil))
	source.Txn.End()
	storagetest.Commit(store, spiller.Txn)

	_, count, err := CollectTag([]byte(tag), keyCount*valueBytes*3/2, newStoreReader(store, id))
	require.NoError(t, err)
	require.Equal(t, keyCount, count)
}

func newStoreReader(store *storage.Store, id slot.ID) RangeReader {
	return func(_ []KeyRange, visit func(effects.Operation) error) (err error) {
		txn := storagetest.Begin(store, id)
		defer txn.End()
		for scanner := NewScanner(nil, []byte{0xff}); err == nil && scanner.Next(txn); {
			err = visit(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: scanner.Key(), Value: scanner.Value()})
		}
		return err
	}
}
