package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestTableReplacesTheRecordsOfARangeDelete(t *testing.T) {
	for _, isDeleteDurable := range []bool{false, true} {
		fs := vfs.NewMem()
		store, expected := openTestStore(t, fs, 1<<20), newModel()
		id := modelSlots[0]
		applyWrites := func(writes effects.Effects) {
			applyEntry(store, writes)
			expected.apply(writes)
		}
		for _, key := range []string{"a", "k1", "k2", "k3"} {
			applyWrites(effects.AppendPut(nil, id, []byte(key), []byte("old")))
		}
		applyWrites(effects.AppendDelete(nil, id, []byte("k2")))
		applyWrites(effects.AppendDeleteRange(nil, id, []byte("k"), []byte("l")))
		applyWrites(effects.AppendPut(nil, id, []byte("z"), []byte("later")))
		if isDeleteDurable {
			require.NoError(t, store.Flush(t.Context()))
			applyWrites(effects.AppendPut(nil, id, []byte("a"), []byte("dirty")))
		}
		puts := effects.AppendPut(effects.AppendPut(nil, id, []byte("k1"), []byte("new")), id, []byte("k2"), []byte("new"))
		var table bytes.Buffer
		require.NoError(t, store.WriteTable(&table, []effects.Effects{puts}))
		writeTestFile(t, fs, "table", table.Bytes())
		store.OrderRangeDeletes(id)
		store.IngestTable("table", slot.NewSet(id), slot.Range{First: id, Last: id}, nil)
		store.FinishEntry(store.GetAppliedIndex() + 1)
		expected.apply(puts)
		for key, expectedValue := range map[string]string{"a": map[bool]string{false: "old", true: "dirty"}[isDeleteDurable], "k1": "new", "k2": "new", "k3": "", "z": "later"} {
			value, _ := store.Get(id, []byte(key))
			require.Equal(t, expectedValue, string(value), "key %s, isDeleteDurable %v", key, isDeleteDurable)
		}
		requireStore(t, store, expected)
	}
}
