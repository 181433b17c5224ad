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

// Reader is an ordered view of one slot.
type Reader interface {
	// Get returns the value of key. The caller must not modify it.
	Get(key []byte) (value []byte, isFound bool)
	// NewIterator returns an unpositioned iterator over [lower, upper). An
	// empty bound is unbounded. The bounds are copied.
	NewIterator(lower, upper []byte) *Iterator
}
