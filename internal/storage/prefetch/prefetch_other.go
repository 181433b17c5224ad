//go:build !amd64

package prefetch

func loadLines(uintptr, uintptr) {}
func ownLines(uintptr, uintptr)  {}
