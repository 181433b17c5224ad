package storage

import (
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const openRetryDelay = 10 * time.Millisecond

// delayRetryDuringOpen keeps Pebble from loading the statistics of an unreadable table in a busy loop. Once the
// store is open, that error is fatal, and a delay could hold Pebble's mutex while clients wait.
func (d *disk) delayRetryDuringOpen(error) {
	if !d.isOpen.Load() {
		time.Sleep(openRetryDelay)
	}
}

// hasMissingOrResizedFile reports whether openErr, an error of pebble.Open, is damage that Pebble does not mark as
// corruption. A table of the wrong size has an error without a type, but only the consistency check returns it.
func hasMissingOrResizedFile(options Options, openErr error) bool {
	if errors.Is(openErr, fs.ErrNotExist) || hasErrno(openErr) {
		return errors.Is(openErr, fs.ErrNotExist)
	}
	tryOpen := func(checksConsistency bool) error {
		pebbleOptions := newReadOnlyDisk(options).pebbleOptions
		pebbleOptions.DisableConsistencyCheck = !checksConsistency
		database, err := pebble.Open(options.Directory, pebbleOptions)
		if err != nil {
			return err
		}
		return database.Close()
	}
	checkErr := tryOpen(true)
	return checkErr != nil && !hasErrno(checkErr) && tryOpen(false) == nil
}

func hasErrno(err error) bool {
	_, isFound := errors.AsType[syscall.Errno](err)
	return isFound
}
