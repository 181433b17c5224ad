package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestRangesHoldTheRecordsOfTheIterators(t *testing.T) {
	store, slots := storagetest.NewStore(t), slot.NewSet(0, 1, 3, slot.Count-1)
	chooseSlot := func() slot.ID { return []slot.ID{0, 1, 2, 3, slot.Count - 1}[rand.IntN(5)] }
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "key%05d", number) }
	for round := range 30 {
		id, first := chooseSlot(), rand.IntN(5000)
		for number := range 500 {
			value := strings.Repeat(fmt.Sprint(rand.Uint64()), 1+rand.IntN(20))
			if number == 0 {
				value = strings.Repeat(value, 2000) // Its block exceeds the window of a reader.
			}
			storagetest.Apply(store, effects.AppendPut(nil, id, formatKey(first+number), []byte(value)))
		}
		deleted := rand.IntN(5000)
		storagetest.Apply(store, effects.AppendDelete(nil, chooseSlot(), formatKey(rand.IntN(5000))))
		storagetest.Apply(store, effects.AppendDeleteRange(nil, chooseSlot(), formatKey(deleted), formatKey(deleted+300)))
		if round < 28 {
			storagetest.Flush(t, store)
		}
	}
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	var expected, actual []string
	for id := range slots.All() {
		it := snapshot.NewIterator(id, nil, nil)
		for it.First(); it.Valid(); it.Next() {
			expected = append(expected, fmt.Sprintf("%d %s %s", id, it.Key(), it.Value()))
		}
		it.Close()
	}
	rangeCount, position := 0, lsm.Cursor{}
	for next := range snapshot.IterateRanges(slots, position, 1) {
		require.True(t, position.Equal(next.Start))
		require.True(t, next.Start.Slot == next.End.Slot || len(next.End.Key) == 0, "%v ends inside a later slot", next.End)
		require.NoError(t, next.VisitRecords(func(id slot.ID, key, value []byte) error {
			actual = append(actual, fmt.Sprintf("%d %s %s", id, key, value))
			return nil
		}))
		rangeCount, position = rangeCount+1, next.End
	}
	require.Equal(t, lsm.Cursor{Slot: slot.Count}, position)
	require.Greater(t, rangeCount, 1)
	require.Equal(t, expected, actual)
}
