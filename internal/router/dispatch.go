package router

import (
	"maps"
	"strings"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	_ "github.com/slotkv/slotkv/internal/server" // It registers the rows of the connection commands.
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxUnrefusedBytes lets small requests and results pass when client memory is exhausted.
	maxUnrefusedBytes = 16 << 10
	// everySlot is the key of the barrier that follows a failed FLUSHALL.
	everySlot slot.ID = slot.Count
)

// keylessSlotStride is odd and large, so that its successive multiples are slots of different shards.
const keylessSlotStride = 10_007

// handler queues exactly one reply or request, starts a task, or returns the error to send.
type handler func(c *connection, cmd *command.Command, args [][]byte) error

// commandEntry is the router's part of a row of the command table.
type commandEntry struct {
	handler      handler
	requiredRole auth.Role
	// isExclusive makes the command wait for the replies to all earlier ones.
	isExclusive   bool
	isNeverQueued bool
	// isOnlyRouted is set if the router allocates nothing for the command but its encoding.
	isOnlyRouted bool
	// isDeterministic is false if two runs on the same data may differ.
	isDeterministic bool
}

// entriesByName holds the commands that the router does more with than to pass them to their slot.
var entriesByName = map[string]commandEntry{}

func registerCommands(entries map[string]commandEntry) { maps.Copy(entriesByName, entries) }

func buildCommandEntries() []commandEntry {
	entries := make([]commandEntry, command.GetIDLimit())
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			entry, isRegistered := entriesByName[row.FullName]
			switch {
			case isRegistered && row.Has(command.Admin):
				entry.handler, entry.isExclusive = addRevocationCheck(entry.handler), true
			case isRegistered:
			case row.Handler == nil, row.Scope == command.ScopeShard, row.Has(command.NoMulti):
				entry.handler = rejectUnsupported
			case row.Scope == command.ScopeSlot, row.Keys.First != 0:
				entry.handler, entry.isOnlyRouted = routeCommand, !row.Has(command.Blocking)
			default:
				entry.handler = runStatelessCommand
			}
			entry.requiredRole = session.GetRequiredRole(row)
			entry.isDeterministic = !isScriptCommand(row) && !strings.Contains(row.FullName, "rand")
			entries[row.ID] = entry
		}
	}
	return entries
}

func rejectUnsupported(_ *connection, cmd *command.Command, _ [][]byte) error {
	return command.Errorf("ERR a router does not support '%s'; send it to a node", cmd.FullName)
}

// runStatelessCommand runs a command that uses only its arguments.
func runStatelessCommand(c *connection, cmd *command.Command, args [][]byte) error {
	scratch, meter := &c.work.scratch, &membudget.Meter{Reservation: membudget.Reservation{Budget: &c.router.memory}}
	context := command.Context{Reply: scratch}
	scratch.Meter = meter
	meter.Start()
	err := context.Run(cmd, args)
	if err == nil {
		err = meter.GetError()
	}
	meter.Release()
	scratch.Meter = nil
	if err != nil {
		scratch.Reset()
		return err
	}
	return c.queueScratchReply()
}

func (c *connection) dispatchCommand(args [][]byte) {
	if session.IsHTTPRequest(args[0]) {
		c.isDraining = true
		return
	}
	if !c.isRoleKnown && !c.resolveAnonymousRole(args) {
		return
	}
	cmd, err := command.Lookup(args)
	if err == nil && c.role < c.router.commands[cmd.ID].requiredRole {
		err = session.NewRoleError(c.identity.User.Load(), cmd.FullName)
	}
	if err == nil && c.isInSubscriberMode() {
		err = session.CheckSubscriberCommand(cmd)
	}
	if err == nil && !c.router.commands[cmd.ID].isOnlyRouted {
		err = c.reserveForDispatch(estimateHandlerBytes(cmd, args))
	}
	if err != nil {
		c.rejectInvalidCommand(args, err)
		return
	}
	c.identity.ObserveCommand(cmd, c.work.now)
	c.isTaskWrite = cmd.Has(command.Write|command.Admin) || cmd.Group == "scripting"
	c.handshake.ObserveCommand(cmd.FullName, args)
	c.handshake.HasPipelined = c.handshake.HasPipelined || !c.input.IsEmpty() && cmd.FullName != "auth"
	switch entry := &c.router.commands[cmd.ID]; {
	case c.transaction != nil && !entry.isNeverQueued:
		err = c.queueInTransaction(cmd, args)
	case c.work.queue.Len() > 0 && (entry.isExclusive || canBlock(cmd, args)):
		c.deferCommand(args)
		return
	default:
		err = entry.handler(c, cmd, args)
	}
	if err != nil {
		c.rejectCommand(err)
	}
	if c.tracking != nil && c.transaction == nil {
		c.tracking.overrideCount = max(c.tracking.overrideCount-1, 0)
	}
	c.advanceStop()
}

