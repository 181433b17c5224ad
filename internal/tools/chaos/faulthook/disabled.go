//go:build !failpoints

package faulthook

// IsEnabled reports whether this binary contains the hooks.
const IsEnabled = false
