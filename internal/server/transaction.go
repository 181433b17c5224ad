package server

import (
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/transaction"
)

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

// queuedTransaction holds the commands between MULTI and EXEC.
type queuedTransaction struct {
	transaction.State
	isOpen bool
	hasRun bool
	// redirect is the MOVED error of the first command with a key, which all later ones repeat.
	redirect string
	firstKey []byte
	// hasWriteOnReplica makes a redirect keep the order of the later reads and writes of a key.
	hasWriteOnReplica bool
	queue             *commandqueue.Queue
	memory            membudget.Reservation
}

func handleMulti(c *client, _ [][]byte) error {
	c.awaitPendingWatch()
	c.transaction.isOpen, c.transaction.IsFailed, c.transaction.queue = true, c.hasRejectedWatch, commandqueue.Acquire()
	return replyOK(c, nil)
}

func handleDiscard(c *client, _ [][]byte) error {
	if !c.transaction.isOpen {
		return transaction.ErrDiscardWithoutMulti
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
	*t = queuedTransaction{memory: t.memory}
	c.clearWatches()
}

func (c *client) queueCommand(cmd *command.Command, args [][]byte) {
	t := &c.transaction
	t.ObserveInput(c.input)
	cmd, args = c.unloadedScripts.RestoreBody(cmd, args)
	id, hasKeys, err := cmd.FindSlot(args)
	if err == nil {
		err = t.admitCommand(cmd, args)
	}
	if err != nil {
		target := t.getRoute()
		if hasKeys {
			target = route{slot: id, hasSlot: true}
		}
		c.replies.writeError(&c.batch.output, target, outcome.Classify(err))
		t.IsFailed = true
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
		if c.watches == nil && !t.HasSlot && !t.IsFailed && !c.mayQueueOnFollower(cmd, target) {
			cause := c.checkServed(target)
			if cause.Kind == outcome.NotExecuted {
				target.isWriteOnReplica = t.hasWriteOnReplica
				t.redirect, t.IsFailed = c.replies.writeRefusal(&c.batch.output, target, cause), true
				return
			}
		}
		t.BindSlot(id)
	}
	c.pushCommand(cmd, args, hasKeys)
	c.batch.queuedCount = c.batch.countTrailingQueued() + 1
	c.batch.output.WriteRaw([]byte(queuedReply))
	c.batch.queuedEnd = c.batch.output.GetMark()
}

func (c *client) pushCommand(cmd *command.Command, args [][]byte, hasKeys bool) {
	t := &c.transaction
	t.AddCommand(cmd, args)
	if !t.IsFailed {
		copied := t.queue.Push(cmd, args)
		if hasKeys && t.firstKey == nil {
			t.firstKey = c.batch.findFirstKey(cmd, copied)
		}
	}
}

func (t *queuedTransaction) getRoute() route { return route{slot: t.Slot, hasSlot: t.HasSlot} }

func (t *queuedTransaction) buildOperation() operation {
	return operation{route: t.getRoute(), flags: t.Flags, key: t.firstKey, run: runTransaction}
}

func (t *queuedTransaction) admitCommand(cmd *command.Command, args [][]byte) error {
	err := t.CheckCommand(cmd, args)
	if err != nil {
		return err
	}
	totalBytes := t.ParsedBytes + commandqueue.MeasureArguments(args)
	if totalBytes > unaccountedQueueBytes && !t.memory.TryGrow(t.queue.MeasureMemory(args)-t.memory.GetBytes()) {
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
		return transaction.ErrExecWithoutMulti
	}
	defer c.discardTransaction()
	defer c.updateUnloadedScripts()
	t.ObserveInput(c.input)
	op := t.buildOperation()
	// valkey-go resends the whole transaction, but only if a queued command is redirected.
	if count := c.batch.countTrailingQueued(); count == len(t.queue.Commands) || c.hasBehavior(compat.ResendsWholeTransaction) {
		op.route.queuedCount = count
	}
	op.route.isWriteOnReplica = t.hasWriteOnReplica
	op.route.library, op.route.execLength = c.replies.library.AdaptToTransaction(t.Form), len(t.queue.Commands)
	switch err := t.CheckExec(); {
	case err != nil:
		c.replies.closeAfterExecError(op.route)
		return err
	case c.watches != nil:
		reply, result := c.submitWatched(&op)
		// If the slot is no longer served here, its leader looks the token up.
		if t.HasToken && c.server.config.Endpoint != nil && t.queue.ParsedBytes <= forwarding.MaxBytes {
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
