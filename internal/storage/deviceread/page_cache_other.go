//go:build !linux || !(amd64 || arm64)

package deviceread

func findPageCache(uintptr) pageCache { return nil }
