//go:build !failpoints

package faulthook

import "github.com/cockroachdb/pebble/v2/vfs"

// IsEnabled reports whether this binary contains the hooks.
const IsEnabled = false

// InstallHooks returns files in this build.
func InstallHooks(files vfs.FS) vfs.FS { return files }
