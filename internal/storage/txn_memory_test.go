package storage

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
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
		for index, checkedBytes := 0, MinSpilledBytes; checkedBytes < 5*MinSpilledBytes; index++ {
			key := fmt.Appendf(nil, "%020d", index)
			txn.Put(key, value)
			txn.writes.lookup(key, hashKey(key))
			if len(txn.writes.buffer) >= checkedBytes {
				require.LessOrEqual(t, measureLiveHeap()-initialBytes, txn.memory.effectBytes, "%d values of %d bytes", index+1, valueBytes)
				checkedBytes += MinSpilledBytes / 4
			}
		}
	}
}

func TestLargestEffectsAreChargedTheirLastTwoBuffers(t *testing.T) {
	var txn Txn
	for value := make([]byte, 100_000); len(txn.writes.buffer) < 64<<20; {
		oldCapacity := cap(txn.writes.buffer)
		if txn.Put(makeNumberedKey(len(txn.writes.writes)), value); oldCapacity > MinSpilledBytes && cap(txn.writes.buffer) > oldCapacity {
			require.LessOrEqual(t, oldCapacity+cap(txn.writes.buffer), txn.memory.effectBytes)
		}
	}
	require.Less(t, txn.memory.effectBytes, 112<<20)
}
