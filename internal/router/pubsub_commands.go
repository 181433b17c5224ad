package router

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const maxConcurrentCounts = 64

const errChannelMatchTimeout = command.Error("ERR matching the channels with the pattern exceeded the request timeout")

func init() {
	routed, listing := commandEntry{handler: routeCommand}, commandEntry{handler: handleChannels, isExclusive: true}
	registerCommands(map[string]commandEntry{
		"publish": routed, "pubsub|numsub": routed, "pubsub|numpat": routed, "pubsub|channels": listing, "pubsub|shardchannels": listing,
		"pubsub|shardnumsub": {handler: handleShardNumSub, isExclusive: true},
	})
}

func handleChannels(c *connection, cmd *command.Command, args [][]byte) error {
	if len(args) > 3 {
		return command.NewArityError(cmd.FullName)
	}
	patterns := append(cloneArguments(args[2:]), []byte("*"))
	if cmd.Name == "channels" {
		return c.startTask(patterns, func(ctx context.Context, patterns [][]byte) taskResult {
			request := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, "PUBSUB", "CHANNELS"))
			request.Slot, request.Deadline = wire.ClusterChannelSlot, c.computeTaskDeadline()
			result, err := c.router.fetchResult(ctx, request)
			if err != nil {
				return failTask(err)
			}
			return c.listMatches([][]byte{result.Payload}, patterns[0])
		})
	}
	return c.broadcastCommand(args[:2], false, func(_, replies [][]byte) error {
		return c.startTask(patterns, func(_ context.Context, patterns [][]byte) taskResult {
			return c.listMatches(replies, patterns[0])
		})
	})
}

func (c *connection) listMatches(replies [][]byte, pattern []byte) taskResult {
	channels, err := matchChannels(replies, pattern, c.computeTaskDeadline())
	if err != nil {
		return failTask(err)
	}
	return func() error { return c.queueReply(channels) }
}

// matchChannels merges the lists of the shards.
func matchChannels(replies [][]byte, pattern []byte, deadline time.Time) (channels []string, _ error) {
	hasTime := func(int) bool { return time.Now().Before(deadline) }
	for _, reply := range replies {
		value, _, err := resp.ParseValue(reply)
		if err != nil {
			return nil, errUnexpectedReply
		}
		for _, channel := range value.Elements {
			if command.MatchGlobWhile(pattern, channel.Bytes, hasTime) {
				channels = append(channels, string(channel.Bytes))
			}
			if !hasTime(0) {
				return nil, errChannelMatchTimeout
			}
		}
	}
	slices.Sort(channels)
	return slices.Compact(channels), nil
}

// handleShardNumSub asks the slot of each channel.
func handleShardNumSub(c *connection, _ *command.Command, args [][]byte) error {
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		pairs, deadline := make([]any, 2*len(args[2:])), c.computeTaskDeadline()
		var group errgroup.Group
		group.SetLimit(maxConcurrentCounts)
		for index, channel := range args[2:] {
			group.Go(func() error {
				request := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, args[0], args[1], channel))
				request.Slot, request.Deadline = slot.HashKey(channel), deadline
				result, err := c.router.fetchResult(ctx, request)
				if err != nil {
					return err
				}
				value, _, err := resp.ParseValue(result.Payload)
				if err != nil || len(value.Elements) != 2 {
					return errUnexpectedReply
				}
				pairs[2*index], pairs[2*index+1] = channel, value.Elements[1].Integer
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return failTask(err)
		}
		return func() error { return c.queueReply(pairs) }
	})
}
