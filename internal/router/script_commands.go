package router

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const maxOwnerCheckCount = 8

// ownerProbeArguments is a command that only the owner of a slot range answers, and that reads none of its keys.
var ownerProbeArguments = [][]byte{[]byte("script"), []byte("exists"), {}}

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
		err := c.router.shards.RefreshMap(ctx)
		if err != nil {
			return failTask(outcome.NewRefusal(outcome.NoOwner).WithDetailf("%v", err))
		}
		var owners []api.ShardID
		if isChange {
			owners = c.router.listOwners()
		}
		replies, err := c.runOnShards(ctx, args, c.router.shards.ListShardIDs())
		if isChange && err == nil {
			err = c.repeatOnNewOwners(ctx, args, owners)
		}
		if isChange && outcome.IsNotExecuted(err) {
			err = newInterruption(err)
		}
		if err != nil {
			return failTask(err)
		}
		return func() error { return finish(args, replies) }
	})
}

func (c *connection) runOnShards(ctx context.Context, args [][]byte, shards []api.ShardID) (replies [][]byte, _ error) {
	request := c.newShardRequest(wire.ModeShard, wire.AppendCommand(nil, args...))
	request.Deadline, replies = c.computeTaskDeadline(), make([][]byte, len(shards))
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
	return replies, group.Wait()
}

// listOwners returns the shard that the router takes for the owner of each slot.
func (r *Router) listOwners() []api.ShardID {
	owners := make([]api.ShardID, slot.Count)
	for id := range owners {
		owners[id], _ = r.shards.GetOwner(slot.ID(id))
	}
	return owners
}

// repeatOnNewOwners runs args again on each shard that serves a slot which owners gives to another. The map may have lacked that shard,
// or the slot may have brought the scripts of a source on which args had not run yet.
func (c *connection) repeatOnNewOwners(ctx context.Context, args [][]byte, owners []api.ShardID) error {
	probe, err := command.Lookup(ownerProbeArguments)
	if err != nil {
		return err
	}
	for range maxOwnerCheckCount {
		newOwners := map[api.ShardID]bool{}
		err = c.visitSlots(ctx, probe, ownerProbeArguments, allSlots, func(covered slot.Range, _ []byte) (bool, error) {
			owner, _ := c.router.shards.GetOwner(covered.First)
			for id := covered.First; id <= covered.Last; id++ {
				if owners[id] != owner {
					owners[id], newOwners[owner] = owner, true
				}
			}
			return false, nil
		})
		if err != nil || len(newOwners) == 0 {
			return err
		}
		_, err = c.runOnShards(ctx, args, slices.Sorted(maps.Keys(newOwners)))
		if err != nil {
			return err
		}
	}
	return outcome.NewRefusal(outcome.NoOwner).WithDetailf("slots have moved during each of %d attempts", maxOwnerCheckCount)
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
