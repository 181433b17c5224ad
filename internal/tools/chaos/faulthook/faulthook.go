// Package faulthook injects the faults that need help from inside a process:
// lost unsynced writes, clock jumps and small disks. It acts only in a binary built
// with the failpoints tag, and only if DirectoryVariable or VolumeVariable is set.
package faulthook

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"
)

// DirectoryVariable names the directory through which a process and its fault
// injector communicate. It must be on the file system of the data directory.
const DirectoryVariable = "SLOTKV_FAULT_DIRECTORY"

const clockOffsetFile = "clock-offset-ms"

// ShiftClock sets the offset of the wall clock of the process that uses directory.
func ShiftClock(directory string, offset time.Duration) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, clockOffsetFile), strconv.AppendInt(nil, offset.Milliseconds(), 10), 0o600)
}
