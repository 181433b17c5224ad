// Package storage is an ordered byte store partitioned by slot. It knows
// nothing of Redis types.
//
// Keys are relative to a slot, so no effect can span slots. A leader computes
// [Effects] in a [Txn], which reads the applied state of the [Store] through
// the [Overlay] of uncommitted effects. Every replica applies committed
// effects to its Store. The Store has no write-ahead log: after a crash it
// holds exactly the state at the durable index, and the Raft log supplies the rest.
//
// I/O errors and corruption are reported to Options.OnFatal, so reads return
// no error. See docs/design/storage.md for the design and the stored formats.
package storage

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// ScriptSlot is the pseudo-slot that holds the shard's scripts.
	ScriptSlot slot.ID = slot.Count
	// EvictableScriptPrefix precedes the SHA-1 in the key of a script that only EVAL has loaded. It
	// sorts after the keys of all other scripts, which are their SHA-1 in hexadecimal.
	EvictableScriptPrefix = "~"
	// MetadataSlot is the pseudo-slot that holds ownership and migration records.
	MetadataSlot slot.ID = slot.Count + 1
	// SlotLimit is the exclusive upper bound of slots and pseudo-slots.
	SlotLimit = effects.SlotLimit

	// FormatVersion is the version of the stored layout.
	FormatVersion = 1
)

// Reader is an ordered view of one slot.
type Reader interface {
	// Get returns the value of key. The caller must not modify it.
	Get(key []byte) (value []byte, isFound bool)
	// NewIterator returns an unpositioned iterator over [lower, upper). An
	// empty bound is unbounded. The bounds are copied.
	NewIterator(lower, upper []byte) *Iterator
}
