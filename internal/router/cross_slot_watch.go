package router

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/router/crossslot"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// isCrossSlotWatch reports whether the command is a WATCH that runs as a task.
func isCrossSlotWatch(cmd *command.Command, args [][]byte) bool {
	if len(args) < 3 || cmd.FullName != "watch" {
		return false
	}
	_, _, err := cmd.FindSlot(args)
	return err != nil
}

// startCrossSlotWatch takes a WATCH whose keys are in several slots, and have been reserved.
func (c *connection) startCrossSlotWatch(args [][]byte) error {
	argsBySlot, watches := map[slot.ID][][]byte{}, c.watches
	var slots []slot.ID
	for _, key := range args[1:] {
		id := slot.HashKey(key)
		if argsBySlot[id] == nil {
			slots, argsBySlot[id] = append(slots, id), [][]byte{args[0]}
		}
		argsBySlot[id] = append(argsBySlot[id], key)
	}
	if len(slots) > twophase.MaxSlotCount {
		return c.failCrossSlotWatch(nil, crossslot.ErrTooManySlots)
	}
	requests := make([]shardclient.Request, len(slots))
	for index, id := range slots {
		if err := c.checkBarrier(id, false); err.Kind != 0 {
			return c.failCrossSlotWatch(slots, err)
		}
		requests[index] = c.newShardRequest(wire.ModeWatch, wire.AppendCommand(nil, argsBySlot[id]...))
		requests[index].Slot = id
	}
	return c.startTask(nil, func(ctx context.Context, _ [][]byte) taskResult {
		var calls errgroup.Group
		tokens, deadline := make([][]byte, len(slots)), c.computeTaskDeadline()
		for index := range requests {
			requests[index].Deadline = deadline
			calls.Go(func() error {
				result, err := c.router.fetchResult(ctx, requests[index])
				tokens[index] = result.Detail
				return err
			})
		}
		err := calls.Wait()
		return func() error {
			if err != nil {
				return c.failCrossSlotWatch(slots, err)
			}
			for index, token := range tokens {
				watches.recordToken(requests[index].Payload, token)
			}
			return c.queueStatus("OK")
		}
	})
}

// failCrossSlotWatch returns err. No later command on slots passes a refusal.
func (c *connection) failCrossSlotWatch(slots []slot.ID, err error) error {
	c.watches.isFailed = true
	if outcome.IsNotExecuted(err) {
		for _, id := range slots {
			c.barriers.Raise(id, outcome.EarlierRefusal, c.work.now)
		}
	}
	return err
}
