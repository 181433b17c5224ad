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
