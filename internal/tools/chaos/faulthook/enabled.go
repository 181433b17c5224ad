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

func init() { vfs.Default = InstallHooks(vfs.Default) }

// InstallHooks enables the faults that the environment selects, and returns files with those of the disk.
func InstallHooks(files vfs.FS) vfs.FS {
	if directory := os.Getenv(VolumeVariable); directory != "" {
		files = newVolumeFS(files, directory)
	}
	if directory := os.Getenv(DirectoryVariable); directory != "" {
		files = NewUndoFS(files, directory)
		loadClockFaults(directory) // A process may start with a wrong clock.
		go pollClockFaults(directory)
	}
	return files
}

func pollClockFaults(directory string) {
	for range time.Tick(clockPollInterval) {
		loadClockFaults(directory)
	}
}

func loadClockFaults(directory string) {
	// A missing file means no offset.
	content, _ := os.ReadFile(filepath.Join(directory, clockOffsetFile))
	offsetMillis, _ := strconv.ParseInt(string(content), 10, 64)
	clock.SetFaults(clock.Faults{WallOffset: time.Duration(offsetMillis) * time.Millisecond, Skews: readSkews(directory)})
}
