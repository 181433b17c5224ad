package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	query, change := commandEntry{handler: newAnyShardHandler(false), isExclusive: true}, commandEntry{handler: newAnyShardHandler(true), isExclusive: true}
	registerCommands(map[string]commandEntry{
		"function|list": query, "function|dump": query, "function|stats": query,
		"function|load": change, "function|delete": change, "function|flush": change, "function|restore": change,
	})
}

// newAnyShardHandler passes a command to one shard, which answers for the cluster.
func newAnyShardHandler(isChange bool) handler {
	return func(c *connection, _ *command.Command, args [][]byte) error {
		return c.askAnyShard(args, isChange, func(reply []byte) error {
			c.work.scratch.WriteRaw(reply)
			return c.queueScratchReply()
		})
	}
}

// askAnyShard starts a task that runs args on one shard, and passes its reply to finish unless that is an error.
func (c *connection) askAnyShard(args [][]byte, isChange bool, finish func(reply []byte) error) error {
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		request := c.newShardRequest(wire.ModeShard, wire.AppendCommand(nil, args...))
		request.Deadline = c.computeTaskDeadline()
		shard, hasOwner := c.router.shards.GetOwner(c.getKeylessSlot(false))
		if !hasOwner {
			if err := c.router.shards.RefreshMap(ctx); err != nil {
				return failTask(outcome.NewRefusal(outcome.NoOwner).WithDetailf("%v", err))
			}
			shard, _ = c.router.shards.GetOwner(c.getKeylessSlot(false))
		}
		request.Shard = shard
		result, err := c.router.fetchResult(ctx, request)
		if isChange && outcome.IsNotExecuted(err) {
			err = newInterruption(err) // The request has no sequence number, so an earlier attempt may have had an effect.
		}
		if err != nil {
			return failTask(err)
		}
		return func() error { return finish(result.Payload) }
	})
}
