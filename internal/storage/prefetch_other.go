//go:build !amd64

package storage

import "unsafe"

func prefetchMemory(unsafe.Pointer, uintptr) {}
