package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const measureTimeout = 5 * time.Second

func (r *restorer) listRestoredShards() []api.ShardStatus {
	return slices.DeleteFunc(slices.Clone(r.status.Load().Shards), func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(r.Slots) })
}

func (r *restorer) buildSpaceRequest(shard api.ShardStatus) api.RestoreSpaceRequest {
	request := api.RestoreSpaceRequest{Shard: shard.ID, KeptSlots: shard.Slots.Subtract(r.Slots)}
	for id := range shard.Slots.All() {
		request.RestoredBytes += r.slotBytes[id]
	}
	return request
}

// checkDiskSpace refuses a backup that exceeds a replica's disk even after the shard's data is deleted.
func (r *restorer) checkDiskSpace(ctx context.Context) error {
	var group errgroup.Group
	for _, shard := range r.listRestoredShards() {
		group.Go(func() (refusal error) {
			err := clock.Retry(ctx, r.StallTimeout, retryInterval, func() error {
				var answerCount int
				// A majority with enough space completes the restore.
				if answerCount, refusal = r.measureReplicas(ctx, shard); refusal == nil && answerCount <= len(shard.Replicas)/2 {
					return fmt.Errorf("only %d of the %d replicas of shard %d report their free disk space", answerCount, len(shard.Replicas), shard.ID)
				}
				return nil
			})
			return cmp.Or(refusal, err)
		})
	}
	return group.Wait()
}

func (r *restorer) measureReplicas(ctx context.Context, shard api.ShardStatus) (answerCount int, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	var group errgroup.Group
	var answers atomic.Int32
	request := r.buildSpaceRequest(shard)
	for _, replica := range shard.Replicas {
		group.Go(func() error {
			spareBytes, err := admin.CallNode(ctx, r.client, replica.ClientAddress, api.MeasureRestoreSpace, request)
			if err == nil {
				answers.Add(1)
			}
			if err != nil || spareBytes >= 0 {
				return nil
			}
			return fmt.Errorf("the backup needs about %d MiB on shard %d, but the disk of node %s would have only %d MiB above its reserve",
				request.RestoredBytes>>20, shard.ID, replica.ClientAddress, max(request.RestoredBytes+spareBytes, 0)>>20)
		})
	}
	refusal = group.Wait()
	return int(answers.Load()), refusal
}

// reclaimDiskSpace returns once every replica that answers has room for its share of the backup, or
// has freed the space of its cleared slots.
func (r *restorer) reclaimDiskSpace(ctx context.Context) error {
	var group errgroup.Group
	for _, shard := range r.listRestoredShards() {
		group.Go(func() error {
			// The marker of a snapshot follows the entries that cleared the slots.
			marker, address, err := callLeader(ctx, r, shard, api.OpenSnapshot, api.OpenSnapshotRequest{Shard: shard.ID})
			if err != nil {
				return ctx.Err()
			}
			r.client.CloseSnapshot(ctx, address, marker.SnapshotID)
			request := api.ReclaimSpaceRequest{RestoreSpaceRequest: r.buildSpaceRequest(shard), Index: marker.Index}
			for _, replica := range shard.Replicas {
				group.Go(func() error {
					for isDone, err := false, error(nil); !isDone && err == nil; {
						isDone, err = callNode(ctx, r.client, replica.ClientAddress, api.ReclaimRestoreSpace, request)
					}
					return ctx.Err()
				})
			}
			return nil
		})
	}
	return group.Wait()
}
