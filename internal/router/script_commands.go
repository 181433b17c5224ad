package router

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	registerCommands(map[string]commandEntry{
		"script|load":   {handler: handleScriptLoad, isExclusive: true},
		"script|exists": {handler: handleScriptExists, isExclusive: true},
		"script|flush":  {handler: handleScriptFlush, isExclusive: true},
	})
}

// broadcastCommand starts a task that runs args on every shard, and passes their replies to finish unless one is an error.
func (c *connection) broadcastCommand(args [][]byte, isChange bool, finish func(args, replies [][]byte) error) error {
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		request := c.newShardRequest(wire.ModeShard, wire.AppendCommand(nil, args...))
		request.Deadline = c.computeTaskDeadline()
		err := c.router.shards.RefreshMap(ctx)
		if err != nil {
			return failTask(outcome.NewRefusal(outcome.NoOwner).WithDetailf("%v", err))
		}
		shards := c.router.shards.ListShardIDs()
		replies := make([][]byte, len(shards))
		var group errgroup.Group
		for index, shard := range shards {
			shardRequest := request
			shardRequest.Shard = shard
			group.Go(func() error {
				result, err := c.router.fetchResult(ctx, shardRequest)
				replies[index] = result.Payload
				return err
			})
		}
		err = group.Wait()
		if isChange && outcome.IsNotExecuted(err) {
			err = newInterruption(err)
		}
		if err != nil {
			return failTask(err)
		}
		return func() error { return finish(args, replies) }
	})
}

func handleScriptLoad(c *connection, _ *command.Command, args [][]byte) error {
	return c.broadcastCommand(args, true, func(args, replies [][]byte) error {
		cached := c.router.scripts.addScript(args[2])
		for _, shard := range c.router.shards.ListShardIDs() {
			c.router.scripts.recordDelivery(cached, shard, c.work.now, cached != nil)
		}
		c.work.scratch.WriteRaw(replies[0])
		return c.queueScratchReply()
	})
}

// handleScriptExists reports a script that EVALSHA finds on any key: this router or every shard has it.
func handleScriptExists(c *connection, _ *command.Command, args [][]byte) error {
	flags := make([]any, len(args)-2)
	for index, sha := range args[2:] {
		flags[index] = 0
		if _, isValid := c.router.scripts.findScript(sha); isValid {
			flags[index] = 1
		}
	}
	if !slices.Contains(flags, 0) {
		return c.queueReply(flags)
	}
	return c.broadcastCommand(args, false, func(_, replies [][]byte) error {
		shardCounts := make([]int, len(flags))
		for _, reply := range replies {
			value, _, err := resp.ParseValue(reply)
			if err != nil || len(value.Elements) != len(flags) {
				return errUnexpectedReply
			}
			for index, element := range value.Elements {
				shardCounts[index] += int(element.Integer)
				if shardCounts[index] == len(replies) {
					flags[index] = 1
				}
			}
		}
		return c.queueReply(flags)
	})
}

func handleScriptFlush(c *connection, _ *command.Command, args [][]byte) error {
	return c.broadcastCommand(args, true, func(_, _ [][]byte) error {
		c.router.scripts.removeAll()
		return c.queueStatus("OK")
	})
}
