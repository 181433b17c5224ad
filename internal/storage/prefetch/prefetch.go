// Package prefetch starts to load memory into the CPU's caches, so that independent cache misses
// overlap. It never changes a result, and it does nothing on architectures other than amd64.
package prefetch

import "unsafe"

// Value prefetches *pointer. pointer may be nil.
func Value[T any](pointer *T) { loadLines(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer)) }

// LoadBytes prefetches data.
func LoadBytes(data []byte) {
	loadLines(uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
}

// ValueForWrite prefetches *pointer for a store or a lock.
func ValueForWrite[T any](pointer *T) {
	ownLines(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// LoadBytesForWrite prefetches data for a store.
func LoadBytesForWrite(data []byte) {
	ownLines(uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
}

// AddressForWrite prefetches length bytes at address for a store. The memory may have been freed.
func AddressForWrite(address, length uintptr) { ownLines(address, length) }
