package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ErrLostData is wrapped by the errors for a standby that may lack changes before its cut.
var ErrLostData = errors.New("the standby may have lost data in a forced recovery; " +
	"run 'slotkv standby create --replace', or without a primary 'slotkv standby promote --accept-data-loss'")

// probeGenerations asks each shard once, also one without slots, because it may have passed on damaged ones.
// It omits generation 0, and fails if the owner of a slot does not answer.
func (c *cluster) probeGenerations(ctx context.Context) (generations map[api.ShardID]uint64, failure error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	shards, generations := c.routing.Load().Shards, map[api.ShardID]uint64{}
	for i, result := range concurrent.Map(shards, maxConcurrentCalls, func(shard api.ShardStatus) stepResult {
		return c.sendStep(ctx, shard, api.StandbyRequest{Shard: shard.ID, Step: api.StandbyStepRead}, nil)
	}) {
		if result.err != nil && !shards[i].Slots.IsEmpty() {
			failure = result.err
		} else if result.Generation != 0 {
			generations[shards[i].ID] = result.Generation
		}
	}
	return generations, failure
}

// readGenerations repeats probeGenerations until it succeeds.
func (c *cluster) readGenerations(ctx context.Context) (map[api.ShardID]uint64, error) {
	for deadline := time.Now().Add(stallTimeout); ; {
		generations, err := c.probeGenerations(ctx)
		if err == nil || time.Now().After(deadline) {
			return generations, err
		} else if err := clock.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// checkGenerations fails with ErrLostData if one of generations follows the start of the standby.
func (c *cluster) checkGenerations(ctx context.Context, state api.StandbyState, generations map[api.ShardID]uint64) error {
	if state.HasLostData {
		return ErrLostData
	}
	for id, generation := range generations {
		if generation != state.Generations[id] {
			return c.recordLoss(ctx, state, id)
		}
	}
	return nil
}

// probeForLoss ignores the shards that do not answer.
func (c *cluster) probeForLoss(ctx context.Context, state api.StandbyState) error {
	generations, _ := c.probeGenerations(ctx)
	return c.checkGenerations(ctx, state, generations)
}

// requireNoLoss waits for the owners of all slots.
func (c *cluster) requireNoLoss(ctx context.Context, state api.StandbyState) error {
	generations, err := c.readGenerations(ctx)
	if err != nil {
		return err
	}
	return c.checkGenerations(ctx, state, generations)
}

// recordLoss returns the error for the recovered shard.
func (c *cluster) recordLoss(ctx context.Context, state api.StandbyState, recovered api.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_ = c.runStep(ctx, api.StandbyStepRecordLoss, state, cutSlots, nil) // The next check repeats it.
	return fmt.Errorf("shard %d: %w", recovered, ErrLostData)
}
