package router

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const maxOwnerCheckCount = 8

// ownerProbeArguments is a command that only the owner of a slot range answers, and that reads none of its keys.
var ownerProbeArguments = [][]byte{[]byte("script"), []byte("exists"), {}}

func (c *connection) runOnAllShards(ctx context.Context, args [][]byte) (replies [][]byte, _ error) {
	err := c.router.refreshMap(ctx)
	if err != nil {
		return nil, err
	}
	return c.runOnShards(ctx, args, c.router.shards.ListShardIDs())
}

// broadcastCommand starts a task that runs args on every shard, and passes their replies to finish unless one is an error.
func (c *connection) broadcastCommand(args [][]byte, isChange bool, finish func(args, replies [][]byte) error) error {
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		err := c.router.refreshMap(ctx)
		if err != nil {
			return failTask(err)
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

func (r *Router) refreshMap(ctx context.Context) error {
	err := r.shards.RefreshMap(ctx)
	if err != nil {
		return outcome.NewRefusal(outcome.NoOwner).WithDetailf("%v", err)
	}
	return nil
}

func (c *connection) runOnShards(ctx context.Context, args [][]byte, shards []api.ShardID) (replies [][]byte, _ error) {
	payload := wire.AppendCommand(nil, args...)
	return c.runEachOnShard(ctx, shards, func(api.ShardID) []byte { return payload })
}

// runEachOnShard runs the command that getPayload returns for each shard.
func (c *connection) runEachOnShard(ctx context.Context, shards []api.ShardID, getPayload func(api.ShardID) []byte) (replies [][]byte, _ error) {
	request := c.newShardRequest(wire.ModeShard, nil)
	request.Deadline, replies = c.computeTaskDeadline(), make([][]byte, len(shards))
	var group errgroup.Group
	for index, shard := range shards {
		shardRequest := request
		shardRequest.Shard, shardRequest.Payload = shard, getPayload(shard)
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
