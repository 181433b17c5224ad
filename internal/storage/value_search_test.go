package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestSkippedValuesEqualThoseOfAPlainScan(t *testing.T) {
	const keyCount = 2000
	target, skippedCount := []byte("target"), 0
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 0)), openTestStore(t, vfs.NewMem(), 16<<20)
		pickWrite := func() effects.Effects {
			switch number := random.IntN(keyCount); random.IntN(4) {
			case 0:
				return effects.AppendDelete(nil, 0, makeNumberedKey(number))
			case 1:
				return effects.AppendDeleteRange(nil, 0, makeNumberedKey(number), makeNumberedKey(number+1+random.IntN(20)))
			default:
				return effects.AppendPut(nil, 0, makeNumberedKey(number), target)
			}
		}
		putNumberedKeys(store, 1, keyCount, len(target))
		if seed%2 == 0 {
			require.NoError(t, store.Flush(t.Context()))
			putNumberedKeys(store, 1, random.IntN(keyCount), 1)
		}
		for range random.IntN(20) {
			applyEntry(store, pickWrite())
		}
		var txn Txn
		store.NewOverlay().Begin(&txn, 0)
		require.NoError(t, txn.Run(func() error {
			for range random.IntN(5) {
				for operation := range pickWrite().IterateOperations() {
					writeOperation(&txn, operation)
				}
			}
			var expected [][2][]byte
			it := txn.NewIterator(makeNumberedKey(random.IntN(100)), makeNumberedKey(keyCount-random.IntN(500)))
			for it.First(); it.Valid(); it.Next() {
				expected = append(expected, [2][]byte{bytes.Clone(it.Key()), bytes.Clone(it.Value())})
			}
			for it.First(); it.Valid(); it.Next() {
				require.Equal(t, expected[0], [2][]byte{it.Key(), it.Value()}, "seed %d", seed)
				count := it.SkipOtherValues(target)
				require.False(t, slices.ContainsFunc(expected[1:1+count], func(entry [2][]byte) bool { return bytes.Equal(entry[1], target) }), "seed %d", seed)
				require.Equal(t, expected[count][0], it.Key(), "seed %d", seed)
				expected, skippedCount = expected[1+count:], skippedCount+count
			}
			require.Empty(t, expected, "seed %d", seed)
			return nil
		}))
		txn.End()
	}
	require.Greater(t, skippedCount, 10*keyCount)
}
