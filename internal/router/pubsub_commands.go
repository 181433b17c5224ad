package router

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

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
	return c.broadcastCommand(args[:2], false, func(_, replies [][]byte) error {
		return c.startTask(patterns, func(_ context.Context, patterns [][]byte) taskResult {
			channels, err := matchChannels(replies, patterns[0], c.computeTaskDeadline())
			if err != nil {
				return failTask(err)
			}
			return func() error { return c.queueReply(channels) }
		})
	})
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

func handleShardNumSub(c *connection, _ *command.Command, args [][]byte) error {
	return c.broadcastCommand(args, false, func(args, replies [][]byte) error {
		counts := make([]int64, len(args)-2)
		for _, reply := range replies {
			value, _, err := resp.ParseValue(reply)
			if err != nil || len(value.Elements) != 2*len(counts) {
				return errUnexpectedReply
			}
			for index := range counts {
				counts[index] += value.Elements[2*index+1].Integer
			}
		}
		var pairs []any
		for index, count := range counts {
			pairs = append(pairs, args[2+index], count)
		}
		return c.queueReply(pairs)
	})
}
