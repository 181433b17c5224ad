//go:build !amd64

package prefetch

import "unsafe"

func loadLines(unsafe.Pointer, uintptr) {}
func ownLines(unsafe.Pointer, uintptr)  {}
