package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestInvalidatedTxnNeverReturnsALaterState(t *testing.T) {
	for name, read := range map[string]func(*Txn, *Iterator){
		"lookup":       func(txn *Txn, _ *Iterator) { txn.Get([]byte("b")) },
		"open cursor":  func(_ *Txn, it *Iterator) { it.Next() },
		"empty cursor": func(txn *Txn, _ *Iterator) { txn.NewIterator([]byte("x"), nil).First() },
	} {
		t.Run(name, func(t *testing.T) {
			store := openTestStore(t, vfs.NewMem(), 256<<10)
			applyEntry(store, effects.AppendPut(effects.AppendPut(nil, 0, []byte("a"), []byte("1")), 0, []byte("b"), []byte("1")))
			overlay := store.NewOverlay()
			var txn Txn
			defer txn.End()
			overlay.Begin(&txn, 0)
			require.ErrorIs(t, txn.Run(func() error {
				it := txn.NewIterator(nil, nil)
				require.True(t, it.First())
				overlay.Invalidate(0)
				applyEntry(store, effects.AppendPut(nil, 0, []byte("b"), []byte("2")))
				read(&txn, it)
				t.Error("the read returned")
				return nil
			}), ErrAborted)

			overlay.Begin(&txn, 0)
			require.NoError(t, txn.Run(func() error {
				read(&txn, txn.NewIterator(nil, nil))
				return nil
			}))
		})
	}
}

func TestRunDoesNotHideAnotherPanic(t *testing.T) {
	overlay := openTestStore(t, vfs.NewMem(), 256<<10).NewOverlay()
	var txn Txn
	defer txn.End()
	overlay.Begin(&txn, 0)
	overlay.Invalidate(0)
	require.PanicsWithValue(t, "defect", func() { _ = txn.Run(func() error { panic("defect") }) })
}

func TestStallDuringADiskReadIsCapped(t *testing.T) {
	var txn Txn
	txn.addDiskWait(time.Millisecond)
	txn.addDiskWait(time.Minute)
	require.Equal(t, time.Minute+time.Millisecond, txn.GetDiskWait())
	require.Equal(t, maxCountedDiskWait+time.Millisecond, txn.GetCappedDiskWait())
}

func TestRollbacksRetainABoundedNumberOfBuffers(t *testing.T) {
	var txn Txn
	txn.Put([]byte("large"), make([]byte, 100_000))
	for range 100 {
		savepoint := txn.CreateSavepoint()
		txn.Put([]byte("small"), nil)
		txn.RollbackTo(savepoint)
	}
	require.LessOrEqual(t, len(txn.writes.outgrown), maxOutgrownCount)
}
