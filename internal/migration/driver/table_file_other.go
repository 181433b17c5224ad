//go:build !linux

package driver

import "os"

func enableDirectIO(*os.File) bool { return false }

func startWriteback(*os.File, int64, int64) {}
