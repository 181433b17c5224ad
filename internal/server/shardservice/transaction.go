package shardservice

import (
	"bytes"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// findExecCommand returns the row under which a transaction is counted. The host registers it.
var findExecCommand = sync.OnceValue(func() *command.Command { return command.FindByFullName([]byte("exec")) })

func (x *execution) runWatch() error {
	cmd, _, err := x.prepareCommand(x.call.request.Payload)
	if err != nil {
		return err
	}
	if cmd.FullName != "watch" {
		return newModeError(cmd)
	}
	keys := x.args[1:]
	x.operation.Run = func(context *command.Context) error {
		for _, key := range keys {
			context.Expire(key)
		}
		context.Reply.WriteOK()
		return nil
	}
	// The token follows the deletion of the keys that had expired before WATCH, which is no conflict.
	x.operation.OnExecuted = func(context *command.Context) { x.reply.Detail = shard.IssueWatchToken(context, keys).AppendBytes(nil) }
	x.executeOperation(cmd, x.args, false)
	return nil
}

func (x *execution) runTransaction() error {
	op, commands, err := x.prepareTransaction()
	if err != nil {
		return err
	}
	// Two hash tags share a slot only by chance, which must not change what a trade between them does.
	failsOnErrorReply := op.Flags&command.MayRunScript != 0 && x.hasOtherTag(op.Key, commands)
	op.Run = func(context *command.Context) error {
		transaction := x.newTransaction(context, commands)
		transaction.FailsOnErrorReply = failsOnErrorReply
		return context.RunTransaction(transaction)
	}
	x.operation = op
	isReadOnly := !slices.ContainsFunc(commands, func(cmd *command.Command) bool { return !cmd.Has(command.ReadOnly) })
	x.executeOperation(findExecCommand(), [][]byte{[]byte("EXEC")}, isReadOnly)
	return nil
}

// newTransaction checks the watches for one run of the commands that prepareTransaction has returned.
func (x *execution) newTransaction(context *command.Context, commands []*command.Command) *command.Transaction {
	request := &x.call.request
	transaction := &command.Transaction{CommandCount: len(commands), HasConflict: hasConflict(context, request.Watches)}
	transaction.Commands = func(yield func(*command.Command, [][]byte) bool) {
		payload := request.Payload
		for _, cmd := range commands {
			payload, _ = x.parseArguments(payload) // prepareTransaction has checked the payload.
			if !yield(cmd, x.args) {
				return
			}
		}
	}
	transaction.Run = func(cmd *command.Command, args [][]byte) error {
		if isUnwatch(cmd) {
			context.Reply.WriteOK()
			return nil
		}
		return context.Run(cmd, args)
	}
	if len(request.Watches) > 0 {
		transaction.IsWatched = x.isWatched
	}
	return transaction
}

// hasOtherTag reports whether one of the request's commands or watches has a key with another hash tag than key.
func (x *execution) hasOtherTag(key []byte, commands []*command.Command) bool {
	isOtherTag := func(other []byte) bool { return !bytes.Equal(slot.FindHashTag(other), slot.FindHashTag(key)) }
	payload := x.call.request.Payload
	for _, cmd := range commands {
		payload, _ = x.parseArguments(payload) // prepareTransaction has checked the payload.
		x.keys = cmd.AppendKeys(x.keys[:0], x.args)
		if slices.ContainsFunc(x.keys, isOtherTag) {
			return true
		}
	}
	return slices.ContainsFunc(x.call.request.Watches, func(watch wire.Watch) bool { return isOtherTag(watch.Key) })
}

func isUnwatch(cmd *command.Command) bool { return cmd.FullName == "unwatch" }

// prepareTransaction checks the commands and watches of the request, and returns its operation without Run.
func (x *execution) prepareTransaction() (op Operation, commands []*command.Command, _ error) {
	request := &x.call.request
	op.Slot = request.Slot
	payload := request.Payload
	for range request.CommandCount {
		cmd, rest, err := x.prepareCommand(payload)
		if err == nil {
			err = cmd.CheckQueueable()
		}
		if err == nil && cmd.Handler == nil && !isUnwatch(cmd) {
			err = newModeError(cmd)
		}
		if err != nil {
			return op, nil, err
		}
		if len(op.Key) == 0 && x.operation.HasSlot {
			op.HasSlot, op.Key = x.operation.HasSlot, x.operation.Key
		}
		op.Flags, commands, payload = op.Flags.AddCommand(cmd), append(commands, cmd), rest
	}
	slices.SortFunc(request.Watches, func(a, b wire.Watch) int { return bytes.Compare(a.Key, b.Key) })
	for _, watch := range request.Watches {
		if slot.HashKey(watch.Key) != request.Slot {
			return op, nil, command.ErrCrossSlot
		}
		if !op.HasSlot {
			op.HasSlot, op.Key = true, watch.Key
		}
	}
	return op, commands, nil
}

// isWatched requires sorted watches.
func (x *execution) isWatched(key []byte) bool {
	_, isFound := slices.BinarySearchFunc(x.call.request.Watches, key, func(w wire.Watch, key []byte) int { return bytes.Compare(w.Key, key) })
	return isFound
}

// hasConflict locks the tags of the watched keys, and reports whether one may have changed or has expired.
func hasConflict(context *command.Context, watches []wire.Watch) bool {
	for _, watch := range watches {
		context.Expire(watch.Key)
	}
	return len(context.ModifiedKeys) > 0 || !areUnchanged(context, watches, nil)
}
