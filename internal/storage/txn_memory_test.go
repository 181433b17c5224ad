package storage

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/ordered"
	"github.com/slotkv/slotkv/internal/storage/writeset"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestChargeOfSpilledWritesCoversTheirHeap(t *testing.T) {
	for _, valueBytes := range []int{0, 20, 1000} {
		var txn Txn
		value, initialBytes := make([]byte, valueBytes), measureLiveHeap()
		for index, checkedBytes := 0, writeset.MinSpilledBytes; checkedBytes < 5*writeset.MinSpilledBytes; index++ {
			key := fmt.Appendf(nil, "%020d", index)
			txn.Put(key, value)
			txn.writes.Lookup(key, ordered.HashKey(key))
			if len(txn.writes.Buffer) >= checkedBytes {
				require.LessOrEqual(t, measureLiveHeap()-initialBytes, txn.memory.effectBytes, "%d values of %d bytes", index+1, valueBytes)
				checkedBytes += writeset.MinSpilledBytes / 4
			}
		}
	}
}

func TestLargestEffectsAreChargedTheirLastTwoBuffers(t *testing.T) {
	var txn Txn
	for value := make([]byte, 100_000); len(txn.writes.Buffer) < 64<<20; {
		oldCapacity := cap(txn.writes.Buffer)
		if txn.Put(makeNumberedKey(len(txn.writes.Writes)), value); oldCapacity > writeset.MinSpilledBytes && cap(txn.writes.Buffer) > oldCapacity {
			require.LessOrEqual(t, oldCapacity+cap(txn.writes.Buffer), txn.memory.effectBytes)
		}
	}
	require.Less(t, txn.memory.effectBytes, 112<<20)
}
