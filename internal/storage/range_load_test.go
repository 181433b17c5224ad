package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

const groupValueBytes = 1000

func hashGroup(group int) uint64 { return uint64(group+1) * 0x9e3779b97f4a7c15 }

// readGroupedKey runs one Txn. Each group has groupLength consecutive keys.
func readGroupedKey(overlay *Overlay, number, groupLength int) (value string, isFound bool) {
	var txn Txn
	overlay.Begin(&txn, warmTestSlot)
	defer txn.End()
	stored, isFound := txn.Get(makeNumberedKey(number))
	group := number / groupLength
	txn.LoadGroupIfDue(hashGroup(group), func() (lower, upper []byte) {
		return makeNumberedKey(group * groupLength), makeNumberedKey((group + 1) * groupLength)
	})
	return string(stored), isFound
}

func TestReadsOfOneGroupLoadItWithoutHidingNewerWrites(t *testing.T) {
	const groupLength = 300
	store := openColdStore(t, 2*groupLength, makeNumberedKey, groupValueBytes)
	applyEntry(store, effects.AppendDeleteRange(effects.AppendPut(nil, warmTestSlot, makeNumberedKey(0), []byte("new")), warmTestSlot, makeNumberedKey(1), makeNumberedKey(10)))
	overlay, values := store.NewOverlay(), make([]byte, groupLength*groupValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(values)
	for _, number := range rand.Perm(groupLength - 10) {
		value, _ := readGroupedKey(overlay, 10+number, groupLength)
		require.Equal(t, string(values[(10+number)*groupValueBytes:][:groupValueBytes]), value)
	}
	require.EqualValues(t, 8, store.GetStats().CacheMisses)
	require.Less(t, store.GetStats().BlockReads, uint64(groupLength/2))
	value, _ := readGroupedKey(overlay, 0, groupLength)
	require.Equal(t, "new", value)
	_, isFound := readGroupedKey(overlay, 5, groupLength)
	require.False(t, isFound)
}

func TestPipelineOfDistinctKeysLoadsItsGroupAtTheFirstMiss(t *testing.T) {
	const groupLength = 300
	for distinctCount, expectedMisses := range map[int]uint64{PrefetchGroupLength: 1, 3: 3} {
		store := openColdStore(t, groupLength, makeNumberedKey, groupValueBytes)
		overlay, hints := store.NewOverlay(), make([]LookupHint, PrefetchGroupLength)
		for index := range hints {
			hints[index] = NewLookupHint(warmTestSlot, makeNumberedKey(index%distinctCount), hashGroup(0), AccessRead)
		}
		overlay.PrefetchLookups(hints)
		for index := range hints {
			readGroupedKey(overlay, index%distinctCount, groupLength)
		}
		require.Equal(t, expectedMisses, store.GetStats().CacheMisses, "distinctCount %d", distinctCount)
	}
}

func TestLargeGroupsAndSpreadMissesLoadNothing(t *testing.T) {
	const keyCount, readCount = 20_000, 2000
	for _, groupLength := range []int{keyCount, 100} {
		store := openColdStore(t, keyCount, makeNumberedKey, groupValueBytes)
		overlay := store.NewOverlay()
		for index := range readCount {
			readGroupedKey(overlay, index*100%keyCount+index*100/keyCount, groupLength)
		}
		require.EqualValues(t, readCount, store.GetStats().CacheMisses, "groupLength %d", groupLength)
	}
}
