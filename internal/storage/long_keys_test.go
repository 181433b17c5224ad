package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

func TestClientsAddLongKeysOnlyWithinTheirMemory(t *testing.T) {
	const keyBytes, maxKeyCount = 256 << 10, 100
	store := openTestStore(t, vfs.NewMem(), 16<<20)
	makeLongKey := func(number int) []byte {
		return append(makeNumberedKey(number), makeNumberedValue(number, keyBytes)...)
	}
	write := func(run func(*Txn)) error {
		txn := Txn{Meter: &membudget.Meter{}}
		txn.Meter.Start()
		store.NewOverlay().Begin(&txn, 1)
		defer txn.End()
		return txn.Run(func() error {
			run(&txn)
			applyEntry(store, txn.GetEffects())
			return nil
		})
	}
	putKey := func(key []byte) error { return write(func(txn *Txn) { txn.Put(key, nil) }) }

	// Without compactions, the limit stays reached.
	store.disk.pebbleOptions.Experimental.CompactionScheduler.(*gatedScheduler).isEnabled.Store(false)
	keyCount := 0
	for ; keyCount < maxKeyCount && putKey(makeLongKey(keyCount)) == nil; keyCount++ {
		require.NoError(t, store.Flush(t.Context()))
	}
	require.Greater(t, keyCount, 2)
	require.ErrorIs(t, putKey(makeLongKey(keyCount)), ErrLongKeyMemory)
	require.NoError(t, putKey(makeLongKey(0)))
	require.NoError(t, putKey([]byte("short")))

	store.disk.pebbleOptions.Experimental.CompactionScheduler.(*gatedScheduler).isEnabled.Store(true)
	for number := range keyCount {
		require.NoError(t, write(func(txn *Txn) { txn.Delete(makeLongKey(number)) }))
	}
	require.Eventually(t, func() bool { return putKey(makeLongKey(keyCount)) == nil }, 6*testTimeout, pollInterval)
}
