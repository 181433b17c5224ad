package shardservice

import (
	"bytes"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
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

// runWatchedTransaction serves wire.ModeTransaction. The watches in its payload join those of the request, and are charged to memory.
func (x *execution) runWatchedTransaction(memory *membudget.Reservation) error {
	request := &x.call.request
	payload, watchCount := request.Payload, 0
	for hasWatch := len(request.Watches) > 0; hasWatch; {
		if _, payload, hasWatch = wire.CutWatch(payload); hasWatch {
			watchCount++
		}
	}
	watches := request.Watches
	if watchCount > 0 {
		if !memory.TryGrow((len(watches) + watchCount) * decodedWatchBytes) {
			x.setError(outcome.NewRefusal(outcome.Memory))
			return nil
		}
		watches = slices.Concat(watches, make([]wire.Watch, watchCount))
		for index, rest := len(request.Watches), request.Payload; index < len(watches); index++ {
			watches[index], rest, _ = wire.CutWatch(rest)
		}
	}
	return x.runTransaction(payload, request.CommandCount, watches)
}

// runTransaction adds no result if it must be the first of a further request. watches are those of the request, or nil.
func (x *execution) runTransaction(payload []byte, commandCount int, watches []wire.Watch) error {
	op, commands, err := x.prepareTransaction(payload, commandCount, watches)
	if err != nil {
		return err
	}
	isReadOnly := !slices.ContainsFunc(commands, func(cmd *command.Command) bool { return !cmd.Has(command.ReadOnly) })
	if !isReadOnly && x.hasTooManyUnstoredBytes() {
		return nil
	}
	transaction := command.Transaction{CommandCount: len(commands), Commands: func(yield func(*command.Command, [][]byte) bool) {
		rest := payload
		for _, cmd := range commands {
			rest, _ = x.parseArguments(rest) // prepareTransaction has checked the payload.
			if !yield(cmd, x.args) {
				return
			}
		}
	}}
	if len(watches) > 0 {
		slices.SortFunc(watches, func(a, b wire.Watch) int { return bytes.Compare(a.Key, b.Key) })
		transaction.IsWatched = func(key []byte) bool { return isWatched(watches, key) }
	}
	op.Run = func(context *command.Context) error {
		transaction.HasConflict = hasConflict(context, watches)
		transaction.Run = func(cmd *command.Command, args [][]byte) error {
			if isUnwatch(cmd) {
				context.Reply.WriteOK()
				return nil
			}
			return context.Run(cmd, args)
		}
		return context.RunTransaction(&transaction)
	}
	x.operation = op
	x.executeOperation(findExecCommand(), [][]byte{[]byte("EXEC")}, isReadOnly)
	return nil
}

func isUnwatch(cmd *command.Command) bool { return cmd.FullName == "unwatch" }

// prepareTransaction checks the commands and watches of a transaction, and returns its operation without Run.
func (x *execution) prepareTransaction(payload []byte, commandCount int, watches []wire.Watch) (op Operation, commands []*command.Command, _ error) {
	request := &x.call.request
	op.Slot = request.Slot
	for range commandCount {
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
		if op.HasSlot && x.operation.HasSlot && x.operation.Slot != op.Slot {
			return op, nil, command.ErrCrossSlot
		} else if len(op.Key) == 0 && x.operation.HasSlot {
			op.Slot, op.HasSlot, op.Key = x.operation.Slot, true, x.operation.Key
		}
		op.Flags, commands, payload = op.Flags.AddCommand(cmd), append(commands, cmd), rest
	}
	for _, watch := range watches {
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
func isWatched(watches []wire.Watch, key []byte) bool {
	_, isFound := slices.BinarySearchFunc(watches, key, func(w wire.Watch, key []byte) int { return bytes.Compare(w.Key, key) })
	return isFound
}

// hasConflict locks the tags of the watched keys, and reports whether one may have changed or has expired.
func hasConflict(context *command.Context, watches []wire.Watch) bool {
	for _, watch := range watches {
		context.Expire(watch.Key)
	}
	return len(context.ModifiedKeys) > 0 || !areUnchanged(context, watches, nil)
}
