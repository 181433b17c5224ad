package router

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ioredis compares this text exactly.
const errExecAbort = command.Error("EXECABORT Transaction discarded because of previous errors.")

func init() {
	registerCommands(map[string]commandEntry{
		"multi":   {handler: handleMulti},
		"exec":    {handler: handleExec, isNeverQueued: true},
		"discard": {handler: handleDiscard, isNeverQueued: true},
	})
}

// slotBinding finds the one slot of several commands.
type slotBinding struct {
	slot                 slot.ID
	hasSlot, isCrossSlot bool
}

func (b *slotBinding) bindSlot(id slot.ID) {
	b.isCrossSlot = b.isCrossSlot || b.hasSlot && b.slot != id
	b.slot, b.hasSlot = id, true
}

// transaction is the state between MULTI and EXEC.
type transaction struct {
	slotBinding
	payload              []byte
	commandCount         int
	isWrite, needsLeader bool
	form                 compat.Transaction
	// isFailed is set by a command that could not be queued.
	isFailed bool
	keys     accessedKeys
	memory   membudget.Reservation
}

func handleMulti(c *connection, _ *command.Command, _ [][]byte) error {
	c.transaction = &transaction{memory: membudget.Reservation{Budget: &c.router.memory}}
	if c.watches != nil {
		c.transaction.slotBinding, c.transaction.needsLeader = c.watches.slotBinding, true
	}
	return c.queueStatus("OK")
}

func handleDiscard(c *connection, _ *command.Command, _ [][]byte) error {
	if c.transaction == nil {
		return command.Error("ERR DISCARD without MULTI")
	}
	c.discardTransaction()
	return c.queueStatus("OK")
}

func (c *connection) discardTransaction() {
	if c.transaction != nil {
		c.transaction.memory.Release()
		c.transaction = nil
	}
	c.clearWatches()
}

func (c *connection) queueInTransaction(cmd *command.Command, args [][]byte) error {
	t := c.transaction
	id, hasKeys, err := cmd.FindSlot(args)
	if err == nil {
		err = cmd.CheckQueueable()
	}
	if err != nil {
		return err
	}
	args = c.prepareQueuedScript(cmd, args)
	byteCount := measureArguments(args)
	switch totalBytes := t.memory.GetBytes() + byteCount; {
	case cmd.Handler == nil && cmd.FullName != "unwatch":
		return command.Errorf("ERR a router does not support '%s' inside a transaction", cmd.FullName)
	case totalBytes > clientconn.MaxCommandBytes:
		return command.Errorf("ERR transaction size in bytes is %d, which exceeds the limit of %d", totalBytes, clientconn.MaxCommandBytes)
	case totalBytes <= maxUnrefusedBytes:
		t.memory.Grow(byteCount)
	case !t.memory.TryGrow(byteCount):
		if hasKeys {
			t.bindSlot(id)
		}
		c.barriers.Raise(t.slot, outcome.Memory, c.work.now)
		return membudget.ErrExhausted
	}
	if hasKeys {
		t.bindSlot(id)
	}
	t.payload = wire.AppendCommand(t.payload, args...)
	c.collectKeys(&t.keys, cmd, args)
	t.isWrite, t.needsLeader = t.isWrite || isWrite(cmd), t.needsLeader || !cmd.Has(command.ReadOnly)
	t.form.HasMSet, t.form.IsPipelined = t.form.HasMSet || cmd.FullName == "mset", t.form.IsPipelined || !c.input.IsEmpty()
	t.commandCount++
	return c.queueStatus("QUEUED")
}

func handleExec(c *connection, _ *command.Command, _ [][]byte) error {
	t := c.transaction
	if t == nil {
		return command.Error("ERR EXEC without MULTI")
	}
	defer c.discardTransaction()
	switch {
	case t.isFailed, c.watches != nil && len(c.watches.tokens) == 0:
		return errExecAbort
	case t.isCrossSlot:
		return command.ErrCrossSlot
	case !t.hasSlot:
		t.slot = c.getKeylessSlot()
	}
	e := entryPool.Get().(*entry)
	e.Slot = t.slot
	r := &e.Request
	r.mode, r.payload, r.commandCount = wire.ModeTransaction, t.payload, t.commandCount
	t.form.IsPipelined = t.form.IsPipelined || !c.input.IsEmpty()
	r.isWrite, r.allowsFollower, r.form = t.isWrite, !t.needsLeader, t.form
	c.prepareTracking(r, t.keys)
	c.queueRequest(e)
	return nil
}

// adaptExecError rewrites the error of a transaction that has been rolled back, in the form that the client can read.
func (c *connection) adaptExecError(r *request) {
	failure := outcome.NewFailure(string(bytes.TrimSuffix(r.reply[1:], []byte("\r\n"))))
	if r.stream == nil {
		r.closesConnection = c.detectLibrary().AdaptToTransaction(r.form).WriteExecError(&c.work.scratch, failure, r.commandCount)
		r.reply = c.work.takeScratch(r.reply)
	}
}
