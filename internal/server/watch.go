package server

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

func init() {
	watch := markLinear("the keys", newCommand("watch", -2, command.Fast|stateful, (*connection).handleWatch,
		"The keys must share the slot of the transaction. After a cutover or failover EXEC returns null."))
	watch.Keys = command.AllKeys
	command.RegisterGroup("transactions", watch, newCommand("unwatch", 1, command.Fast, (*connection).handleUnwatch, ""))
}

// watchSet is the state of WATCH until the next EXEC, DISCARD or UNWATCH.
type watchSet struct {
	keys        keyRegistrations
	slot        slot.ID
	isCrossSlot bool
	isModified  atomic.Bool
	// pendingChange is the last WATCH, until its reply is settled.
	pendingChange *watchChange
}

// watchChange holds what is needed to revert one WATCH.
type watchChange struct {
	future                shard.CommitFuture
	addedKeys             []string
	isFirst, wasCrossSlot bool
}

// Notify implements shard.Watcher.
func (w *watchSet) Notify([]byte) { w.isModified.Store(true) }

// hasConflict runs before any command of the transaction, and locks the tags of the watched keys.
func (w *watchSet) hasConflict(context *command.Context) bool {
	if w.isModified.Load() {
		return true
	}
	for key := range w.keys.byKey {
		command.TouchKey(context, []byte(key))
	}
	return len(context.ModifiedKeys) > 0
}

func (c *connection) handleWatch(args [][]byte) error {
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	c.awaitPendingWatch()
	change := &watchChange{isFirst: c.watches == nil}
	if change.isFirst {
		c.watches = &watchSet{keys: c.server.newKeyRegistrations(), slot: id}
	}
	watches := c.watches
	change.wasCrossSlot, watches.isCrossSlot = watches.isCrossSlot, watches.isCrossSlot || watches.slot != id
	for _, key := range args[1:] {
		if watches.keys.byKey[string(key)] == nil {
			change.addedKeys = append(change.addedKeys, string(key))
		}
	}
	reply, result := c.registerWatches(id, args[1:])
	if result.Status == shard.Executed && result.Err == nil {
		change.future, watches.pendingChange = result.CommitFuture, change
	} else {
		c.revertWatch(change)
	}
	c.recordResult(reply, result)
	return nil
}

// awaitPendingWatch precedes the commands that depend on whether the last WATCH took effect.
func (c *connection) awaitPendingWatch() {
	if c.watches != nil && c.watches.pendingChange != nil {
		c.settleReplies()
	}
}

// settleWatch reverts the last WATCH unless it is confirmed: a client sends no UNWATCH after an error.
func (c *connection) settleWatch() {
	if c.watches == nil || c.watches.pendingChange == nil {
		return
	}
	change := c.watches.pendingChange
	if c.watches.pendingChange = nil; change.future.Wait() != shard.Confirmed {
		c.revertWatch(change)
	}
}

func (c *connection) revertWatch(change *watchChange) {
	for _, key := range change.addedKeys {
		c.watches.keys.remove(key)
	}
	if c.watches.isCrossSlot = change.wasCrossSlot; change.isFirst {
		c.watches = nil
	}
}

// registerWatches adds keys to c.watches. After a failure, some may remain.
func (c *connection) registerWatches(id slot.ID, keys [][]byte) (pendingReply, shard.Result) {
	hasExpiredKeys := false
	op := operation{route: route{slot: id, hasSlot: true}, key: keys[0], run: func(c *connection) error {
		b := c.batch
		for _, key := range keys {
			command.TouchKey(&b.context, key)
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

func (c *connection) handleUnwatch([][]byte) error {
	// Inside a transaction the watches have been checked, and EXEC clears them.
	if !c.transaction.isOpen {
		c.clearWatches()
	}
	c.batch.output.WriteOK()
	return nil
}

func (c *connection) clearWatches() {
	if c.watches != nil {
		c.watches.keys.removeAll()
		c.watches = nil
	}
}
