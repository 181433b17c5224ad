package os

// This file is added to package os.

import "internal/stringslite"

// SimulationExit is called by Exit.
var SimulationExit func(code int)

// SimulationOpenStatistics returns the replacement of a hidden file, or nil.
var SimulationOpenStatistics = func(path string) *File { return nil }

func simulationOpenHidden(path string) (*File, error) {
	if file := SimulationOpenStatistics(path); file != nil {
		return file, nil
	}
	return nil, &PathError{Op: "open", Path: path, Err: ErrNotExist}
}

// simulationIsHidden reports whether the file at path holds statistics, which would make two runs differ.
func simulationIsHidden(path string) bool {
	if path == "/proc/sys/kernel/random/boot_id" {
		return false
	}
	return stringslite.HasPrefix(path, "/proc/") || stringslite.HasPrefix(path, "/sys/")
}
