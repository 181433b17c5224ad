package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const measureTimeout = 5 * time.Second

func (r *restorer) listRestoredShards() []api.ShardStatus {
	return slices.DeleteFunc(slices.Clone(r.status.Load().Shards), func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(r.Slots) })
}

func (r *restorer) buildSpaceRequest(shard api.ShardStatus) api.RestoreSpaceRequest {
	return api.RestoreSpaceRequest{Shard: shard.ID, KeptSlots: shard.Slots.Subtract(r.Slots), RestoredBytes: r.sumSlotBytes(shard.Slots)}
}

func (r *restorer) sumSlotBytes(slotSets ...slot.Set) (byteCount int64) {
	for _, slots := range slotSets {
		for id := range slots.All() {
			byteCount += r.slotBytes[id]
		}
	}
	return byteCount
}

// checkDiskSpace refuses a backup that exceeds a disk even after the replaced data of all its replicas is deleted.
func (r *restorer) checkDiskSpace(ctx context.Context) error {
	shards := r.listRestoredShards()
	if err := r.measureDisks(ctx, shards); err != nil {
		return err
	}
	for _, shard := range shards {
		for _, replica := range shard.Replicas {
			disk, hasAnswered := r.disksByAddress[replica.ClientAddress]
			restoredSlots, growthBytes := r.sumDiskUsers(shards, replica)
			if missingBytes := growthBytes - disk.GrowthBytes - disk.SpareBytes; hasAnswered && missingBytes > 0 {
				return fmt.Errorf("the backup needs about %d MiB on the disk of node %s of shard %d, counting all replicas on that disk, which lacks %d MiB above its reserve",
					r.sumSlotBytes(restoredSlots...)>>20, replica.ClientAddress, shard.ID, missingBytes>>20+1)
			}
		}
	}
	return nil
}

// sumDiskUsers returns the slots of each replica that may share the file system of node, including node, and their total growth.
// A replica whose file system is unknown may share that of any node on its machine.
func (r *restorer) sumDiskUsers(shards []api.ShardStatus, node api.NodeStatus) (slotSets []slot.Set, growthBytes int64) {
	fileSystemID := r.disksByAddress[node.ClientAddress].FileSystemID
	for i := range shards {
		for _, replica := range shards[i].Replicas {
			disk := r.disksByAddress[replica.ClientAddress]
			isShared := disk.FileSystemID == fileSystemID
			if disk.FileSystemID == "" || fileSystemID == "" {
				isShared = replica.GetMachine() == node.GetMachine()
			}
			if isShared {
				slotSets, growthBytes = append(slotSets, shards[i].Slots), growthBytes+disk.GrowthBytes
			}
		}
	}
	return slotSets, growthBytes
}

// measureDisks sets disksByAddress. It requires a majority of each shard, which suffices to complete the restore.
func (r *restorer) measureDisks(ctx context.Context, shards []api.ShardStatus) error {
	var group errgroup.Group
	var mutex sync.Mutex
	r.disksByAddress = map[string]api.RestoreDisk{}
	for _, shard := range shards {
		request := r.buildSpaceRequest(shard)
		measureReplicas := func() error {
			var calls sync.WaitGroup
			answerCount := 0
			for _, replica := range shard.Replicas {
				calls.Go(func() {
					if disk, err := r.measureDisk(ctx, replica.ClientAddress, request); err == nil {
						mutex.Lock()
						defer mutex.Unlock()
						r.disksByAddress[replica.ClientAddress] = disk
						answerCount++
					}
				})
			}
			if calls.Wait(); answerCount <= len(shard.Replicas)/2 {
				return fmt.Errorf("only %d of the %d replicas of shard %d report their free disk space", answerCount, len(shard.Replicas), shard.ID)
			}
			return nil
		}
		group.Go(func() error { return clock.Retry(ctx, r.StallTimeout, retryInterval, measureReplicas) })
	}
	return group.Wait()
}

func (r *restorer) measureDisk(ctx context.Context, address string, request api.RestoreSpaceRequest) (api.RestoreDisk, error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	return admin.CallNode(ctx, r.client, address, api.MeasureRestoreDisk, request)
}

// reclaimDiskSpace returns once every replica that answers has room for its share of the backup, or
// has freed the space of its cleared slots.
func (r *restorer) reclaimDiskSpace(ctx context.Context) error {
	var group errgroup.Group
	shards := r.listRestoredShards()
	for _, shard := range shards {
		group.Go(func() error {
			// The marker of a snapshot follows the entries that cleared the slots.
			marker, address, err := callLeader(ctx, r, shard, api.OpenSnapshot, api.OpenSnapshotRequest{Shard: shard.ID})
			if err != nil {
				return ctx.Err()
			}
			r.client.CloseSnapshot(ctx, address, marker.SnapshotID)
			for _, replica := range shard.Replicas {
				_, hasFailed := r.failedReplicas.Load(replica.ClientAddress)
				if _, hasAnswered := r.disksByAddress[replica.ClientAddress]; hasFailed && !hasAnswered && r.disksByAddress != nil {
					continue // Its timeout would prolong the fence.
				}
				request := api.ReclaimSpaceRequest{RestoreSpaceRequest: r.buildSpaceRequest(shard), Index: marker.Index}
				restoredSlots, _ := r.sumDiskUsers(shards, replica)
				request.RestoredBytes = r.sumSlotBytes(restoredSlots...)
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
