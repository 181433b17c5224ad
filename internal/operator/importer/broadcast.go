package importer

import (
	"cmp"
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

// doOnEachShard runs a command without a key on every shard of the destination. It starts again if a migration or a failure may have made it miss one.
func (r *bulkRouter) doOnEachShard(ctx context.Context, args ...string) (replies []resp.Value, _ error) {
	var sentSlots []slot.ID
	var failure error
	for deadline := time.Now().Add(r.stallTimeout); ; {
		firstSlots, err := r.readFirstSlots(ctx)
		switch {
		case err != nil:
			return nil, err
		case firstSlots != nil && slices.Equal(firstSlots, sentSlots):
			return replies, nil
		case time.Now().After(deadline):
			return nil, cmp.Or(failure, errors.New("the destination's slot map is incomplete or keeps changing"))
		case firstSlots == nil || failure != nil:
			if err := clock.Sleep(ctx, retryInterval); err != nil {
				return nil, err
			}
		}
		replies, failure = r.sendToSlotOwners(ctx, firstSlots, args)
		if _, isRejected := errors.AsType[*rejectionError](failure); isRejected {
			return nil, failure
		} else if sentSlots = firstSlots; failure != nil {
			sentSlots = nil
		}
	}
}

// sendToSlotOwners sends args once for each of ids. Any node accepts a command without a key, so a retry could reach another
// shard. A read in the same pipeline proves that the node owns the slot.
func (r *bulkRouter) sendToSlotOwners(ctx context.Context, ids []slot.ID, args []string) ([]resp.Value, error) {
	var requests []request
	var indexes []int
	for _, id := range ids {
		requests = append(requests, newKeyRequest("EXISTS", []byte(slot.MakeKey(id, markerPrefix))))
	}
	if _, err := r.doAll(ctx, requests); err != nil { // It follows the redirects.
		return nil, err
	}
	for index, id := range ids {
		requests, indexes = append(requests, newRequest(id, args...)), append(indexes, index, len(ids)+index)
	}
	replies := make([]resp.Value, len(requests))
	if err := cmp.Or(r.sendRound(ctx, requests, indexes, replies), ctx.Err()); err != nil {
		return nil, err
	}
	for index, reply := range replies {
		if reply.Kind != resp.KindError {
			continue
		} else if !r.handleErrorReply(requests[index].slot, string(reply.Bytes)) {
			return nil, &rejectionError{index, string(reply.Bytes)}
		}
		return nil, errors.New(string(reply.Bytes))
	}
	return replies[len(ids):], nil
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
