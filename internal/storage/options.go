package storage

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultMemoryBudgetBytes = 256 << 20

// Options configures a Store.
type Options struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// MemoryBudgetBytes bounds all caches and write buffers of the Store. They
	// are allocated on demand.
	MemoryBudgetBytes int64
	Logger            *slog.Logger
	// OnFatal receives I/O errors and corruption. It must not return; the Store
	// panics if it does.
	OnFatal func(error)
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.MemoryBudgetBytes <= 0 {
		o.MemoryBudgetBytes = defaultMemoryBudgetBytes
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	return o
}
