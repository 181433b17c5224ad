package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	wait, inspection := commandEntry{handler: handleWait, isExclusive: true}, newKeyspaceCommand(runSlotInspection)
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
	return c.startBoundedTask(args, func(ctx context.Context, args [][]byte) taskResult {
		if cached := c.findCurrentScripts(ctx, args[2:])[0]; cached != nil {
			return func() error {
				if !c.hasMemoryFor(2 * len(cached.body)) {
					return membudget.ErrExhausted
				}
				return c.queueReply(cached.body)
			}
		}
		replies, err := c.runOnAllShards(ctx, args)
		if err != nil {
			return failTask(err)
		}
		return func() error {
			c.work.scratch.WriteRaw(replies[0])
			return c.queueScratchReply()
		}
	})
}
