package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxSlotsPerStep keeps a request short on a node that reads each slot from its disk.
const maxSlotsPerStep = 2048

// restorer sends the requests of one restore to the current owners of their slots.
type restorer struct {
	Options
	client    *admin.Client
	manifest  *Manifest
	slotBytes *slotSizes
	restoreID uint64
	status    atomic.Pointer[api.ClusterStatus]
}

// runStep returns once step is committed on every slot.
func (r *restorer) runStep(ctx context.Context, step api.RestoreStep) (survey api.RestoreSurvey, err error) {
	meter := newProgressMeter(string(step), r.Options)
	err = r.sendToOwners(ctx, slot.NewFullSet(), func(shard api.ShardStatus, pending slot.Set) (api.RestoreResponse, error) {
		first, _ := pending.FindNext(0)
		response, _, err := admin.CallShardLeader(ctx, r.client, shard, api.RunRestoreStep, api.RestoreStepRequest{
			Shard: shard.ID, RestoreID: r.restoreID, Step: step, ReplacesKeys: r.ReplacesKeys,
			Slots: pending.Intersect(slot.NewRangeSet(first, min(first+maxSlotsPerStep, slot.Count)-1)),
		})
		survey.WithKeys = survey.WithKeys.Union(response.Survey.WithKeys.Intersect(response.Committed))
		survey.Fenced = survey.Fenced.Union(response.Survey.Fenced.Intersect(response.Committed))
		survey.Loaded = survey.Loaded.Union(response.Survey.Loaded.Intersect(response.Committed))
		meter.addProgress(float64(response.Committed.Len())/slot.Count, 0)
		return response, err
	})
	return survey, err
}

// sendBatches returns once all batches, which have distinct slots, are committed.
func (r *restorer) sendBatches(ctx context.Context, batches []api.RestoreBatch) error {
	var slots slot.Set
	for _, batch := range batches {
		slots.Add(batch.Slot)
	}
	return r.sendToOwners(ctx, slots, func(shard api.ShardStatus, pending slot.Set) (api.RestoreResponse, error) {
		request := api.RestoreRequest{Shard: shard.ID, RestoreID: r.restoreID}
		for _, batch := range batches {
			if pending.Contains(batch.Slot) {
				request.Batches = append(request.Batches, batch)
			}
		}
		response, _, err := admin.CallShardLeader(ctx, r.client, shard, api.RestoreSlots, request)
		return response, err
	})
}

// sendScripts stores scripts of the backup's shard source wherever that shard's slots are now.
func (r *restorer) sendScripts(ctx context.Context, source api.ShardID, puts storage.Effects) error {
	var slots slot.Set
	for _, part := range r.manifest.Parts {
		if part.Shard == source {
			slots = slots.Union(part.Slots)
		}
	}
	return r.sendToOwners(ctx, slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		request := api.RestoreScriptsRequest{Shard: shard.ID, Puts: puts, Checksum: xxh3.Hash(puts)}
		response, _, err := admin.CallShardLeader(ctx, r.client, shard, api.RestoreScripts, request)
		return response, err
	})
}

// sendToOwners calls send with each shard and its share of pending until all slots are committed, a shard
// refuses, or none has been committed for StallTimeout. It retries a full disk, which compaction may free.
func (r *restorer) sendToOwners(ctx context.Context, pending slot.Set, send func(api.ShardStatus, slot.Set) (api.RestoreResponse, error)) error {
	for deadline := time.Now().Add(r.StallTimeout); !pending.IsEmpty(); {
		var failure error
		previous := pending
		for _, shard := range r.status.Load().Shards {
			if !shard.Slots.Overlaps(pending) {
				continue
			}
			response, err := send(shard, shard.Slots.Intersect(pending))
			if response.Refusal != "" {
				return fmt.Errorf("shard %d refused the restore: %s", shard.ID, response.Refusal)
			} else if response.IsDiskFull {
				err = fmt.Errorf("the disk of shard %d is full: its free space has reached the reserve", shard.ID)
			}
			pending, failure = pending.Subtract(response.Committed), errors.Join(failure, err)
		}
		if pending != previous {
			deadline = time.Now().Add(r.StallTimeout)
			continue
		} else if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("no shard accepted writes to %d slots for %s", pending.Len(), r.StallTimeout), failure)
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return err
		}
		if status, err := r.client.GetStatus(ctx); err == nil {
			r.status.Store(&status)
		}
	}
	return nil
}
