package auth

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// filePollInterval is also the time for which changed files must be stable, because a certificate and its key are replaced one after the other.
const filePollInterval = time.Second

// reloadRetryInterval follows a failed reload, whose cause may pass without a change of the files: a certificate may not be valid yet.
const reloadRetryInterval = 5 * time.Second

// FileWatch detects changes of credential files by their contents. Unlike inotify, that also covers the swap
// of a symbolic link in any parent directory, which is how Kubernetes updates a mounted secret.
type FileWatch struct {
	paths []string
	// loadedDigests precede the first read of the files.
	loadedDigests [][sha256.Size]byte
	// failedAt is nil unless the last reload has failed.
	failedAt atomic.Pointer[time.Time]
}

// NewFileWatch must precede the loading of the files. It ignores empty paths.
func NewFileWatch(server ServerOptions, otherPaths ...string) *FileWatch {
	w := &FileWatch{paths: append(otherPaths, server.UsersFile)}
	if server.TLSDirectory != "" {
		for _, name := range []string{AuthorityFileName, certificateFileName, keyFileName} {
			w.paths = append(w.paths, filepath.Join(server.TLSDirectory, name))
		}
	}
	w.paths = slices.DeleteFunc(w.paths, func(path string) bool { return path == "" })
	w.loadedDigests = w.readDigests()
	return w
}

func (w *FileWatch) readDigests() (digests [][sha256.Size]byte) {
	for _, path := range w.paths {
		var content []byte
		// A read of a pipe would consume it, or block.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			content, _ = os.ReadFile(path) // The reload reports an unreadable file.
		}
		digests = append(digests, sha256.Sum256(content))
	}
	return digests
}

// RecordReload takes the result of each reload.
func (w *FileWatch) RecordReload(err error) {
	if err == nil {
		w.failedAt.Store(nil)
	} else {
		w.failedAt.Store(new(time.Now()))
	}
}

// Run sends SIGHUP to signals whenever the files have changed or their reload has failed, and are then stable, until ctx ends.
func (w *FileWatch) Run(ctx context.Context, signals chan<- os.Signal) {
	for previous := w.loadedDigests; len(w.paths) > 0 && clock.Sleep(ctx, filePollInterval) == nil; {
		current, failedAt := w.readDigests(), w.failedAt.Load()
		needsRetry := failedAt != nil && time.Since(*failedAt) >= reloadRetryInterval
		if slices.Equal(current, previous) && (needsRetry || !slices.Equal(current, w.loadedDigests)) {
			select {
			case signals <- syscall.SIGHUP:
				w.loadedDigests = current
			case <-ctx.Done():
			}
		}
		previous = current
	}
}
