package server

import (
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/forwarding"
)

// ioredis compares this text exactly.
const errExecAbort = command.Error("EXECABORT Transaction discarded because of previous errors.")

const (
	queuedReply = "+QUEUED\r\n"

	// unaccountedQueueBytes lets small transactions run when client memory is exhausted.
	unaccountedQueueBytes = commandqueue.MaxPooledBytes
)

func init() {
	command.RegisterGroup("transactions",
		newCommand("multi", 1, command.Fast|stateful, handleMulti, ""),
		markLinear("the queued commands", newCommand("exec", 1, 0, handleExec,
			"A runtime error rolls back every command, and the reply is one EXECABORT error that names the failed command.")),
		newCommand("discard", 1, command.Fast, handleDiscard, ""),
	)
}

// transaction is the state between MULTI and EXEC.
type transaction struct {
	isOpen bool
	// isFailed is set by a command that could not be queued.
	isFailed    bool
	isCrossSlot bool
	hasRun      bool
	form        compat.Transaction
	// hasToken is set if the first command is a ONCE that covers the transaction.
	hasToken bool
	// redirect is the MOVED error of the first command with a key, which all later ones repeat.
	redirect string
	route    route
	firstKey []byte
	flags    command.Flags
	// hasWriteOnReplica makes a redirect keep the order of the later reads and writes of a key.
	hasWriteOnReplica bool
	queue             *commandqueue.Queue
	memory            membudget.Reservation
}

func handleMulti(c *client, _ [][]byte) error {
	c.awaitPendingWatch()
	c.transaction.isOpen, c.transaction.queue = true, commandqueue.Acquire()
	return replyOK(c, nil)
}

func handleDiscard(c *client, _ [][]byte) error {
	if !c.transaction.isOpen {
		return command.Error("ERR DISCARD without MULTI")
	}
	c.discardTransaction()
	return replyOK(c, nil)
}

func (c *client) discardTransaction() {
	t := &c.transaction
	if t.queue != nil {
		t.queue.Release()
	}
	t.memory.Release()
	*t = transaction{memory: t.memory}
	c.clearWatches()
}

func (c *client) queueCommand(cmd *command.Command, args [][]byte) {
	t := &c.transaction
	t.form.IsPipelined = t.form.IsPipelined || !c.input.IsEmpty()
	cmd, args = c.unloadedScripts.RestoreBody(cmd, args)
	id, hasKeys, err := cmd.FindSlot(args)
	if err == nil {
		err = t.admitCommand(cmd, args)
	}
	if err != nil {
		target := t.route
		if hasKeys {
			target = route{slot: id, hasSlot: true}
		}
		c.replies.writeError(&c.batch.output, target, outcome.Classify(err))
		t.isFailed = true
		return
	}
	if t.redirect != "" {
		c.batch.output.WriteError(t.redirect)
		return
	}
	if target := (route{slot: id, hasSlot: true}); hasKeys {
		t.hasWriteOnReplica = t.hasWriteOnReplica || c.isWriteOnReplica(cmd, id)
		// Under WATCH, EXEC reports a slot that has moved as a conflict.
		// EXEC also decides after a QUEUED, because go-redis before 9.22 resends only the redirected commands.
		if c.watches == nil && !t.route.hasSlot && !t.isFailed && !c.mayQueueOnFollower(cmd, target) {
			cause := c.checkServed(target)
			if cause.Kind == outcome.NotExecuted {
				target.isWriteOnReplica = t.hasWriteOnReplica
				t.redirect, t.isFailed = c.replies.writeRefusal(&c.batch.output, target, cause), true
				return
			}
		}
		t.isCrossSlot = t.isCrossSlot || (t.route.hasSlot && t.route != target)
		t.route = target
	}
	c.pushCommand(cmd, args, hasKeys)
	c.batch.queuedCount = c.batch.countTrailingQueued() + 1
	c.batch.output.WriteRaw([]byte(queuedReply))
	c.batch.queuedEnd = c.batch.output.GetMark()
}

func (c *client) pushCommand(cmd *command.Command, args [][]byte, hasKeys bool) {
	t := &c.transaction
	t.flags, t.form.HasMSet = t.flags.AddCommand(cmd), t.form.HasMSet || cmd.FullName == "mset"
	if !t.isFailed {
		t.hasToken = t.hasToken || len(t.queue.Commands) == 0 && cmd.IsTransactionToken(args)
		copied := t.queue.Push(cmd, args)
		if hasKeys && t.firstKey == nil {
			t.firstKey = c.batch.findFirstKey(cmd, copied)
		}
	}
}

