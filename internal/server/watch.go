package server

import (
	"slices"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/slot"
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
	id, _, err := command.FindByFullName(args[0]).FindSlot(args)
	if err != nil {
		return err
	}
	watches := c.watches
	if watches == nil {
		watches = &watchSet{keys: c.server.newKeyRegistrations(), slot: id}
	}
	newKeys := slices.DeleteFunc(slices.Clone(args[1:]), func(key []byte) bool { return watches.keys.byKey[string(key)] != nil })
	// The outcome is awaited here: a client sends no UNWATCH after a WATCH that failed.
	target := route{slot: id, hasSlot: true}
	status, err := c.registerWatches(target, watches, args[1:])
	if status == shard.Executed && err == nil {
		c.watches, watches.isCrossSlot = watches, watches.isCrossSlot || watches.slot != id
		return c.replyOK(nil)
	}
	for _, key := range newKeys {
		watches.keys.remove(string(key))
	}
	if status != shard.Executed {
		c.writeRefusal(&c.batch.output, target, status)
		return nil
	}
	return err
}

// registerWatches adds keys to watches, with a quorum's confirmation. After a failure, some may remain.
func (c *connection) registerWatches(target route, watches *watchSet, keys [][]byte) (shard.Status, error) {
	hasExpiredKeys := false
	op := operation{route: target, run: func(c *connection) error {
		b := c.batch
		for _, key := range keys {
			command.TouchKey(&b.context, key)
		}
		// Deleting a key that had expired before WATCH must not count as a conflict.
		if hasExpiredKeys = len(b.context.ModifiedKeys) > 0; hasExpiredKeys {
			return nil
		}
		for _, key := range keys {
			if err := watches.keys.add(b, key, watches); err != nil {
				return err
			}
		}
		return nil
	}}
	for {
		if status, err := c.submitAndWait(&op); status != shard.Executed || err != nil || !hasExpiredKeys {
			return status, err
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
