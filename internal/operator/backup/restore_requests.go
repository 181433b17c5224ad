package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// maxSlotsPerStep keeps a request short on a node that reads each slot from its disk.
	maxSlotsPerStep = 2048
	// maxJobsPerShard lets one job read while another commits.
	maxJobsPerShard = 3
)

var errAtReserve = errors.New("its free space has reached the reserve")

// restorer sends the requests of one restore to the current owners of their slots.
type restorer struct {
	*session
	restoreID uint64
	// inspectedIDs, unless nil, is api.RestoreInspection.SlotsByRestoreID from before the first write.
	inspectedIDs map[uint64]slot.Set
	// disksByAddress holds the answers to checkDiskSpace.
	disksByAddress map[string]api.RestoreDisk
	// failedReplicas has the addresses at which a check has failed.
	failedReplicas sync.Map
	// slotBytes holds the estimated stored size of each selected slot.
	slotBytes [slot.Count]int64
	status    atomic.Pointer[api.ClusterStatus]
	// shardTurns and tagTurns hold a semaphore for each shard ID.
	shardTurns, tagTurns sync.Map
	// clock orders the commits of each step after those of the earlier ones, on all shards.
	clock hlc.Clock
	// markerID distinguishes the marker of a restore of tags, and is otherwise 0.
	markerID uint32
	// inexactSlots are on shards whose timestamps are inexact, or too far behind to follow clock.
	inexactSlots slot.Set
	// isPresentUnarchived means that the archive will lack the time before this restore.
	isPresentUnarchived bool
	// reservation is the file of reserveTime, or empty.
	reservation string
	// The archive was readable at checkedUndoTime, which precedes undoTime.
	undoTime, checkedUndoTime time.Time
	// undoReader caches the records of the archive, which shortens the wait of fenced slots.
	undoReader *changelog.Reader
	// needsRepetition is set from the first change until the last.
	needsRepetition bool
}

// findFirstOwner returns the first shard that has some of slots, or the zero value.
func (r *restorer) findFirstOwner(slots slot.Set) api.ShardStatus {
	for _, shard := range r.status.Load().Shards {
		if shard.Slots.Overlaps(slots) {
			return shard
		}
	}
	return api.ShardStatus{}
}

func (r *restorer) acquireShard(id api.ShardID) (release func()) {
	turns, _ := r.shardTurns.LoadOrStore(id, make(semaphore, maxJobsPerShard))
	return turns.(semaphore).acquire()
}

// RunStep runs one step with the given ID on options.Slots, for a caller that has no backup.
func RunStep(ctx context.Context, client *admin.Client, step api.RestoreStep, id uint64, options Options) (api.RestoreInspection, error) {
	r := &restorer{session: &session{Options: options.applyDefaults(), client: client}, restoreID: id}
	status, err := r.awaitStatus(ctx)
	if err != nil {
		return api.RestoreInspection{}, err
	}
	r.status.Store(&status)
	return r.runStep(ctx, step)
}

// runStep returns once step is committed on every selected slot.
func (r *restorer) runStep(ctx context.Context, step api.RestoreStep) (inspection api.RestoreInspection, err error) {
	meter := newProgressMeter(string(step), r.Options)
	inspection.SlotsByRestoreID = map[uint64]slot.Set{}
	err = r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, pending slot.Set) (api.RestoreResponse, error) {
		first, _ := pending.FindNext(0)
		sentTimestamp := r.clock.GetLatest()
		response, err := r.sendStep(ctx, shard, api.RestoreStepRequest{
			Shard: shard.ID, RestoreID: r.restoreID, Step: step, ReplacesKeys: r.ReplacesKeys, Timestamp: sentTimestamp,
			Slots: pending.Intersect(slot.NewRangeSet(first, min(first+maxSlotsPerStep, slot.Count)-1)),
		})
		r.clock.ObserveTimestamp(response.Timestamp)
		if !response.Committed.IsEmpty() && (response.HasInexactTimestamps || response.Timestamp < sentTimestamp) {
			r.inexactSlots = r.inexactSlots.Union(response.Committed)
		}
		if r.IsDryRun && response.Inspection.KeyCount == 0 && response.Inspection.WithKeys.Overlaps(response.Committed) {
			response.Refusal = "its leader cannot count the keys for --dry-run; finish the upgrade first"
		}
		inspection.KeyCount += response.Inspection.KeyCount
		inspection.WithKeys = inspection.WithKeys.Union(response.Inspection.WithKeys.Intersect(response.Committed))
		inspection.Fenced = inspection.Fenced.Union(response.Inspection.Fenced.Intersect(response.Committed))
		inspection.Loaded = inspection.Loaded.Union(response.Inspection.Loaded.Intersect(response.Committed))
		inspection.Importing = inspection.Importing.Union(response.Inspection.Importing.Intersect(response.Committed))
		for id, slots := range response.Inspection.SlotsByRestoreID {
			if slots = slots.Intersect(response.Committed); !slots.IsEmpty() {
				inspection.SlotsByRestoreID[id] = slots.Union(inspection.SlotsByRestoreID[id])
			}
		}
		meter.addProgress(float64(response.Committed.Len())/float64(r.Slots.Len()), 0)
		return response, err
	})
	if err == nil {
		meter.finish()
	}
	return inspection, err
}

