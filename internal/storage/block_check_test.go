package storage

import (
	"crypto/rand"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// Pebble's search for the flipped bit would take minutes for this block.
func TestDamagedLargeBlockFailsEveryReader(t *testing.T) {
	key, value := []byte("large"), make([]byte, 16<<20)
	_, _ = rand.Read(value)
	for name, read := range map[string]func(*disk) error{
		"point read": func(d *disk) error {
			d.getValue(new(pointread.LastBlock), new(valueBuffer), appendDiskKey(nil, 1, key))
			return nil
		},
		"iterator": func(d *disk) error {
			iterator := d.newIterator()
			iterator.First()
			return iterator.Close()
		},
		"excise": func(d *disk) error {
			_, err := d.tryExcise(slot.NewSet(0))
			return err
		},
		"scrubber": func(d *disk) error { return d.scrubTables(t.Context(), 0) },
		"copy": func(d *disk) error {
			_, tables := d.pinTables()
			for index := range tables {
				if err := d.openTableReader(&tables[index]).copyTo(io.Discard); err != nil {
					return err
				}
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			files := createReplica(t, []effects.Effects{effects.AppendPut(effects.AppendPut(nil, 0, key, key), 1, key, value)})
			path, size := findLargestFile(t, files, ".sst")
			flipBit(t, files, path, size/2)
			results := make(chan error, 1)
			// The store stays open, like that of a process that has exited.
			store, err := Open(Options{Directory: testDirectory, FS: files, OnFatal: func(err error) { results <- err; select {} }})
			require.NoError(t, err)
			go func() { results <- read(store.disk) }()
			select {
			case err := <-results:
				require.ErrorIs(t, err, ErrCorruption)
			case <-time.After(testTimeout):
				t.Fatal("the read has not returned")
			}
		})
	}
}