// deferCommand has processInput dispatch args again, once nothing is in progress.
func (c *connection) deferCommand(args [][]byte) {
	c.work.deferredArgs = cloneArguments(args)
	c.work.inputMemory.Grow(measureArguments(args))
}

// rejectInvalidCommand answers a command that is unknown, malformed or not permitted.
func (c *connection) rejectInvalidCommand(args [][]byte, err error) {
	if c.role == auth.RoleNone {
		err = session.ErrNoAuth
	}
	if c.transaction != nil && command.IsKeyword(args[0], "exec") {
		c.discardTransaction()
		err = transaction.NewRejectedExecError(err)
	}
	c.observeRejection(args)
	c.rejectCommand(err)
}

// rejectCommand answers a command that is neither executed nor queued in a transaction.
func (c *connection) rejectCommand(err error) {
	c.suspendedBlock = nil
	if t := c.transaction; t != nil {
		t.IsFailed, t.hasRefusal = true, t.hasRefusal || outcome.Classify(err).Kind != outcome.Failed
	}
	e := entryPool.Get().(*entry)
	e.Request.watches = c.watches.addReference()
	c.work.chargeInput(&e.Request)
	c.work.queue.PushAnswered(e)
	c.setError(e, outcome.Classify(err))
	if outcome.IsNotExecuted(err) {
		c.work.unsentRefusal = e
	}
}

// routeCommand passes a command to its slot.
func routeCommand(c *connection, cmd *command.Command, args [][]byte) error {
	c.watches.observeCommand(cmd)
	if canBlock(cmd, args) {
		return c.startBlockingCommand(cmd.DropCrossSlotIdentity(args))
	}
	id, hasKeys, err := cmd.FindSlot(args)
	if err != nil {
		return err
	}
	if !hasKeys {
		id = c.getKeylessSlot(cmd.Has(command.PubSub))
	}
	return c.routeToSlot(id, hasKeys, cmd, args)
}

func (c *connection) routeToSlot(id slot.ID, hasKeys bool, cmd *command.Command, args [][]byte) error {
	if !c.hasMemoryFor(measureArguments(args)) {
		c.barriers.Raise(id, outcome.Memory, c.work.now)
		return membudget.ErrExhausted
	}
	e := entryPool.Get().(*entry)
	e.Slot = id
	r := &e.Request
	r.mode, r.commandCount, r.isWrite, r.allowsFollower = wire.ModePipeline, 1, isWrite(cmd), cmd.Has(command.ReadOnly)
	r.isDeterministic = c.router.commands[cmd.ID].isDeterministic
	r.usesChannels, r.mayUseOutbox = !hasKeys && cmd.Has(command.PubSub), cmd.Has(command.MayRunScript)
	var keys accessedKeys
	c.collectKeys(&keys, cmd, args)
	c.prepareTracking(r, id, keys)
	r.script = c.router.scripts.findScriptUse(cmd, args)
	r.payload = wire.AppendCommand(r.payload, args...)
	c.queueRequest(e)
	return nil
}

func isWrite(cmd *command.Command) bool { return cmd.Has(command.Write | command.PubSub) }

// getKeylessSlot spreads the scripts and transactions without keys over the shards, and keeps those of a connection in order.
func (c *connection) getKeylessSlot(usesChannels bool) slot.ID {
	if usesChannels {
		return wire.ClusterChannelSlot
	}
	return slot.ID(c.identity.ID * keylessSlotStride % slot.Count)
}

func (c *connection) hasMemoryFor(byteCount int) bool {
	memory := &c.router.memory
	return byteCount <= maxUnrefusedBytes || memory.GetUsedBytes()+int64(byteCount) <= memory.LimitBytes
}

// queueRequest appends a request for its slot, or refuses it if it would pass a refused one.
func (c *connection) queueRequest(e *entry) {
	w, r := c.work, &e.Request
	r.arrival, r.deadline, r.watches = w.now, w.now.Add(c.selectTimeout(e.Slot)), c.watches.addReference()
	r.answeredCountAtArrival = w.answeredCount
	w.chargeInput(r)
	err := c.checkBarrier(e.Slot, r.isWrite)
	if err.Kind != 0 {
		w.queue.PushAnswered(e)
		c.setError(e, err)
	} else if w.queue.Push(e) {
		c.setError(e, errEarlierRefusal)
	}
}

// checkBarrier returns the refusal of a command that the client sent before it could have read an earlier one, or the zero value.
func (c *connection) checkBarrier(id slot.ID, isWrite bool) outcome.Error {
	for _, key := range [...]slot.ID{id, everySlot} {
		if err, isRefused := c.barriers.Check(key, isWrite, c.work.now); isRefused {
			c.barriers.Raise(key, err.Cause, c.work.now)
			return err
		}
	}
	return outcome.Error{}
}
