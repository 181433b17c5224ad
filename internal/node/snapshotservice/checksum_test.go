package snapshotservice

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// listCorruptKeys uses pages that end within each tree, and checks that the key check leaves the checksum unchanged.
func listCorruptKeys(t *testing.T, store *storage.Store) (names []string) {
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	require.NoError(t, snapshot.WaitUntilReadable(t.Context()))
	var checksum uint64
	for page := (api.ChecksumPage{Next: new(api.SnapshotCursor)}); page.Next != nil; {
		page = computeChecksumPage(snapshot, snapshot.ResolveCursor(storage.Cursor(*page.Next)), new(page.KeyCheck), 2000)
		for _, sum := range page.Slots {
			checksum += sum.Checksum
		}
		for _, key := range page.CorruptKeys {
			names = append(names, key.QuotedName)
		}
	}
	require.Equal(t, computeChecksumPage(snapshot, storage.Cursor{}, nil, checksumPageBytes).Slots[0].Checksum, checksum)
	return names
}

func TestKeyCheckFindsEachKindOfMissingPage(t *testing.T) {
	for _, key := range []string{"{t}set", "{t}stream"} {
		for _, kind := range []byte("BCGLS") {
			executor := commandtest.NewExecutor(t)
			for index := range 400 {
				executor.Require(fmt.Sprintf("zadd {t}set %d %020d", index, index), "1")
				executor.Do("xadd", "{t}stream", "*", "field", "value")
			}
			executor.Require("zremrangebyrank {t}set 0 199", "200")
			executor.Require("xtrim {t}stream maxlen 200", "200")
			require.Empty(t, listCorruptKeys(t, executor.Store))
			c := executor.Context
			require.NoError(t, executor.RunOnSlot(slot.HashKey([]byte(key)), func() error {
				pages := c.Txn.NewIterator(append(keyspace.AppendMemberPrefix(nil, c.Lookup([]byte(key)).Version), kind), nil)
				pages.First()
				c.Txn.Delete(pages.Key())
				return nil
			}))
			require.Equal(t, []string{fmt.Sprintf("%q", key)}, listCorruptKeys(t, executor.Store), "kind is %c", kind)
		}
	}
}
