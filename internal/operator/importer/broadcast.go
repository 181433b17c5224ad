package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// loadScript stores a script on every shard.
func (r *bulkRouter) loadScript(ctx context.Context, body []byte) error {
	if _, err := r.doOnEachShard(ctx, "SCRIPT", "LOAD", string(body)); err != nil {
		return fmt.Errorf("load script %.80q: %w", body, err)
	}
	return nil
}

// doOnEachShard runs a command without a key on every shard of the destination. It starts again if a migration may have made it miss one.
func (r *bulkRouter) doOnEachShard(ctx context.Context, args ...string) (replies []resp.Value, _ error) {
	var sentSlots []slot.ID
	for deadline := time.Now().Add(r.stallTimeout); ; {
		firstSlots, err := r.readFirstSlots(ctx)
		switch {
		case err != nil:
			return nil, err
		case firstSlots != nil && slices.Equal(firstSlots, sentSlots):
			return replies, nil
		case time.Now().After(deadline):
			return nil, errors.New("the destination's slot map is incomplete or keeps changing")
		case firstSlots == nil:
			if err := clock.Sleep(ctx, retryInterval); err != nil {
				return nil, err
			}
		}
		// Only a command with a key is redirected, so a read first finds the owner of each slot.
		var reads, requests []request
		for _, id := range firstSlots {
			reads, requests = append(reads, newKeyRequest("EXISTS", []byte(slot.MakeKey(id, markerPrefix)))), append(requests, newRequest(id, args...))
		}
		if _, err = r.doAll(ctx, reads); err != nil {
			return nil, err
		} else if replies, err = r.doAll(ctx, requests); err != nil {
			return nil, err
		}
		sentSlots = firstSlots
	}
}

// readFirstSlots returns the lowest slot of each shard, or nil if the map lacks a slot.
func (r *bulkRouter) readFirstSlots(ctx context.Context) (ids []slot.ID, _ error) {
	replies, err := r.doAll(ctx, []request{newRequest(0, "CLUSTER", "SLOTS")})
	if err != nil {
		return nil, err
	}
	shards, err := admin.ParseShards(replies[0], r.routes.Seeds[0])
	slotCount := 0
	for _, shard := range shards {
		ids, slotCount = append(ids, shard.Slots.ListRanges()[0].First), slotCount+shard.Slots.Len()
	}
	if slices.Sort(ids); slotCount != slot.Count {
		return nil, err
	}
	return ids, nil
}
