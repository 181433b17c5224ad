package router

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server"
)

// minWaitRoundInterval spaces the calls to a node of release 0.5.0, which answers at once.
const minWaitRoundInterval = 100 * time.Millisecond

// handleWait counts the followers that every shard with a slot has, because a pooled connection may have written to any.
func handleWait(c *connection, cmd *command.Command, args [][]byte) error {
	request, err := server.ParseWait(args)
	if err != nil {
		return err
	} else if request.RequiredCount <= 1 {
		return routeCommand(c, cmd, args) // A majority has every acknowledged write.
	}
	err = c.startTask(args, func(ctx context.Context, _ [][]byte) taskResult {
		followerCount, err := c.waitForFollowers(ctx, request)
		if err != nil {
			return failTask(err)
		}
		return func() error {
			request.WriteReply(&c.work.scratch, followerCount)
			return c.queueScratchReply()
		}
	})
	c.work.task.isBlocking = true
	return err
}

// waitForFollowers returns the lowest count of the shards. The end of ctx acts as the timeout.
func (c *connection) waitForFollowers(ctx context.Context, request server.WaitRequest) (followerCount int64, _ error) {
	start, shards := time.Now(), slices.Compact(slices.Sorted(slices.Values(c.router.listOwners())))
	for lowestReached := int64(math.MaxInt64); ; {
		roundStart, timeout := time.Now(), time.Until(c.computeTaskDeadline())/2
		if request.Timeout > 0 {
			timeout = min(timeout, request.Timeout-time.Since(start))
		}
		args := [][]byte{[]byte("wait"), strconv.AppendInt(nil, request.RequiredCount, 10), strconv.AppendInt(nil, max(timeout.Milliseconds(), 1), 10)}
		replies, err := c.runOnShards(context.WithoutCancel(ctx), args, shards)
		if err != nil {
			return 0, err
		}
		remaining := shards[:0]
		followerCount = lowestReached
		for index, reply := range replies {
			count, _, err := cutHeader(reply)
			if err != nil {
				return 0, err
			}
			if followerCount = min(followerCount, int64(count)); int64(count) < request.RequiredCount {
				remaining = append(remaining, shards[index])
			} else {
				lowestReached = min(lowestReached, int64(count))
			}
		}
		shards = remaining
		if len(shards) == 0 || clock.Sleep(ctx, min(minWaitRoundInterval, max(timeout, 0))-time.Since(roundStart)) != nil || ctx.Err() != nil ||
			request.Timeout > 0 && request.Timeout-time.Since(start) < time.Millisecond {
			return followerCount, nil
		}
	}
}
