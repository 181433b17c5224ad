package snapshotservice

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestChecksumPagesCoverEachRecordOnce(t *testing.T) {
	store, random, expected := storagetest.NewStore(t), rand.NewChaCha8([32]byte{}), map[slot.ID]uint64{}
	putRecords := func(id slot.ID, keyFormat string, isCompressible bool) {
		for number := range 1000 {
			key, value, sum := fmt.Appendf(nil, keyFormat, number), make([]byte, 500), api.SlotChecksum{Slot: id}
			if !isCompressible {
				_, _ = random.Read(value)
			}
			storagetest.Apply(store, effects.AppendPut(nil, id, key, value))
			addRecord(&sum, key, value)
			expected[id] += sum.Checksum
		}
	}
	for _, id := range []slot.ID{0, 1, 700, slot.Count - 1, storage.ScriptSlot} {
		putRecords(id, "x%07d", false)
	}
	// Compressible records, keys with a long common prefix and unflushed records make ranges exceed their estimates.
	putRecords(2, "x%07d", true)
	putRecords(3, "x%05000d", false)
	storagetest.Flush(t, store)
	putRecords(1, "x%07d-unflushed", false)
	putRecords(4, "x%07d", false)
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()

	pageCounts := map[int]int{}
	for _, workerCount := range []int{1, 2, 8} {
		for _, rangeBytes := range []int64{20 << 10, 100 << 10, 64 << 20} {
			actual := map[slot.ID]uint64{}
			for next := new(api.SnapshotCursor); next != nil; pageCounts[workerCount]++ {
				page := computeChecksumPage(snapshot, snapshot.ResolveCursor(storage.Cursor(*next)), rangeBytes, workerCount)
				for _, sum := range page.Slots {
					actual[sum.Slot] += sum.Checksum
				}
				next = page.Next
			}
			require.Equal(t, expected, actual, "workerCount %d, rangeBytes %d", workerCount, rangeBytes)
		}
	}
	require.Less(t, pageCounts[8], pageCounts[1])
}