func (t *transaction) buildOperation() operation {
	return operation{route: t.route, flags: t.flags, key: t.firstKey, run: runTransaction}
}

func (t *transaction) admitCommand(cmd *command.Command, args [][]byte) error {
	if err := cmd.CheckQueueable(); err != nil {
		return err
	}
	size := t.queue.ParsedBytes + commandqueue.MeasureArguments(args)
	if size > clientconn.MaxCommandBytes {
		return command.Errorf("ERR transaction size in bytes is %d, which exceeds the limit of %d", size, clientconn.MaxCommandBytes)
	}
	if size > unaccountedQueueBytes && !t.memory.TryGrow(t.queue.MeasureMemory(args)-t.memory.GetBytes()) {
		return membudget.ErrExhausted
	}
	return nil
}

// checkServed returns no error if the slot is served here. Otherwise it holds
// like any command. EXEC checks again, so the answer needs no commit future.
func (c *client) checkServed(target route) outcome.Error {
	if local := c.server.config.Shard(); local != nil && local.IsServing(target.slot) && !c.replies.isRedirected(target) {
		return outcome.Error{}
	}
	_, result := c.submit(&operation{route: target, run: func(*client) error { return nil }})
	return describeRefusal(result)
}

// closeAfterExecError follows a redirect or another error that Valkey gives to EXEC too. It ignores other requests.
func (w *replyWriter) closeAfterExecError(target route) {
	w.isClosing = w.isClosing || target.execLength > 0 && target.library.Has(compat.ReconnectsAfterExecError)
}

func handleExec(c *client, _ [][]byte) error {
	t := &c.transaction
	if !t.isOpen {
		return command.Error("ERR EXEC without MULTI")
	}
	defer c.discardTransaction()
	defer c.updateUnloadedScripts()
	t.form.IsPipelined = t.form.IsPipelined || !c.input.IsEmpty()
	op := t.buildOperation()
	// valkey-go resends the whole transaction, but only if a queued command is redirected.
	if count := c.batch.countTrailingQueued(); count == len(t.queue.Commands) || c.hasBehavior(compat.ResendsWholeTransaction) {
		op.route.queuedCount = count
	}
	op.route.isWriteOnReplica = t.hasWriteOnReplica
	op.route.library, op.route.execLength = c.replies.library.AdaptToTransaction(t.form), len(t.queue.Commands)
	if t.isFailed || t.isCrossSlot {
		c.replies.closeAfterExecError(op.route)
	}
	switch {
	case t.isFailed:
		return errExecAbort
	case t.isCrossSlot:
		return command.ErrCrossSlot
	case c.watches != nil:
		reply, result := c.submitWatched(&op)
		// If the slot is no longer served here, its leader looks the token up.
		if t.hasToken && c.server.config.Endpoint != nil && t.queue.ParsedBytes <= forwarding.MaxBytes {
			c.updateUnloadedScripts()
			reply.forwardable.queue, t.queue = t.queue, nil
		}
		c.recordResult(reply, result)
		return nil
	}
	c.executeOperation(&op)
	return nil
}

func runTransaction(c *client) error { return c.runQueue(command.Transaction{}) }

// runConflictedTransaction replies with the stored reply of the transaction's token, or with null.
func runConflictedTransaction(c *client) error {
	return c.runQueue(command.Transaction{HasConflict: true})
}

// runQueue executes the queued commands as t, which describes their watches.
func (c *client) runQueue(t command.Transaction) error {
	queue := c.transaction.queue
	t.CommandCount, t.Run = len(queue.Commands), c.runQueuedCommand
	t.Commands = func(yield func(*command.Command, [][]byte) bool) {
		for index, args := range queue.IterateArguments() {
			if !yield(queue.Commands[index], args) {
				return
			}
		}
	}
	c.transaction.hasRun = false
	return c.batch.context.RunTransaction(&t)
}

func (c *client) runQueuedCommand(cmd *command.Command, args [][]byte) error {
	c.transaction.hasRun = true
	if handle := c.server.commands[cmd.ID].handler; handle != nil {
		return handle(c, args)
	}
	return c.batch.context.Run(cmd, args)
}
