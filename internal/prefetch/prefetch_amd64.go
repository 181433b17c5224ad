package prefetch

import "unsafe"

// loadLines starts to load the cache lines of [start, start+length). It
// never faults.
//
//go:noescape
func loadLines(start unsafe.Pointer, length uintptr)

// ownLines is loadLines that also takes the lines from the caches of other cores.
//
//go:noescape
func ownLines(start unsafe.Pointer, length uintptr)
