package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func makeMemberPrefix(value uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'m'}, value) }

func TestIteratorsOfOneValueSortOnlyItsRecords(t *testing.T) {
	const valueCount, largeCount = 40, 20_000
	store, err := Open(Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 64 << 20})
	require.NoError(t, err)
	defer store.Close()
	var memberCounts [valueCount]uint32
	addMembers := func(value uint64, count int) {
		for range count {
			store.Apply(AppendPut(nil, 1, binary.BigEndian.AppendUint32(makeMemberPrefix(value), memberCounts[value]), nil))
			memberCounts[value]++
		}
		store.FinishEntry(store.GetAppliedIndex() + 1)
	}
	var txn Txn
	overlay := store.NewOverlay()
	defer txn.End()
	requireMembers := func(value uint64) {
		overlay.Begin(&txn, 1)
		var count uint32
		iterator := txn.NewIterator(makeMemberPrefix(value), makeMemberPrefix(value+1))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			require.Equal(t, binary.BigEndian.AppendUint32(makeMemberPrefix(value), count), iterator.Key())
			count++
		}
		require.Equal(t, memberCounts[value], count)
	}
	addMembers(0, largeCount)
	addMembers(1, 10)
	requireMembers(1)
	firstByte := chooseKeyFilter([]byte("m"), []byte("n"))
	require.EqualValues(t, largeCount+10, txn.applied.countUnorderedRecords(firstByte))
	view := txn.Freeze(makeMemberPrefix(1), makeMemberPrefix(2))
	require.Nil(t, view.snapshot, "the view of a small range needs no snapshot of its slot")
	view.Close()

	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		txn.End()
		addMembers(1+random.Uint64N(valueCount-1), random.IntN(3))
		requireMembers(1 + random.Uint64N(valueCount-1))
	}
	require.Less(t, txn.applied.countUnorderedRecords(firstByte), int64(largeCount), "many values share one order")
	requireMembers(0)
}
