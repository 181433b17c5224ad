// Package exporter writes the data of a backup or a live cluster as an RDB file.
package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	storeMemoryBytes = 256 << 20
	scanPageKeyCount = 1024
	spaceCheckBytes  = 1 << 20
)

// Options configures Export.
type Options struct {
	// Backup.Directory is the backup to export. If it is empty, the cluster is backed up first.
	Backup     backup.Options
	OutputPath string
	Format     rdb.Format
	Slots      slot.Set
}

// Summary is the result of an export.
type Summary struct {
	KeyCount  int64 `json:"key_count"`
	FileBytes int64 `json:"file_bytes"`
}

// Export creates options.OutputPath only if it succeeds. client may be nil if a backup is given.
func Export(ctx context.Context, client *admin.Client, options Options) (Summary, error) {
	if _, err := os.Lstat(options.OutputPath); err == nil {
		return Summary{}, fmt.Errorf("%s already exists", options.OutputPath)
	}
	outputDirectory := filepath.Dir(options.OutputPath)
	workDirectory, err := os.MkdirTemp(outputDirectory, "slotkv-export-")
	if err != nil {
		return Summary{}, err
	}
	defer os.RemoveAll(workDirectory)
	if options.Backup.Directory == "" {
		options.Backup.Directory = filepath.Join(workDirectory, "backup")
		if _, err := backup.Create(ctx, client, options.Backup); err != nil {
			return Summary{}, err
		}
	}
	file, err := renameio.NewPendingFile(options.OutputPath, renameio.WithTempDir(workDirectory), renameio.WithPermissions(0o600))
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	e := &exporter{writer: rdb.NewFileWriter(file, options.Format), slots: options.Slots, storeDirectory: filepath.Join(workDirectory, "store")}
	err = backup.ReadParts(ctx, options.Backup, func(part backup.Part, read func(func(effects.Group) error) error) error {
		if !part.Slots.IsEmpty() && !part.Slots.Overlaps(options.Slots) {
			return nil
		}
		return e.exportPart(ctx, read)
	})
	if err != nil {
		return Summary{}, err
	} else if err := e.writer.Finish(); err != nil {
		return Summary{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return Summary{}, err
	} else if err := file.CloseAtomicallyReplace(); err != nil {
		return Summary{}, err
	}
	return Summary{KeyCount: e.keyCount, FileBytes: info.Size()}, fsutil.SyncDirectory(outputDirectory)
}

type exporter struct {
	writer         *rdb.FileWriter
	slots          slot.Set
	storeDirectory string
	keyCount       int64
	// fileSystem holds the store, and is nil for that of the operating system.
	fileSystem vfs.FS
}

// exportPart loads a part into a temporary store, because the members of a large value are stored apart from its key.
func (e *exporter) exportPart(ctx context.Context, read func(func(effects.Group) error) error) (err error) {
	store, err := storage.Open(storage.Options{FS: e.fileSystem, Directory: e.storeDirectory, MemoryBudgetBytes: storeMemoryBytes, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close(), os.RemoveAll(e.storeDirectory)) }()
	var loadedSlots slot.Set
	var uncheckedBytes int
	err = read(func(group effects.Group) error {
		if group.Slot == storage.ScriptSlot {
			for put := range group.Effects.IterateOperations() {
				e.writer.AddScript(put.Value)
			}
		} else if e.slots.Contains(group.Slot) {
			// On a full disk, the store would wait for space.
			if uncheckedBytes += len(group.Effects); uncheckedBytes >= spaceCheckBytes {
				if err := store.CheckBulkWrite(space.BulkRepair, store.GetStats().DirtyBytes+spaceCheckBytes); err != nil {
					return fmt.Errorf("the temporary store %s: %w", e.storeDirectory, err)
				}
				uncheckedBytes = 0
			}
			loadedSlots.Add(group.Slot)
			store.Apply(group.Effects)
			store.FinishEntry(store.GetAppliedIndex() + 1)
		}
		return nil
	})
	if err != nil {
		return err
	}
	overlay := store.NewOverlay()
	for id := range loadedSlots.All() {
		if err := applySpilledEffects(store, overlay, id); err != nil {
			return err
		}
		for position, isFirst := uint64(0), true; isFirst || position != 0; isFirst = false {
			position = e.exportPage(ctx, overlay, id, position)
			if err := errors.Join(ctx.Err(), e.writer.GetError()); err != nil {
				return err
			}
		}
	}
	return nil
}

// applySpilledEffects completes a large transaction that the backup has caught between its entries.
func applySpilledEffects(store *storage.Store, overlay *storage.Overlay, id slot.ID) error {
	t := keyspace.Transaction{Txn: &storage.Txn{}}
	defer t.Txn.End()
	return t.Txn.Run(func() error {
		for overlay.Begin(t.Txn, id); t.ApplySpilledPart(); overlay.Begin(t.Txn, id) {
			store.Apply(t.Txn.GetEffects())
			store.FinishEntry(store.GetAppliedIndex() + 1)
		}
		return nil
	})
}

func (e *exporter) exportPage(ctx context.Context, overlay *storage.Overlay, id slot.ID, position uint64) (nextPosition uint64) {
	var txn storage.Txn
	overlay.Begin(&txn, id)
	defer txn.End()
	var counters keyspace.SlotCounters
	counters.Load(keyspace.ReadCounters(&txn))
	// At time 0 nothing has expired, so the transaction has no effects. The clock of the server that loads the file decides what has expired.
	c := command.Context{Transaction: keyspace.Transaction{Txn: &txn, Counters: &counters}}
	var keys [][]byte
	nextPosition, _ = c.ScanKeys(position, keyspace.PositionLimit, scanPageKeyCount, func(key []byte, _ keyspace.Type) {
		keys = append(keys, bytes.Clone(key))
	})
	for _, key := range keys {
		record := c.Lookup(key)
		if !record.Exists() || keyspace.IsTemporaryImportKey(id, key) {
			continue
		}
		kind, elementCount := c.DescribeValue(&record)
		e.writer.StartKey(rdb.Entry{Key: key, ExpireAtMillis: record.ExpireAtMillis}, kind, elementCount)
		c.VisitDumpedValue(&record, func(element rdb.Element) bool { return e.writer.AddElement(element) && ctx.Err() == nil })
		e.keyCount++
	}
	return nextPosition
}
