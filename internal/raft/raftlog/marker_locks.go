package raftlog

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lockTimeout covers the exit of a previous process, which may release its data directory before its markers.
	lockTimeout       = time.Second
	lockRetryInterval = 10 * time.Millisecond
)

// markerLocks holds, by path, an flock on each file in the marker directory that a log relies on. Such a file describes
// a process that has ended, so it says nothing to a copy of the log while that process lives, even if it is paused.
// The copy replaces the file, and the two are then like processes on two hosts.
type markerLocks map[string]*os.File

// lockFile reports whether the file at path is now locked by m, or absent.
func (m markerLocks) lockFile(path string, timeout time.Duration) bool {
	if checkDurabilityMarkerDirectory() != nil {
		return false
	} else if m.holdsFile(path) {
		return true
	}
	m.unlockFile(path)
	file, err := os.Open(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	for deadline := time.Now().Add(timeout); unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(lockRetryInterval) {
		if !time.Now().Before(deadline) {
			_ = file.Close() // The handle is read-only.
			return false
		}
	}
	m[path] = file
	return true
}

// holdsFile reports whether path has named the same file, or none, since lockFile. It follows each read, which uses the path.
func (m markerLocks) holdsFile(path string) bool {
	current, err := os.Lstat(path)
	if m[path] == nil || err != nil {
		return m[path] == nil && errors.Is(err, fs.ErrNotExist)
	}
	locked, err := m[path].Stat()
	return err == nil && os.SameFile(locked, current)
}

func (m markerLocks) unlockFile(path string) {
	if file := m[path]; file != nil {
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // A forked child shares the handle until its exec.
		_ = file.Close()
		delete(m, path)
	}
}

func (m markerLocks) unlockAllFiles() {
	for path := range m {
		m.unlockFile(path)
	}
}
