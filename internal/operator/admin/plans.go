package admin

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// controllerPollInterval suits operations that take seconds to hours.
const controllerPollInterval = 250 * time.Millisecond

// placementPollInterval is longer, because each report includes a forecast of all moves.
const placementPollInterval = time.Second

// ErrUnknownPlan ends WaitForPlan, for example after the controllers have lost their state.
var ErrUnknownPlan = errors.New("the controllers have no record of the plan")

// WaitForPlan polls until the plan is paused or has ended, and returns it. observe, if not nil,
// receives each status that was read.
func (c *Client) WaitForPlan(ctx context.Context, started api.Plan, observe func(api.Plan)) (api.Plan, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	read := func(ctx context.Context, c *Client) (api.Plan, error) {
		plan, err := CallController(ctx, c, api.GetPlan, api.PlanSelector{ID: started.ID})
		// Controllers that have lost their state assign the ID again.
		isOtherPlan := err == nil && !plan.CreatedAt.Equal(started.CreatedAt)
		if isOtherPlan || IsRefusal(err) && strings.Contains(err.Error(), api.UnknownPlanText) {
			cancel(ErrUnknownPlan)
			return api.Plan{}, ErrUnknownPlan
		}
		return plan, err
	}
	plan, err := pollController(ctx, c, controllerPollInterval, api.Plan{}, read, observe, func(plan api.Plan) bool {
		return plan.State != api.PlanRunning || plan.IsPrepared
	})
	if errors.Is(context.Cause(ctx), ErrUnknownPlan) {
		return plan, ErrUnknownPlan
	}
	return plan, err
}

// WaitForShard polls until the shard is serving and has finished any replacement, and returns it.
func (c *Client) WaitForShard(ctx context.Context, id api.ShardID) (api.ShardStatus, error) {
	return c.WatchShard(ctx, id, nil)
}

// WatchShard is WaitForShard, and passes each status to observe unless that is nil.
func (c *Client) WatchShard(ctx context.Context, id api.ShardID, observe func(api.ShardStatus)) (api.ShardStatus, error) {
	return c.pollShard(ctx, id, observe, func(shard api.ShardStatus) bool { return shard.IsServing && len(shard.Replicas) == api.ReplicaCount })
}

// WaitForShardLeader polls until the shard is serving, and returns it.
func (c *Client) WaitForShardLeader(ctx context.Context, id api.ShardID) (api.ShardStatus, error) {
	return c.pollShard(ctx, id, nil, func(shard api.ShardStatus) bool { return shard.IsServing })
}

func (c *Client) pollShard(ctx context.Context, id api.ShardID, observe func(api.ShardStatus), isDone func(api.ShardStatus) bool) (api.ShardStatus, error) {
	read := func(ctx context.Context, c *Client) (api.ShardStatus, error) { return c.GetShard(ctx, id) }
	return pollController(ctx, c, controllerPollInterval, api.ShardStatus{}, read, observe, isDone)
}

// WaitForStatus polls until isDone holds for the status, and returns it.
func (c *Client) WaitForStatus(ctx context.Context, isDone func(api.ClusterStatus) bool) (api.ClusterStatus, error) {
	read := func(ctx context.Context, c *Client) (api.ClusterStatus, error) { return c.GetStatus(ctx) }
	return pollController(ctx, c, controllerPollInterval, api.ClusterStatus{}, read, nil, isDone)
}

// WaitForPlacement polls until isDone holds for the placement report, and returns it.
func (c *Client) WaitForPlacement(ctx context.Context, isDone func(api.PlacementReport) bool) (api.PlacementReport, error) {
	read := func(ctx context.Context, c *Client) (api.PlacementReport, error) {
		return CallController(ctx, c, api.GetPlacement, api.Empty{})
	}
	return pollController(ctx, c, placementPollInterval, api.PlacementReport{}, read, nil, isDone)
}
