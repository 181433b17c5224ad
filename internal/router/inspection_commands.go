package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	wait, inspection := commandEntry{handler: routeCommand, isExclusive: true}, newKeyspaceCommand(runSlotInspection)
	registerCommands(map[string]commandEntry{
		"wait": wait, "waitaof": wait, "cluster|countkeysinslot": inspection, "cluster|getkeysinslot": inspection,
		"script|show": {handler: handleScriptShow, isExclusive: true},
	})
}

func runSlotInspection(ctx context.Context, c *connection, _ *command.Command, args [][]byte) taskResult {
	id, err := admin.ParseSlot(args[2])
	if err != nil {
		return failTask(err)
	}
	request := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, args...))
	request.Slot, request.Deadline = id, c.computeTaskDeadline()
	result, err := c.router.fetchResult(ctx, request)
	if err != nil {
		return failTask(err)
	}
	return func() error {
		c.work.scratch.WriteRaw(result.Payload)
		return c.queueScratchReply()
	}
}

// handleScriptShow finds the scripts that handleScriptExists reports.
func handleScriptShow(c *connection, _ *command.Command, args [][]byte) error {
	if cached, isValid := c.router.scripts.findScript(args[2]); isValid {
		if err := c.reserveForDispatch(len(cached.body)); err != nil {
			return err
		}
		return c.queueReply(cached.body)
	}
	return c.broadcastCommand(args, false, func(_, replies [][]byte) error {
		c.work.scratch.WriteRaw(replies[0])
		return c.queueScratchReply()
	})
}
