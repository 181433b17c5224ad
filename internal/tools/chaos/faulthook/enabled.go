//go:build failpoints

package faulthook

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// IsEnabled reports whether this binary contains the hooks.
const IsEnabled = true

const clockPollInterval = 50 * time.Millisecond

func init() { vfs.Default = InstallHooks(vfs.Default) }

// InstallHooks enables the faults that the environment selects, and returns files with those of the disk.
func InstallHooks(files vfs.FS) vfs.FS {
	if directory := os.Getenv(VolumeVariable); directory != "" {
		files = newVolumeFS(files, directory)
	}
	if directory := os.Getenv(DirectoryVariable); directory != "" {
		files = NewUndoFS(files, directory)
		loadClockOffset(directory) // A process may start with a wrong clock.
		go pollClockOffset(directory)
	}
	return files
}

func pollClockOffset(directory string) {
	for range time.Tick(clockPollInterval) {
		loadClockOffset(directory)
	}
}

func loadClockOffset(directory string) {
	// A missing file means no offset.
	content, _ := os.ReadFile(filepath.Join(directory, clockOffsetFile))
	offsetMillis, _ := strconv.ParseInt(string(content), 10, 64)
	clock.OffsetMillis.Store(offsetMillis)
}
