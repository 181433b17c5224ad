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

func init() {
	if directory := os.Getenv(VolumeVariable); directory != "" {
		vfs.Default = newVolumeFS(vfs.Default, directory)
	}
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		return
	}
	vfs.Default = NewUndoFS(vfs.Default, directory)
	go func() {
		for range time.Tick(clockPollInterval) {
			// A missing file means no offset.
			content, _ := os.ReadFile(filepath.Join(directory, clockOffsetFile))
			offsetMillis, _ := strconv.ParseInt(string(content), 10, 64)
			clock.OffsetMillis.Store(offsetMillis)
		}
	}()
}
