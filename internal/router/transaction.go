package router

import (
	"bytes"
	"strings"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	registerCommands(map[string]commandEntry{
		"multi":   {handler: handleMulti},
		"exec":    {handler: handleExec, isNeverQueued: true},
		"discard": {handler: handleDiscard, isNeverQueued: true},
	})
}

// queuedTransaction holds the commands between MULTI and EXEC.
type queuedTransaction struct {
	transaction.State
	payload              []byte
	isWrite, needsLeader bool
	usesChannels         bool
	keys                 accessedKeys
	// tag is that of the first key, or 0.
	tag keyspace.Tag
	// storedScripts are those whose body an earlier command carries.
	storedScripts map[*cachedScript]bool
	scripts       scriptOrigins
	// hasUncachedScript is set if a command runs a script that the router's cache lacks.
	hasUncachedScript bool
	// hasRefusal is set if a command has failed for a reason that a retry may not meet.
	hasRefusal bool
	memory     membudget.Reservation
}

func handleMulti(c *connection, _ *command.Command, _ [][]byte) error {
	c.transaction = &queuedTransaction{memory: membudget.Reservation{Budget: &c.router.memory}}
	if c.watches != nil {
		c.transaction.needsLeader = true
		if !c.watches.isFailed {
			c.transaction.SlotBinding = c.watches.SlotBinding
		}
	}
	return c.queueStatus("OK")
}

func handleDiscard(c *connection, _ *command.Command, _ [][]byte) error {
	if c.transaction == nil {
		return transaction.ErrDiscardWithoutMulti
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
	if err != nil {
		return err
	}
	args = c.prepareQueuedScript(cmd, args)
	err = t.CheckCommand(cmd, args)
	if err != nil {
		return err
	}
	byteCount := measureArguments(args)
	switch totalBytes := t.memory.GetBytes() + byteCount; {
	case cmd.Handler == nil && cmd.FullName != "unwatch", strings.HasPrefix(cmd.FullName, "pubsub|"):
		return command.Errorf("ERR a router does not support '%s' inside a transaction", cmd.FullName)
	case totalBytes <= maxUnrefusedBytes:
		t.memory.Grow(byteCount)
	case !t.memory.TryGrow(byteCount):
		if hasKeys {
			t.BindSlot(id)
		}
		c.barriers.Raise(t.Slot, outcome.Memory, c.work.now)
		return membudget.ErrExhausted
	}
	if hasKeys {
		if !t.HasSlot && c.watches != nil {
			c.moveFailedWatches(id, cmd.AppendKeys(nil, args)[0])
		}
		if t.BindSlot(id); t.tag == 0 {
			t.tag = c.work.computeTag(cmd, args)
		}
	}
	t.payload = wire.AppendCommand(t.payload, args...)
	c.collectKeys(&t.keys, cmd, args)
	t.isWrite, t.needsLeader = t.isWrite || isWrite(cmd), t.needsLeader || !cmd.Has(command.ReadOnly)
	t.usesChannels = t.usesChannels || !hasKeys && cmd.Has(command.PubSub)
	t.AddCommand(cmd, args)
	t.ObserveInput(&c.input)
	return c.queueStatus("QUEUED")
}

// queueEcho makes text the result of the current command of a transaction, which the router has run at its arrival.
func (c *connection) queueEcho(text []byte) error {
	args := [][]byte{[]byte("echo"), text}
	return c.queueInTransaction(command.FindByFullName(args[0]), args)
}

func handleExec(c *connection, _ *command.Command, _ [][]byte) error {
	t := c.transaction
	if t == nil {
		return transaction.ErrExecWithoutMulti
	}
	defer c.discardTransaction()
	t.IsFailed = t.IsFailed || c.watches != nil && (c.watches.isRejected || len(c.watches.tokens) == 0)
	if !t.HasSlot && c.watches != nil {
		t.SlotBinding = c.watches.SlotBinding
	}
	if !t.HasSlot {
		t.Slot = c.getKeylessSlot(t.usesChannels)
	}
	if t.hasRefusal {
		c.barriers.Raise(t.Slot, outcome.EarlierRefusal, c.work.now)
	}
	err := t.CheckExec()
	if err != nil {
		return err
	}
	e := entryPool.Get().(*entry)
	e.Slot = t.Slot
	r := &e.Request
	r.mode, r.payload, r.commandCount, r.tag = wire.ModeTransaction, t.payload, t.CommandCount, t.tag
	t.ObserveInput(&c.input)
	r.isWrite, r.allowsFollower, r.form, r.usesChannels = t.isWrite, !t.needsLeader, t.Form, t.usesChannels
	r.transactionScripts, r.hasUncachedScript = t.scripts, t.hasUncachedScript
	c.prepareTracking(r, t.Slot, t.keys)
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
