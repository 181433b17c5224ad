package server

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// findMovedScanSlot returns the slot of a SCAN of one hash tag that began before the slot left this shard, or nil.
// The slot's owner must answer it, because MOVED would fail a client that scans every shard.
func findMovedScanSlot(op *operation) *slot.ID {
	id, isStarted := command.FindTagScanSlot(op.command, op.args)
	if !isStarted || op.shard == nil || !op.shard.HasLostSlot(id) {
		return nil
	}
	return new(id)
}
