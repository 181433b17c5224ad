package server

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

func init() {
	watch := markLinear("the keys", newCommand("watch", -2, command.Fast|stateful, handleWatch,
		"The keys must share the slot of the transaction. After a cutover or failover EXEC returns null."))
	watch.Keys = command.AllKeys
	command.RegisterGroup("transactions", watch, newCommand("unwatch", 1, command.Fast, handleUnwatch, ""))
}

// watchSet is the state of WATCH until the next EXEC, DISCARD or UNWATCH.
type watchSet struct {
	keys        keyRegistrations
	slot        slot.ID
	isCrossSlot bool
	isModified  atomic.Bool
}

// Notify implements shard.Watcher.
func (w *watchSet) Notify([]byte) { w.isModified.Store(true) }

// hasConflict runs before any command of the transaction, and locks the tags of the watched keys.
func (w *watchSet) hasConflict(context *command.Context) bool {
	if w.isModified.Load() {
		return true
	}
	for key := range w.keys.byKey {
		context.Expire([]byte(key))
	}
	return len(context.ModifiedKeys) > 0
}

func handleWatch(c *client, args [][]byte) error {
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	c.awaitPendingWatch()
	isFirst := c.watches == nil
	if isFirst {
		c.watches = &watchSet{keys: c.server.newKeyRegistrations(shard.WatchModifications), slot: id}
	}
	watches, wasCrossSlot := c.watches, c.watches.isCrossSlot
	watches.isCrossSlot = wasCrossSlot || watches.slot != id
	var addedKeys []string
	for _, key := range args[1:] {
		if watches.keys.byKey[string(key)] == nil {
			addedKeys = append(addedKeys, string(key))
		}
	}
	reply, result := registerWatches(c, id, args[1:])
	// A WATCH that fails is reverted, because a client sends no UNWATCH after an error.
	c.batch.addCallback(func(isConfirmed bool) {
		if isConfirmed || c.watches != watches {
			return
		}
		for _, key := range addedKeys {
			watches.keys.remove(key)
		}
		if watches.isCrossSlot = wasCrossSlot; isFirst {
			c.watches = nil
		}
	})
	c.recordResult(reply, result)
	return nil
}

// awaitPendingWatch precedes the commands that depend on whether the last WATCH took effect.
func (c *client) awaitPendingWatch() {
	if c.watches != nil && len(c.batch.callbacks) > 0 {
		c.replies.resolvePendingReplies()
	}
}

// registerWatches adds keys to c.watches. After a failure, some may remain.
func registerWatches(c *client, id slot.ID, keys [][]byte) (pendingReply, shard.Result) {
	hasExpiredKeys := false
	op := operation{route: route{slot: id, hasSlot: true}, key: keys[0], run: func(c *client) error {
		b := c.batch
		for _, key := range keys {
			b.context.Expire(key)
		}
		// Deleting a key that had expired before WATCH must not count as a conflict.
		if hasExpiredKeys = len(b.context.ModifiedKeys) > 0; hasExpiredKeys {
			return nil
		}
		for _, key := range keys {
			if err := c.watches.keys.add(b, key, c.watches); err != nil {
				return err
			}
		}
		b.output.WriteOK()
		return nil
	}}
	for {
		if reply, result := c.submit(&op); result.Status != shard.Executed || !hasExpiredKeys {
			return reply, result
		}
	}
}

func handleUnwatch(c *client, _ [][]byte) error {
	// Inside a transaction the watches have been checked, and EXEC clears them.
	if !c.transaction.isOpen {
		c.clearWatches()
	}
	return replyOK(c, nil)
}

func (c *client) clearWatches() {
	if c.watches != nil {
		c.watches.keys.removeAll()
		c.watches = nil
	}
}