func (r *restorer) sendStep(ctx context.Context, shard api.ShardStatus, request api.RestoreStepRequest) (response api.RestoreResponse, err error) {
	if request.Step == api.RestoreStepInspect {
		response, _, err = r.inspectSlots(ctx, shard, request)
		return response, err
	} else if request.Step.NeedsLease() {
		if response, shard, err = r.acquireLease(ctx, shard, request); err != nil || response.Refusal != "" {
			return api.RestoreResponse{Refusal: response.Refusal}, err
		}
		request.LeaseID, request.Slots = response.LeaseID, response.Committed
	}
	response, _, err = callLeader(ctx, r, shard, api.RunRestoreStep, request)
	return response, err
}

// callLeader records the leader that answers in r.status, so that later requests do not wait for a silent one.
func callLeader[Request, Response any](
	ctx context.Context, r *restorer, shard api.ShardStatus, method transport.Method[Request, Response], request Request,
) (Response, string, error) {
	response, address, err := admin.CallShardLeader(ctx, r.client, shard, method, request)
	if err == nil && address != shard.Leader {
		status := *r.status.Load()
		status.Shards = slices.Clone(status.Shards)
		for i := range status.Shards {
			if status.Shards[i].ID == shard.ID {
				status.Shards[i].Leader = address
			}
		}
		r.status.Store(&status)
	}
	return response, address, err
}

// loadPart returns once the owners of slots have committed what part holds for them.
func (r *restorer) loadPart(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) error {
	// The turns cover all attempts, so that waiting for them never counts as a stall.
	defer r.acquireShard(r.findFirstOwner(slots).ID)()
	firstLocation, release, probeErr := r.awaitTurn(ctx, r.findFirstOwner(slots).Leader) // The attempts report a leader that does not answer.
	defer func() { release() }()
	hasTurn := firstLocation == nil && probeErr == nil
	// A node that passes the probe may still be unable to read some files, such as those of a base.
	failuresByAddress := map[string]string{}
	return r.sendToOwners(ctx, slots, func(shard api.ShardStatus, pending slot.Set) (response api.RestoreResponse, _ error) {
		_, address, err := callLeader(ctx, r, shard, api.GetSlotRoles, shard.ID)
		if err != nil {
			return response, err
		}
		location, err := r.probeNode(ctx, address)
		if err != nil {
			return response, err
		}
		if failure := failuresByAddress[address]; failure != "" && location != nil {
			if location = nil; !hasTurn {
				hasTurn, release = true, r.localTurns.acquire()
			}
			r.relayOnce.Do(func() { r.relayReason = fmt.Sprintf("node %s failed to load the backup itself: %s", address, failure) })
		}
		request := api.LoadBackupRequest{
			ReadBackupRequest: api.ReadBackupRequest{Part: part, Slots: pending},
			Shard:             shard.ID, RestoreID: r.restoreID, IsPaced: r.Slots != slot.NewFullSet(),
		}
		err = r.runJob(ctx, address, api.BackupJobRequest{Location: location, Load: &request}, func(status api.BackupJobStatus) {
			response.Committed, response.Refusal = response.Committed.Union(status.Restore.Committed), cmp.Or(response.Refusal, status.Restore.Refusal)
			response.IsDiskFull = status.Restore.IsDiskFull || response.IsDiskFull && status.RecordBytes == 0
			if status.Error != "" && !status.IsShardFailure {
				failuresByAddress[address] = status.Error
			}
			onProgress(int(status.RecordBytes))
		})
		return response, err
	})
}

// sendToOwners calls send with each shard and its share of pending until all slots are committed, a shard
// refuses, or none has been committed for StallTimeout. It retries a full disk, which compaction may free.
func (r *restorer) sendToOwners(ctx context.Context, pending slot.Set, send func(api.ShardStatus, slot.Set) (api.RestoreResponse, error)) error {
	var failure error
	for deadline := (time.Time{}); !pending.IsEmpty(); {
		previous := pending
		for _, shard := range r.status.Load().Shards {
			if !shard.Slots.Overlaps(pending) {
				continue
			}
			response, err := send(shard, shard.Slots.Intersect(pending))
			if errors.Is(err, errStalled) {
				deadline = time.Now() // The job has waited for the timeout already.
			}
			if response.Refusal != "" {
				return fmt.Errorf("shard %d refused the request: %s", shard.ID, response.Refusal)
			} else if admin.IsPermissionDenied(err) {
				return err
			} else if response.IsDiskFull {
				err = fmt.Errorf("the disk of shard %d is full: %w", shard.ID, errAtReserve)
			} else if errors.Is(failure, errAtReserve) {
				err = nil // A full leader hands over, so later failures follow from it.
			}
			pending, failure = pending.Subtract(response.Committed), cmp.Or(err, failure)
		}
		if pending != previous {
			deadline, failure = time.Time{}, nil
			continue
		} else if deadline.IsZero() {
			deadline = time.Now().Add(r.StallTimeout) // One attempt can take longer.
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
