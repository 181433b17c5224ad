package server

import "github.com/slotkv/slotkv/internal/base/slot"

// findMovedScanSlot returns the slot of a SCAN of one hash tag that began before the slot left this shard, or nil.
// The slot's owner must answer it, because MOVED would fail a client that scans every shard.
func findMovedScanSlot(op *operation) *slot.ID {
	if op.shard == nil {
		return nil
	}
	return op.shard.FindMovedScanSlot(op.command, op.args)
}
