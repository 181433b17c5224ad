package exporter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestSpilledTransactionIsAppliedBeforeTheExport(t *testing.T) {
	const keyCount = 100
	store, counters := storagetest.NewStore(t), &keyspace.SlotCounters{}
	overlay := store.NewOverlay()
	source, spiller := keyspace.Transaction{Txn: &storage.Txn{}, Counters: counters}, keyspace.Transaction{Txn: &storage.Txn{}, Counters: counters}
	overlay.Begin(source.Txn, 0)
	defer source.Txn.End()
	for index := range keyCount {
		record := source.Lookup(fmt.Append(nil, index))
		source.SaveString(&record, make([]byte, 10_000))
	}
	overlay.Begin(spiller.Txn, 0)
	require.NoError(t, spiller.SpillEffects(&source, nil))
	store.Apply(spiller.Txn.GetEffects())
	store.FinishEntry(1)
	spiller.Txn.End()

	applySpilledEffects(store, overlay, 0)
	overlay.Begin(source.Txn, 0)
	require.False(t, source.HasSpilledEffects())
	for index := range keyCount {
		require.EqualValues(t, 10_000, source.Lookup(fmt.Append(nil, index)).Count)
	}
}
