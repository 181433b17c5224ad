package server

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// maxGoRedisMapAge exceeds the age of 60 s from which any command makes go-redis reload its map, after that command.
const maxGoRedisMapAge = 65 * time.Second

// findMovedScanSlot returns the slot of a SCAN of one hash tag whose client may not know that the slot has left this
// shard, or nil. The slot's owner must answer it, because MOVED would fail a client that scans every shard.
func (c *client) findMovedScanSlot(op *operation) *slot.ID {
	id, isStarted, isTagScan := command.FindTagScanSlot(op.command, op.args)
	// Only go-redis sends the first page to no other shard than that of the tag.
	if !isTagScan || op.shard == nil || !isStarted && !c.isLibrary("go-redis") {
		return nil
	}
	var since time.Time
	if !isStarted {
		since = time.Unix(c.profile.lastActiveUnix.Load(), 0).Add(-maxGoRedisMapAge)
	}
	if !op.shard.HasLostSlotSince(id, since) {
		return nil
	}
	return new(id)
}
