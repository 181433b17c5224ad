package driver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestImportThatDoesNotStageDeletesNoScript(t *testing.T) {
	store := storagetest.NewStore(t)
	state := &stateStore{driver: &Driver{shard: shard.New(shard.Config{Store: store})}}
	store.Apply(encodePut(storage.ScriptSlot, "own", "body"))
	store.FinishEntry(1)
	state.importScripts(2, slices.Concat(
		encodePut(storage.ScriptSlot, "imported", "body"),
		effects.AppendDelete(nil, storage.ScriptSlot, []byte("own")),
		effects.AppendDeleteRange(nil, storage.ScriptSlot, nil, nil),
	))
	store.FinishEntry(2)
	for _, key := range []string{"own", "imported"} {
		_, isFound := store.Get(storage.ScriptSlot, []byte(key))
		require.True(t, isFound, key)
	}
}
