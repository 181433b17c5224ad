package storage

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// createRestoredStore returns a closed store that has every kind of file, and a function that checks a copy of it.
func createRestoredStore(t *testing.T) (_ vfs.FS, requireIntact func(t *testing.T, fs vfs.FS)) {
	snapshot, expected := takeLayeredSnapshot(t)
	fs := vfs.NewMem()
	for startIndex := range 2 {
		store, err := Open(Options{Directory: testDirectory, FS: fs})
		require.NoError(t, err)
		if startIndex == 0 {
			require.NoError(t, store.RestoreTables(snapshot.GetIndex(), receiveParts(t, snapshot, fs)))
		}
		applyEntry(store, nil)
		require.NoError(t, store.Close())
	}
	return fs, func(t *testing.T, fs vfs.FS) {
		for range 2 {
			store, err := Open(Options{Directory: testDirectory, FS: fs})
			require.NoError(t, err)
			require.Equal(t, snapshot.GetIndex()+2, store.GetDurableIndex())
			requireStore(t, store, expected)
			require.NoError(t, store.Close())
		}
	}
}

func listStoreFiles(t *testing.T, fs vfs.FS, substring string) []string {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, substring) })
}

func copyStoreWithout(t *testing.T, original vfs.FS, omittedNames ...string) vfs.FS {
	fs := vfs.NewMem()
	_, err := vfs.Clone(original, fs, testDirectory, testDirectory)
	require.NoError(t, err)
	for _, name := range omittedNames {
		require.NoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, name)))
	}
	return fs
}

func TestNoMissingFileDeletesData(t *testing.T) {
	original, requireIntact := createRestoredStore(t)
	currentManifest := slices.Max(listStoreFiles(t, original, "marker.manifest"))
	for _, name := range listStoreFiles(t, original, "") {
		t.Run(name, func(t *testing.T) {
			fs := copyStoreWithout(t, original, name)
			tables := listStoreFiles(t, fs, ".sst")
			store, err := Open(Options{Directory: testDirectory, FS: fs})
			if err == nil {
				require.NoError(t, store.Close())
				requireIntact(t, fs)
				return
			}
			require.True(t, integrity.IsTable(name) || strings.HasSuffix(currentManifest, "."+name), "the file holds no data: %v", err)
			require.ErrorIs(t, err, ErrCorruption)
			require.Equal(t, tables, listStoreFiles(t, fs, ".sst"))
		})
	}
	t.Run("all markers", func(t *testing.T) {
		requireIntact(t, copyStoreWithout(t, original, listStoreFiles(t, original, "marker.")...))
	})
	t.Run("every MANIFEST and its marker", func(t *testing.T) {
		fs := copyStoreWithout(t, original, listStoreFiles(t, original, "MANIFEST-")...)
		_, err := Open(Options{Directory: testDirectory, FS: fs})
		require.ErrorIs(t, err, ErrCorruption)
		require.Equal(t, listStoreFiles(t, original, ".sst"), listStoreFiles(t, fs, ".sst"))
	})
}

func TestStrayFilesAreIgnored(t *testing.T) {
	original, requireIntact := createRestoredStore(t)
	names := []string{"marker.txt", "marker.a.b.c", "CURRENT", "OPTIONS-999999", "MANIFEST-999999", "999999.sst", "a.sst", "20270109.log"}
	for _, name := range listStoreFiles(t, original, "marker.") {
		names = append(names, name+".bak")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			fs := copyStoreWithout(t, original)
			writeTestFile(t, fs, fs.PathJoin(testDirectory, name), []byte("a line that another program has written\n"))
			requireIntact(t, fs)
		})
	}
}

func TestOnlyDamageIsReportedAsCorruptionByOpen(t *testing.T) {
	original, _ := createRestoredStore(t)
	fs := copyStoreWithout(t, original)
	writeTestFile(t, fs, fs.PathJoin(testDirectory, "marker.format-version.999999.999"), nil)
	_, err := Open(Options{Directory: testDirectory, FS: fs})
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrCorruption)

	fs = copyStoreWithout(t, original)
	for _, name := range listStoreFiles(t, fs, ".sst") {
		writeTestFile(t, fs, fs.PathJoin(testDirectory, name), []byte("short"))
	}
	_, err = Open(Options{Directory: testDirectory, FS: fs})
	require.ErrorIs(t, err, ErrCorruption)
}
