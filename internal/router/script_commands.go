package router

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// scriptCheckTimeoutDivisor gives the part of the request timeout after which SCRIPT EXISTS relies on the cache.
const scriptCheckTimeoutDivisor = 12

func init() {
	registerCommands(map[string]commandEntry{
		"script|load":   {handler: handleScriptLoad, isExclusive: true, isNeverQueued: true},
		"script|exists": {handler: handleScriptExists, isExclusive: true},
		"script|flush":  {handler: handleScriptFlush, isExclusive: true},
	})
}

func handleScriptLoad(c *connection, _ *command.Command, args [][]byte) error {
	return c.broadcastCommand(args, true, func(args, replies [][]byte) error {
		cached := c.router.scripts.addScript(args[2])
		for _, shard := range c.router.shards.ListShardIDs() {
			c.router.scripts.recordDelivery(cached, shard, c.work.now, cached != nil)
		}
		if c.transaction != nil {
			digest := script.ComputeDigest(args[2])
			return c.queueEcho(digest[:])
		}
		c.work.scratch.WriteRaw(replies[0])
		return c.queueScratchReply()
	})
}

// findCurrentScripts returns the cached script of each element of shas, or nil if it is unknown or has been flushed. One shard decides
// the latter. If none answers, the cache does, so that the outage of a shard fails only its own scripts.
func (c *connection) findCurrentScripts(ctx context.Context, shas [][]byte) []*cachedScript {
	scripts, origins := make([]*cachedScript, len(shas)), scriptOrigins{}
	for index, sha := range shas {
		if cached, isValid := c.router.scripts.findScript(sha); isValid {
			scripts[index], origins[cached] = cached, true
		}
	}
	copies, shards := c.router.scripts.listCopies(origins), c.router.shards.ListShardIDs()
	if len(copies) == 0 || len(shards) == 0 {
		return scripts
	}
	start := int(uint64(c.identity.ID) % uint64(len(shards)))
	shards = slices.Concat(shards[start:], shards[:start])
	args := [][]byte{[]byte("script"), []byte("exists")}
	for _, copied := range copies {
		args = append(args, copied.SHA)
	}
	request := c.newShardRequest(wire.ModeShard, wire.AppendCommand(nil, args...))
	request.Shard, request.ScriptCopies = shards[max(slices.IndexFunc(shards, c.router.shards.HasLeader), 0)], copies
	request.Deadline = time.Now().Add(time.Until(c.computeTaskDeadline()) / scriptCheckTimeoutDivisor)
	result, err := c.router.fetchResult(ctx, request)
	if err != nil {
		return scripts
	}
	flags, _, _ := resp.ParseValue(result.Payload) // A malformed reply has no elements.
	isFlushed := map[string]bool{}
	for index, flag := range flags.Elements[:min(len(flags.Elements), len(copies))] {
		isFlushed[string(copies[index].SHA)] = flag.Integer == 0
	}
	for index, cached := range scripts {
		if cached != nil && isFlushed[string(cached.digest[:])] {
			scripts[index] = nil
		}
	}
	return scripts
}

// handleScriptExists reports a script that EVALSHA finds on any key: this router or every shard has it.
func handleScriptExists(c *connection, _ *command.Command, args [][]byte) error {
	return c.startBoundedTask(args, func(ctx context.Context, args [][]byte) taskResult {
		scripts := c.findCurrentScripts(ctx, args[2:])
		var replies [][]byte
		if slices.Contains(scripts, nil) {
			var err error
			if replies, err = c.runOnAllShards(ctx, args); err != nil {
				return failTask(err)
			}
		}
		shardCounts, flags := make([]int, len(scripts)), make([]any, len(scripts))
		for _, reply := range replies {
			value, _, err := resp.ParseValue(reply)
			if err != nil || len(value.Elements) != len(scripts) {
				return failTask(errUnexpectedReply)
			}
			for index, element := range value.Elements {
				shardCounts[index] += int(element.Integer)
			}
		}
		for index, cached := range scripts {
			if flags[index] = 0; cached != nil || shardCounts[index] == len(replies) {
				flags[index] = 1
			}
		}
		return func() error { return c.queueReply(flags) }
	})
}

func handleScriptFlush(c *connection, _ *command.Command, args [][]byte) error {
	return c.broadcastCommand(args, true, func(_, _ [][]byte) error {
		c.router.scripts.removeAll()
		return c.queueStatus("OK")
	})
}
