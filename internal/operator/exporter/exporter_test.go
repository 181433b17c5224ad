package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestSpilledTransactionIsAppliedBeforeTheExport(t *testing.T) {
	const keyCount = 100
	store, counters := storagetest.NewStore(t), &keyspace.SlotCounters{}
	overlay := store.NewOverlay()
	source, spiller := keyspace.Transaction{Txn: &storage.Txn{}, Counters: counters}, keyspace.Transaction{Txn: &storage.Txn{}, Counters: counters}
	overlay.Begin(source.Txn, 0)
	defer source.Txn.End()
	for index := range keyCount {
		record := source.Lookup(fmt.Append(nil, index))
		source.SaveString(&record, make([]byte, 10_000))
	}
	overlay.Begin(spiller.Txn, 0)
	require.NoError(t, spiller.SpillEffects(&source, nil))
	store.Apply(spiller.Txn.GetEffects())
	store.FinishEntry(1)
	spiller.Txn.End()

	require.NoError(t, applySpilledEffects(store, overlay, 0))
	overlay.Begin(source.Txn, 0)
	require.False(t, keyspace.ReadSlotState(source.Txn).HasUnappliedSpill)
	for index := range keyCount {
		require.EqualValues(t, 10_000, source.Lookup(fmt.Append(nil, index)).Count)
	}
}

// exportEntries returns the keys that an export has in the slot of key.
func exportEntries(t *testing.T, store *storage.Store, key string) (entries []rdb.Entry) {
	var file bytes.Buffer
	e := &exporter{writer: rdb.NewFileWriter(&file, rdb.Portable)}
	require.Zero(t, e.exportPage(t.Context(), store.NewOverlay(), slot.HashKey([]byte(key)), 0))
	require.NoError(t, e.writer.Finish())
	require.NoError(t, rdb.ReadFile(&file, rdb.FileVisitor{VisitKey: func(entry rdb.Entry, value *rdb.Decoder) error {
		entries = append(entries, entry)
		return value.VisitElements(func(rdb.Element) error { return nil })
	}}))
	return entries
}

func TestExportIgnoresTheLocalClock(t *testing.T) {
	executor := commandtest.NewExecutor(t) // Its clock is years behind the local one.
	executor.Require("set session token px 1000", "OK")
	require.Equal(t, []rdb.Entry{{Key: []byte("session"), ExpireAtMillis: commandtest.StartMillis + 1000}}, exportEntries(t, executor.Store, "session"))
}

func TestExportOmitsTheTemporaryKeysOfAnImport(t *testing.T) {
	executor, userKey := commandtest.NewExecutor(t), slot.MakeKey(0, "slotkv-imported")
	for _, key := range []string{userKey, slot.MakeKey(0, "slotkv-import:1:ab:0"), slot.MakeKey(0, "slotkv-import:1:ab:0:staging")} {
		executor.Require("set "+key+" 1", "OK")
	}
	require.Equal(t, []rdb.Entry{{Key: []byte(userKey)}}, exportEntries(t, executor.Store, userKey))
}

func TestExportMarksATokenWithADeadline(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Require(fmt.Sprint("once {t}token pxat ", commandtest.StartMillis+5000, " get {t}key"), "nil")
	var file bytes.Buffer
	e := &exporter{writer: rdb.NewFileWriter(&file, rdb.Portable)}
	require.Zero(t, e.exportPage(t.Context(), executor.Store.NewOverlay(), slot.HashKey([]byte("t")), 0))
	require.NoError(t, e.writer.Finish())
	require.NoError(t, rdb.ReadFile(&file, rdb.FileVisitor{VisitKey: func(_ rdb.Entry, value *rdb.Decoder) error {
		return value.VisitElements(func(element rdb.Element) error {
			encoder := rdb.NewEncoder(value.Kind, int64(len(element.Member)))
			encoder.Add(element)
			require.Equal(t, "OK", executor.Do("restore", "{t}copy", "65000", string(encoder.Finish())))
			return nil
		})
	}}))
	executor.Require("expire {t}copy 1", "0")
	executor.Require("pttl {t}copy", "65000")
}

// smallFS reports 20 MiB of free space.
type smallFS struct{ vfs.FS }

func (smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 20 << 20, AvailBytes: 20 << 20}, nil
}

func TestExportFailsBeforeItsStoreWaitsForDiskSpace(t *testing.T) {
	e := &exporter{slots: slot.NewFullSet(), storeDirectory: t.TempDir(), fileSystem: smallFS{vfs.NewMem()}}
	require.ErrorIs(t, e.exportPart(t.Context(), func(visit func(effects.Group) error) error {
		for index := range 30 {
			if err := visit(effects.Group{Effects: effects.AppendPut(nil, 0, fmt.Append(nil, index), make([]byte, 1<<20))}); err != nil {
				return err
			}
		}
		return errors.New("the store has accepted more than its disk holds")
	}), storage.ErrNoSpace)
}
