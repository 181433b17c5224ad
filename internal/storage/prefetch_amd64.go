package storage

import "unsafe"

// prefetchMemory starts to load the cache lines of [start, start+length). It
// never faults.
//
//go:noescape
func prefetchMemory(start unsafe.Pointer, length uintptr)
