package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// controllerPollInterval suits operations that take seconds to hours.
const controllerPollInterval = 250 * time.Millisecond

// WaitForPlan polls until the plan is paused or has ended, and returns it. observe, if not nil,
// receives each status that was read.
func (c *Client) WaitForPlan(ctx context.Context, id uint64, observe func(api.Plan)) (api.Plan, error) {
	read := func() (api.Plan, error) { return CallController(ctx, c, api.GetPlan, api.PlanSelector{ID: id}) }
	return pollController(ctx, read, func(plan api.Plan) bool {
		if observe != nil {
			observe(plan)
		}
		return plan.State != api.PlanRunning
	})
}

// WaitForShard polls until the shard is serving and has finished any replacement, and returns it.
func (c *Client) WaitForShard(ctx context.Context, id api.ShardID) (api.ShardStatus, error) {
	read := func() (api.ShardStatus, error) {
		status, err := c.GetStatus(ctx)
		for _, shard := range status.Shards {
			if shard.ID == id {
				return shard, nil
			}
		}
		return api.ShardStatus{}, cmp.Or(err, fmt.Errorf("shard %d does not exist", id))
	}
	return pollController(ctx, read, func(shard api.ShardStatus) bool {
		return shard.IsServing && len(shard.Replicas) == api.ReplicaCount
	})
}

// pollController tolerates failed reads for maxStatusOutage, which covers a controller failover.
func pollController[T any](ctx context.Context, read func() (T, error), isDone func(T) bool) (last T, err error) {
	for lastReadAt := time.Now(); ; {
		if current, err := read(); err == nil {
			if last, lastReadAt = current, time.Now(); isDone(last) {
				return last, nil
			}
		} else if time.Since(lastReadAt) > maxStatusOutage {
			return last, err
		}
		if err := clock.Sleep(ctx, controllerPollInterval); err != nil {
			return last, err
		}
	}
}
