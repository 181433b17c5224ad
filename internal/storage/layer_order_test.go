package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/records"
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
			store.Apply(effects.AppendPut(nil, 1, binary.BigEndian.AppendUint32(makeMemberPrefix(value), memberCounts[value]), nil))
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

func TestLongSortOfOneValueDelaysNoReaderOfAnother(t *testing.T) {
	const smallValueCount, largeCount = 4 * maxNarrowOrders, 3 * minDeferredSortCount
	store, err := Open(Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 1 << 30})
	require.NoError(t, err)
	defer store.Close()
	for member := range uint32(largeCount) {
		store.Apply(effects.AppendPut(nil, 1, binary.BigEndian.AppendUint32(makeMemberPrefix(0), member), nil))
	}
	for value := range uint64(smallValueCount) {
		store.Apply(effects.AppendPut(nil, 1, append(makeMemberPrefix(1+value), 'f'), nil))
	}
	store.FinishEntry(1)
	overlay := store.NewOverlay()
	var txn Txn
	overlay.Begin(&txn, 1)
	defer txn.End()
	countMembers := func(value uint64) (count int) {
		iterator := txn.NewIterator(makeMemberPrefix(value), makeMemberPrefix(value+1))
		defer iterator.Close()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			count++
		}
		return count
	}
	txn.applied.captureLayers()
	captured, largeFilter := &txn.applied.layers[0], chooseKeyFilter(makeMemberPrefix(0), makeMemberPrefix(1))

	// The sort of the large value pauses at its first comparison in the index.
	isSorting, isResumed, isSorted := make(chan struct{}), make(chan struct{}), make(chan struct{})
	hasTimedOut := false
	pauseSort := sync.OnceFunc(func() {
		close(isSorting)
		select {
		case <-isResumed:
		case <-time.After(time.Minute):
			hasTimedOut = true
		}
	})
	captured.layer.orders = []*layerOrder{{filter: largeFilter, index: newOrderedIndex(func(handle uint64) []byte {
		pauseSort()
		return store.cache.arena.GetRecord(records.Address(handle)).GetKey()
	})}}
	go func() {
		defer close(isSorted)
		cursor := layerCursor{arena: store.cache.arena, captured: captured, filter: largeFilter}
		cursor.seek(makeMemberPrefix(0), seekAtOrAfter)
	}()
	select {
	case <-isSorting:
	case <-isSorted:
		require.FailNow(t, "the sort did not use the prepared index")
	}
	memberCount := 0
	for value := range uint64(smallValueCount) {
		memberCount += countMembers(1 + value)
	}
	close(isResumed)
	<-isSorted
	require.False(t, hasTimedOut, "a reader of another value waited for the sort")
	require.Equal(t, smallValueCount, memberCount)

	backlog := txn.applied.countUnorderedRecords(largeFilter.widen())
	for index := uint64(0); backlog > 0; index++ {
		require.Less(t, index, uint64(4*scansPerSort), "the values never share one order")
		require.Zero(t, captured.measureLongSort(largeFilter), "the large value needs a second long sort")
		require.Equal(t, 1, countMembers(1+index%smallValueCount))
		previousBacklog := backlog
		backlog = txn.applied.countUnorderedRecords(largeFilter.widen())
		require.Less(t, previousBacklog-backlog, int64(minDeferredSortCount), "the reader of a small value ran a long sort")
	}
	require.Equal(t, largeCount, countMembers(0))
}
