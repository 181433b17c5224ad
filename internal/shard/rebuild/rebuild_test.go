package rebuild

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const valueBytes = 4096

func openStore(t *testing.T, directory string, fs vfs.FS) *storage.Store {
	store, err := storage.Open(storage.Options{Directory: directory, FS: fs, MemoryBudgetBytes: 32 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// takeSourceSnapshot returns keyCount keys on disk, of which every tenth is then deleted in memory.
func takeSourceSnapshot(t *testing.T, keyCount int) *storage.Snapshot {
	store, random, value := openStore(t, "source", vfs.NewMem()), rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for number := range keyCount {
		_, _ = random.Read(value) // It never fails.
		store.Apply(effects.AppendPut(nil, slot.ID(3*number/keyCount), fmt.Appendf(nil, "%06d", number), value))
		store.FinishEntry(uint64(number + 1))
	}
	require.NoError(t, store.Flush(t.Context()))
	for number := 0; number < keyCount; number += 10 {
		store.Apply(effects.AppendDelete(nil, slot.ID(3*number/keyCount), fmt.Appendf(nil, "%06d", number)))
	}
	store.Apply(effects.AppendPut(nil, storage.MetadataSlot, []byte("record"), []byte("value")))
	store.FinishEntry(uint64(keyCount + 1))
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	t.Cleanup(snapshot.Close)
	return snapshot
}

// runRebuild returns the error of the recipient, which reads the stream through wrap.
func runRebuild(t *testing.T, source *storage.Snapshot, store *storage.Store, wrap func(io.Reader) io.Reader) error {
	reader, writer := io.Pipe()
	sender, endpoint := Snapshot{Snapshot: source, Endpoint: transporttest.StartEndpoint(t)}, transporttest.StartEndpoint(t)
	isSent := make(chan struct{})
	go func() {
		defer close(isSent)
		_, err := sender.SendTo(t.Context(), endpoint.GetAddress(), writer, func() {})
		writer.CloseWithError(err)
	}()
	err := Restore(store, endpoint, source.GetIndex(), wrap(reader))
	reader.Close()
	<-isSent
	return err
}

func keepStream(stream io.Reader) io.Reader { return stream }

func encodeContents(t *testing.T, snapshot *storage.Snapshot) []byte {
	var contents bytes.Buffer
	_, err := snapshot.WriteTo(&contents)
	require.NoError(t, err)
	return contents.Bytes()
}

func requireNoIncomingTables(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "restore-*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestRebuildReplacesAllContents(t *testing.T) {
	for name, keyCount := range map[string]int{"inline": 100, "tables": 5 * minTableBytes / valueBytes} {
		t.Run(name, func(t *testing.T) {
			source, directory := takeSourceSnapshot(t, keyCount), t.TempDir()
			store := openStore(t, directory, vfs.Default)
			store.Apply(effects.AppendPut(nil, 9, []byte("old"), nil))
			store.FinishEntry(1)
			var stream bytes.Buffer
			require.NoError(t, runRebuild(t, source, store, func(reader io.Reader) io.Reader { return io.TeeReader(reader, &stream) }))
			require.Equal(t, name == "tables", stream.Len() < keyCount*valueBytes/2, "the stream has %d bytes", stream.Len())

			restored := store.TakeSnapshot(slot.NewFullSet())
			defer restored.Close()
			require.True(t, bytes.Equal(encodeContents(t, source), encodeContents(t, restored)), "the contents differ")
			require.Equal(t, source.GetIndex(), store.GetDurableIndex())
			requireNoIncomingTables(t, directory)
		})
	}
}

func TestBrokenStreamKeepsTheOldContents(t *testing.T) {
	source, directory := takeSourceSnapshot(t, 2*minTableBytes/valueBytes), t.TempDir()
	store := openStore(t, directory, vfs.Default)
	store.Apply(effects.AppendPut(nil, 9, []byte("old"), nil))
	store.FinishEntry(1)
	// The stream ends in the name of the transfer, directly after it, and in the manifest.
	for _, byteCount := range []int64{10, 40, 60} {
		require.Error(t, runRebuild(t, source, store, func(reader io.Reader) io.Reader { return io.LimitReader(reader, byteCount) }))
		_, isFound := store.Get(9, []byte("old"))
		require.True(t, isFound)
		requireNoIncomingTables(t, directory)
	}
}

// smallDisk reports no free space once the first table of a rebuild exists.
type smallDisk struct{ vfs.FS }

func (d smallDisk) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "restore-*", "*"))
	if len(paths) > 0 {
		return vfs.DiskUsage{TotalBytes: 10 << 30}, err
	}
	return vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 10 << 30}, err
}

func TestTableThatDoesNotFitIsReportedAsLackOfSpace(t *testing.T) {
	source, directory := takeSourceSnapshot(t, 2*minTableBytes/valueBytes), t.TempDir()
	require.ErrorIs(t, runRebuild(t, source, openStore(t, directory, smallDisk{vfs.Default}), keepStream), storage.ErrNoSpace)
	requireNoIncomingTables(t, directory)
}
