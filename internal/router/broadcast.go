package router

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const maxOwnerCheckCount = 8

// ownerProbeArguments is a command that only the owner of a slot range answers, and that reads none of its keys.
var ownerProbeArguments = [][]byte{[]byte("script"), []byte("exists"), {}}

// ownedSlotsArguments ask a shard for the slots that it serves.
var ownedSlotsArguments = [][]byte{[]byte("echo"), {}}

func (c *connection) runOnAllShards(ctx context.Context, args [][]byte) (replies [][]byte, _ error) {
	err := c.router.refreshMap(ctx)
	if err != nil {
		return nil, err
	}
	return repeatAfterRemoval(func() ([][]byte, error) { return c.runOnShards(ctx, args, c.router.shards.ListShardIDs()) })
}

// repeatAfterRemoval calls run again if one of its shards has been removed. run must list the shards itself.
func repeatAfterRemoval[Result any](run func() (Result, error)) (result Result, err error) {
	for range maxOwnerCheckCount {
		if result, err = run(); !errors.Is(err, shardclient.ErrShardRemoved) {
			break
		}
	}
	return result, err
}

// broadcastCommand starts a task that runs args on every shard, and passes their replies to finish unless one is an error.
func (c *connection) broadcastCommand(args [][]byte, isChange bool, finish func(args, replies [][]byte) error) error {
	return c.startBoundedTask(args, func(ctx context.Context, args [][]byte) taskResult {
		err := c.router.refreshMap(ctx)
		if err != nil {
			return failTask(err)
		}
		replies, err := repeatAfterRemoval(func() ([][]byte, error) {
			if isChange {
				return c.changeAllShards(ctx, args)
			}
			return c.runOnShards(ctx, args, c.router.shards.ListShardIDs())
		})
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

// changeAllShards runs args on every shard, and again on each that serves a slot which it did not serve before its run. The map may
// have lacked that shard, or the slot may have brought the scripts of a source on which args ran too late or not yet.
func (c *connection) changeAllShards(ctx context.Context, args [][]byte) (replies [][]byte, _ error) {
	shards := c.router.shards.ListShardIDs()
	previous, replies, err := c.runOnOwners(ctx, args, shards)
	if err != nil {
		return nil, err
	}
	for range maxOwnerCheckCount {
		current, err := c.confirmOwners(ctx, shards)
		if err != nil {
			return nil, err
		}
		newOwners := slices.DeleteFunc(slices.Sorted(maps.Keys(current)), func(id api.ShardID) bool { return previous[id].ContainsAll(current[id]) })
		if len(newOwners) == 0 {
			return replies, nil
		}
		_, err = c.runOnShards(ctx, args, newOwners)
		if err != nil {
			return nil, err
		}
		previous = current
	}
	return nil, outcome.NewRefusal(outcome.NoOwner).WithDetailf("slots have moved during each of %d attempts", maxOwnerCheckCount)
}

// runOnOwners has each of shards report its slots, and then run args unless that is nil. No shard waits for another.
func (c *connection) runOnOwners(ctx context.Context, args [][]byte, shards []api.ShardID) (_ map[api.ShardID]slot.Set, replies [][]byte, _ error) {
	slots, replies := make([]slot.Set, len(shards)), make([][]byte, len(shards))
	var group errgroup.Group
	for index := range shards {
		group.Go(func() error {
			shard := shards[index : index+1]
			reply, err := c.runOnShards(ctx, ownedSlotsArguments, shard)
			if err != nil {
				return err
			}
			text, _, err := resp.ParseValue(reply[0])
			if err != nil || slots[index].UnmarshalText(text.Bytes) != nil {
				return errUnexpectedReply
			}
			if args != nil {
				reply, err = c.runOnShards(ctx, args, shard)
				replies[index] = reply[0]
			}
			return err
		})
	}
	err := group.Wait()
	owners := map[api.ShardID]slot.Set{}
	for index, shard := range shards {
		owners[shard] = slots[index]
	}
	return owners, replies, err
}

// confirmOwners returns the slots of each shard. A probe waits for the owners of those that none of shards reports.
func (c *connection) confirmOwners(ctx context.Context, shards []api.ShardID) (map[api.ShardID]slot.Set, error) {
	owners, _, err := c.runOnOwners(ctx, nil, shards)
	unreported := slot.NewFullSet()
	for _, slots := range owners {
		unreported = unreported.Subtract(slots)
	}
	if err != nil || unreported.IsEmpty() {
		return owners, err
	}
	probe, err := command.Lookup(ownerProbeArguments)
	if err != nil {
		return nil, err
	}
	ranges := unreported.ListRanges()
	span := slot.Range{First: ranges[0].First, Last: ranges[len(ranges)-1].Last}
	return owners, c.visitSlots(ctx, probe, ownerProbeArguments, []slot.Range{span}, func(covered slot.Range, _ []byte) (bool, error) {
		owner, _ := c.router.shards.GetOwner(covered.First)
		owners[owner] = owners[owner].Union(slot.NewRangeSet(covered.First, covered.Last))
		return false, nil
	})
}
