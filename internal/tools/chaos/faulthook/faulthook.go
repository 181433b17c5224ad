// Package faulthook injects the faults that need help from inside a process:
// lost unsynced writes, wrong clocks and small disks. It acts only in a binary built
// with the failpoints tag, and only if DirectoryVariable or VolumeVariable is set.
package faulthook

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// DirectoryVariable names the directory through which a process and its fault
// injector communicate. It must be on the file system of the data directory.
const DirectoryVariable = "SLOTKV_FAULT_DIRECTORY"

const (
	clockOffsetFile   = "clock-offset-ms"
	clockSkewsFile    = "clock-skews.json"
	clockPollInterval = 50 * time.Millisecond
	// SkewDelay is how far the start of a skew must be ahead, so that a running process learns of it in time.
	SkewDelay = 3 * clockPollInterval
)

// ShiftClock sets the offset of the wall clock of the process that uses directory.
func ShiftClock(directory string, offset time.Duration) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, clockOffsetFile), strconv.AppendInt(nil, offset.Milliseconds(), 10), 0o600)
}

// SkewClock adds skew to both clocks of the process that uses directory. Calls for one directory must not overlap.
func SkewClock(directory string, skew clock.Skew) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	encoded, err := json.Marshal(append(readSkews(directory), skew))
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, clockSkewsFile), encoded, 0o600)
}

func readSkews(directory string) (skews []clock.Skew) {
	// A missing file means no skew, and only SkewClock writes one.
	if content, err := os.ReadFile(filepath.Join(directory, clockSkewsFile)); err == nil {
		_ = json.Unmarshal(content, &skews)
	}
	return skews
}
