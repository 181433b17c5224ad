package server

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/slot"
)

func init() {
	watch := markLinear("the keys", newCommand("watch", -2, command.Fast, (*connection).handleWatch,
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
}

// Notify implements shard.Watcher.
func (w *watchSet) Notify([]byte) { w.isModified.Store(true) }

// hasConflict runs under the slot's lock, before any command of the transaction.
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
	if c.transaction.isOpen {
		return command.Error("ERR WATCH inside MULTI is not allowed")
	}
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	watches := c.watches
	if watches == nil {
		watches = &watchSet{keys: c.server.newKeyRegistrations(), slot: id}
	}
	hasExpiredKeys := false
	op := operation{route: route{slot: id, hasSlot: true}, run: func(c *connection) error {
		b := c.batch
		for _, key := range args[1:] {
			command.TouchKey(&b.context, key)
		}
		// Deleting a key that had expired before WATCH must not count as a conflict.
		if hasExpiredKeys = len(b.context.ModifiedKeys) > 0; hasExpiredKeys {
			return nil
		}
		c.watches = watches
		watches.isCrossSlot = watches.isCrossSlot || watches.slot != id
		for _, key := range args[1:] {
			if err := watches.keys.add(b, key, watches); err != nil {
				watches.isModified.Store(true)
				return err
			}
		}
		b.output.WriteOK()
		return nil
	}}
	for {
		if reply, result := c.submit(&op); result.Status != shard.Executed || !hasExpiredKeys {
			c.recordResult(reply, result)
			return nil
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
