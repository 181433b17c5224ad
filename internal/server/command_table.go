package server

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shard"
)

// handler executes a ScopeConnection command. It writes its reply to the batch's
// output, or writes nothing and returns the error to send. Unless its command has
// the flag NoMulti it may run under the lock of a tag, where it must neither wait nor
// change the client.
type handler func(c *client, args [][]byte) error

// commandEntry is the server's part of a row of the command table.
type commandEntry struct {
	handler       handler
	requiredRole  auth.Role
	isNeverQueued bool
}

// Commands with properties that the table's flags do not express, by full name.
var (
	neverQueuedCommands = []string{"exec", "discard", "quit", "reset"}
	// meteredCommands change nothing, and have replies that grow with their arguments or with the node's state.
	meteredCommands = []string{
		"command", "command|info", "command|docs", "command|getkeys", "echo", "latency|histogram", "pubsub|shardchannels", "pubsub|shardnumsub",
		"client|list", "slowlog|get",
	}
)

// stateful is the flag set of a command that changes its connection or may wait.
const stateful = command.NoMulti

var handlers = map[*command.Command]handler{}

// newCommand returns a row for command.Register. handle is nil for a container of subcommands.
func newCommand(name string, arity int, flags command.Flags, handle handler, note string) *command.Command {
	row := &command.Command{Name: name, Arity: arity, Flags: flags | command.NoScript, Scope: command.ScopeConnection, Note: note}
	row.Complexity = "O(1)"
	handlers[row] = handle
	return row
}

// markLinear documents a command whose cost is linear in subject.
func markLinear(subject string, row *command.Command) *command.Command {
	row.Complexity = "O(N) in " + subject
	return row
}

// newContainer returns a command that holds subcommands, and adds HELP to them.
func newContainer(name string, subcommands ...*command.Command) *command.Command {
	container := newCommand(name, -2, 0, nil, "")
	container.Subcommands = append(subcommands, command.NewHelpCommand(name))
	return container
}

// findHandler adapts the connection commands that have a Handler of their own.
// They use only their arguments, the clock and the reply.
func findHandler(row *command.Command) handler {
	if handle := handlers[row]; handle != nil || row.Scope != command.ScopeConnection || row.Handler == nil {
		return handle
	}
	return func(c *client, args [][]byte) error {
		c.batch.context.Clock = c.server.config.Clock
		return c.batch.context.Run(row, args)
	}
}

// addMetering charges the reply to client memory, as runOperation does for a transaction.
func addMetering(row *command.Command, handle handler) handler {
	if !slices.Contains(meteredCommands, row.FullName) {
		return handle
	}
	return func(c *client, args [][]byte) error {
		if c.transaction.isOpen {
			return handle(c, args)
		}
		b := c.batch
		return b.retryAfterMemoryRefusal(func() shard.Result {
			start := b.output.GetMark()
			b.meter.Start()
			defer b.meter.Stop()
			err := cmp.Or(handle(c, args), b.meter.GetError())
			if err != nil {
				b.output.Truncate(start)
			}
			return shard.Result{Err: err}
		}).Err
	}
}

func buildCommandEntries() []commandEntry {
	entries := make([]commandEntry, command.GetIDLimit())
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			entries[row.ID] = commandEntry{
				handler:       addActionRecording(row, addMetering(row, findHandler(row))),
				requiredRole:  session.GetRequiredRole(row),
				isNeverQueued: slices.Contains(neverQueuedCommands, row.FullName),
			}
		}
	}
	return entries
}

type (
	field    = session.Field
	push     = session.Push
	verbatim = session.Verbatim
)

// reply writes value as session.WriteValue does, and returns the result of a handler.
func (c *client) reply(value any) error {
	session.WriteValue(&c.batch.output, value)
	return nil
}

// newQuery returns the handler of a command that has no arguments and cannot fail.
func newQuery(getValue func(*client) any) handler {
	return func(c *client, _ [][]byte) error { return c.reply(getValue(c)) }
}

func replyOK(c *client, _ [][]byte) error {
	c.batch.output.WriteOK()
	return nil
}
