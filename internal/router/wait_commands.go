package router

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// The router polls the shards, because a wait on a node would occupy a turn that other commands without a key need.
const (
	minWaitInterval = time.Millisecond
	maxWaitInterval = 250 * time.Millisecond
)

// handleWait counts the followers that every shard with a slot has, because a pooled connection may have written to any.
func handleWait(c *connection, cmd *command.Command, args [][]byte) error {
	request, err := server.ParseWait(args)
	if err != nil {
		return err
	} else if request.RequiredCount <= 1 {
		return routeCommand(c, cmd, args) // A majority has every acknowledged write.
	}
	start := c.resumeBlock(nil)
	err = c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		followerCount, err := repeatAfterRemoval(func() (int64, error) { return c.waitForFollowers(ctx, request, start.timeoutStart) })
		if err != nil {
			return failTask(err)
		}
		isInterrupted := ctx.Err() != nil && followerCount < request.RequiredCount
		return func() error {
			if isInterrupted && !c.isDraining && !c.isAborted {
				c.suspendBlock(args, nil, start)
				return nil
			} else if isInterrupted {
				return outcome.NewRefusal(outcome.Timeout).WithDetailf("the connection closes while %d of %d followers have the writes", followerCount, request.RequiredCount)
			}
			request.WriteReply(&c.work.scratch, followerCount)
			return c.queueScratchReply()
		}
	})
	c.work.task.isBlocking, c.taskDeadline = true, time.Time{} // Each poll has a timeout of its own.
	return err
}

// waitForFollowers returns the lowest count of the shards, also at the timeout after start and at the end of ctx.
func (c *connection) waitForFollowers(ctx context.Context, request server.WaitRequest, start time.Time) (followerCount int64, _ error) {
	shards := slices.Compact(slices.Sorted(slices.Values(c.router.listOwners())))
	// Each shard's first reply sets its index, so that later writes do not prolong the wait.
	indexes, lowestReached := map[api.ShardID]int64{}, int64(math.MaxInt64)
	for interval := minWaitInterval; ; interval = min(4*interval, maxWaitInterval) {
		replies, err := c.runEachOnShard(context.WithoutCancel(ctx), shards, func(shard api.ShardID) []byte {
			return wire.AppendCommand(nil, []byte("wait"), []byte("0"), strconv.AppendInt(nil, indexes[shard], 10))
		})
		if err != nil {
			return 0, err
		}
		remaining := shards[:0]
		followerCount = lowestReached
		for position, shard := range shards {
			count, _, err := resp.ParseValue(replies[position])
			if err != nil {
				return 0, errUnexpectedReply
			}
			if len(count.Elements) == 2 { // A node of release 0.5.0 returns only the count of a majority.
				count, indexes[shard] = count.Elements[0], count.Elements[1].Integer
			}
			if followerCount = min(followerCount, count.Integer); count.Integer < request.RequiredCount {
				remaining = append(remaining, shard)
			} else {
				lowestReached = min(lowestReached, count.Integer)
			}
		}
		shards = remaining
		if request.Timeout > 0 {
			interval = min(interval, request.Timeout-time.Since(start))
		}
		if len(shards) == 0 || interval <= 0 || clock.Sleep(ctx, interval) != nil {
			return followerCount, nil
		}
	}
}
