package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() { registerCommands(map[string]commandEntry{"changes": newKeyspaceCommand(runChanges)}) }

// runChanges asks the leader of the first selected slot, which collects the changes of the other shards.
func runChanges(ctx context.Context, c *connection, _ *command.Command, args [][]byte) taskResult {
	parsed, err := command.ParseChangesRequest(args)
	if err != nil {
		return failTask(err)
	}
	request := c.newShardRequest(wire.ModeSlotRange, wire.AppendCommand(nil, args...))
	request.Slot, _ = parsed.Slots.FindNext(0)
	request.LastSlot, request.Deadline = request.Slot, c.computeTaskDeadline()
	result, err := c.router.fetchResult(ctx, request)
	if err != nil {
		return failTask(err)
	}
	return func() error {
		c.work.scratch.WriteRaw(result.Payload)
		return c.queueScratchReply()
	}
}
