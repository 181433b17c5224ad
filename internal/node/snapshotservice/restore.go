package snapshotservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// A tag restore needs memoryBytesPerTagByte for each byte that it writes, and memoryBytesPerRecord for each record that it writes or deletes.
	memoryBytesPerTagByte = 20
	memoryBytesPerRecord  = 512
	// maxDeletedTagKeys bounds the time for which a tag restore locks its tag.
	maxDeletedTagKeys = 250_000
)

var (
	errNoRestoreID     = errors.New("restore_id is 0")
	errOutdatedCommand = errors.New("the command is of an earlier release than the shard; use the slotkv binary of the nodes")
)

// executeOnSlots runs each request as a client's command is run, so migrations and failovers treat it alike.
func (s *Service) executeOnSlots(requests []shard.Request) (response api.RestoreResponse) {
	c := &command.Context{Reply: &resp.Writer{}}
	results := make([]shard.Result, len(requests))
	arrival := time.Now()
	for i := range requests {
		requests[i].Arrival = arrival
		results[i] = s.shard.Execute(c, &requests[i])
	}
	for i, result := range results {
		switch {
		case result.Status != shard.Executed || result.CommitFuture.Wait() != shard.Confirmed:
		case errors.Is(result.Err, errLeaseEnded):
		case result.Err != nil && !errors.Is(result.Err, errDryRun):
			response.Refusal = result.Err.Error()
		default:
			response.Committed.Add(requests[i].Slot)
		}
	}
	response.Timestamp, response.HasInexactTimestamps = s.shard.GetClock().AllocateTimestamp(), s.shard.HasInexactTimestamps()
	return response
}

func (s *Service) serveRestoreStep(_ context.Context, request api.RestoreStepRequest) (api.RestoreResponse, error) {
	if _, err := s.getLeader(request.Shard); err != nil {
		return api.RestoreResponse{}, err
	} else if request.RestoreID == 0 {
		return api.RestoreResponse{Refusal: errNoRestoreID.Error()}, nil
	}
	s.observeRestoreClock(request.Timestamp)
	if request.Step == api.RestoreStepInspect {
		return s.inspectSlots(request), nil
	}
	run := func(c *command.Context) error {
		if request.Step.NeedsLease() {
			if err := s.checkLease(c, request.LeaseID); err != nil {
				return err
			}
		}
		switch request.Step {
		case api.RestoreStepFence:
			return c.FenceForRestore(request.RestoreID, request.ReplacesKeys)
		case api.RestoreStepCancel:
			s.leases.revokeLease(c.Txn.GetSlot()) // The cancel may have overtaken the fence.
			c.CancelRestore(request.RestoreID)
		case api.RestoreStepConfirm:
			c.ConfirmRestore(request.RestoreID)
		case api.RestoreStepClear:
			if err := c.ClearForRestore(request.RestoreID); err != nil {
				return err
			}
			s.recordRestoreTimestamp(c)
		case api.RestoreStepRelease:
			return c.ReleaseRestore(request.RestoreID)
		case api.ImportStepFence:
			if err := c.FenceForImport(keyspace.ImportID(request.RestoreID), request.ReplacesKeys); err != nil {
				return err
			}
			s.recordRestoreTimestamp(c)
		case api.ImportStepRelease:
			s.leases.revokeLease(c.Txn.GetSlot()) // FLUSHALL may delete the record that stops a delayed fence.
			return c.ReleaseImport(keyspace.ImportID(request.RestoreID))
		case api.ImportStepAbandon:
			s.leases.revokeLease(c.Txn.GetSlot())
			return c.AbandonImport(keyspace.ImportID(request.RestoreID))
		default:
			return fmt.Errorf("unknown restore step %q", request.Step)
		}
		return nil
	}
	var requests []shard.Request
	for id := range request.Slots.All() {
		// No step adds data, and a full disk must not keep a restore from replacing its contents.
		requests = append(requests, shard.Request{Slot: id, IsWrite: true, FreesSpace: true, AccessesWholeSlot: true, Run: run})
	}
	response := s.executeOnSlots(requests)
	s.restoreStepCount.Add(1)
	return response, nil
}

func (s *Service) recordRestoreTimestamp(c *command.Context) {
	c.SetRestoreTimestamp(s.shard.GetClock().AllocateTimestamp())
}

// CountRestoreSteps returns the number of steps that this replica has run as the leader.
func (s *Service) CountRestoreSteps() uint64 { return s.restoreStepCount.Load() }

// makeLeaseKey runs inside a transaction.
func (s *Service) makeLeaseKey(c *command.Context, leaseID uint64) leaseKey {
	_, term := s.shard.GetReplica().GetLeader()
	return leaseKey{leaseID, term, c.Txn.GetValidityID()}
}

func (s *Service) checkLease(c *command.Context, leaseID uint64) error {
	if leaseID == 0 {
		return errOutdatedCommand
	}
	return s.leases.checkLease(c.Txn.GetSlot(), s.makeLeaseKey(c, leaseID), time.Now())
}

func (s *Service) inspectSlots(request api.RestoreStepRequest) api.RestoreResponse {
	var tagKey []byte
	if request.QuotedKey != "" {
		unquoted, err := strconv.Unquote(request.QuotedKey)
		if err = cmp.Or(err, s.checkTagSize(unquoted, request.TagBytes, request.TagRecordCount)); err != nil {
			return api.RestoreResponse{Refusal: err.Error()}
		}
		tagKey, request.Slots = []byte(unquoted), slot.NewSet(slot.HashKey([]byte(unquoted)))
	}
	var leaseID uint64
	if request.AcquiresLease {
		leaseID = rand.Uint64() | 1
	}
	inspection, restoreIDs := api.RestoreInspection{SlotsByRestoreID: map[uint64]slot.Set{}}, map[slot.ID]uint64{}
	keyCounts := map[slot.ID]int64{}
	run := func(c *command.Context) error {
		id := c.Txn.GetSlot()
		if tagKey != nil {
			restoreIDs[id], inspection.SlotRestoredAt = c.GetTagRestoreID(tagKey), c.GetRestoreTimestamp()
			if !request.AcquiresLease { // The write that follows a lease counts the keys itself.
				if _, err := c.ListTagKeys(tagKey, s.computeMaxDeletedKeys(request.TagBytes, request.TagRecordCount)); err != nil {
					inspection.TagRefusal = err.Error()
				}
			}
		} else {
			restoreIDs[id], keyCounts[id] = c.GetRestoreID(), c.CountKeys()
			inspectSlot(c, request.RestoreID, &inspection)
		}
		if request.AcquiresLease {
			s.leases.grantLease(id, s.makeLeaseKey(c, leaseID), time.Now())
		}
		return nil
	}
	var requests []shard.Request
	for id := range request.Slots.All() {
		// IsWrite makes a new lease wait for a running request of the previous one.
		requests = append(requests, shard.Request{Slot: id, Key: tagKey, IsWrite: request.AcquiresLease, FreesSpace: true, AccessesWholeSlot: tagKey == nil, Run: run})
	}
	response := s.executeOnSlots(requests)
	for id := range response.Committed.All() {
		inspection.KeyCount += keyCounts[id]
	}
	for id, restoreID := range restoreIDs {
		if restoreID != 0 {
			inspection.SlotsByRestoreID[restoreID] = slot.NewSet(id).Union(inspection.SlotsByRestoreID[restoreID])
		}
	}
	response.Inspection, response.LeaseID, response.ClusterVersion = inspection, leaseID, s.shard.GetReplica().GetClusterVersion()
	return response
}

func inspectSlot(c *command.Context, restoreID uint64, inspection *api.RestoreInspection) {
	id := c.Txn.GetSlot()
	if c.CountKeys() > 0 {
		inspection.WithKeys.Add(id)
	}
	if c.CheckFence(false) != nil {
		inspection.Fenced.Add(id)
	}
	if c.IsImporting() {
		inspection.Importing.Add(id)
	}
	if c.HasLoadedBackup(restoreID) {
		inspection.Loaded.Add(id)
	}
}

func estimateTagMemory(tagBytes, recordCount int) int64 {
	return memoryBytesPerTagByte*int64(tagBytes) + memoryBytesPerRecord*int64(recordCount)
}

// checkTagSize applies the memory limit of a client's transaction.
func (s *Service) checkTagSize(key string, tagBytes, recordCount int) error {
	if requiredBytes := estimateTagMemory(tagBytes, recordCount); requiredBytes > s.MemoryBudgetBytes {
		return fmt.Errorf("a hash tag of %d bytes needs a --memory of %d MiB, and the shard's leader has %d MiB; raise it, or restore the whole slot with --slots %d",
			tagBytes, requiredBytes>>20+1, s.MemoryBudgetBytes>>20, slot.HashKey([]byte(key)))
	}
	return nil
}

// checkTagPuts returns the number of keys that the transaction which writes puts may also delete.
func (s *Service) checkTagPuts(key string, puts effects.Effects) (maxDeletedKeys int, _ error) {
	if err := puts.Validate(); err != nil {
		return 0, err
	}
	recordCount := 0
	for range puts.IterateOperations() {
		recordCount++
	}
	return s.computeMaxDeletedKeys(len(puts), recordCount), s.checkTagSize(key, len(puts), recordCount)
}

func (s *Service) computeMaxDeletedKeys(tagBytes, recordCount int) int {
	spareBytes := s.MemoryBudgetBytes - estimateTagMemory(tagBytes, recordCount)
	return int(min(maxDeletedTagKeys, spareBytes/memoryBytesPerRecord))
}

// serveRestoreTag writes as a client's transaction does, so it locks only its tag and notifies watchers.
func (s *Service) serveRestoreTag(_ context.Context, request api.RestoreTagRequest) (api.RestoreResponse, error) {
	if _, err := s.getLeader(request.Shard); err != nil {
		return api.RestoreResponse{}, err
	} else if request.RestoreID == 0 {
		return api.RestoreResponse{Refusal: errNoRestoreID.Error()}, nil
	}
	unquoted, err := strconv.Unquote(request.QuotedKey)
	if checksum := xxh3.Hash(request.Puts); checksum != request.Checksum {
		err = fmt.Errorf("the checksum of the records is %x, expected %x", checksum, request.Checksum)
	}
	maxDeletedKeys, putsErr := s.checkTagPuts(unquoted, request.Puts)
	if err = cmp.Or(err, putsErr); err != nil {
		return api.RestoreResponse{Refusal: err.Error()}, nil
	}
	key := []byte(unquoted)
	s.observeRestoreClock(request.Timestamp)
	return s.executeOnSlots([]shard.Request{{Slot: slot.HashKey(key), Key: key, IsWrite: true, Run: func(c *command.Context) error {
		if err := s.checkLease(c, request.LeaseID); err != nil {
			return err
		}
		return c.RestoreTag(key, request.RestoreID, request.Puts, request.ReplacesKeys, maxDeletedKeys)
	}}}), nil
}

// isDiskFull measures the disk, because a restore writes faster than the shard's periodic check reacts.
func (s *Service) isDiskFull() bool {
	store := s.shard.Store()
	isFull := s.shard.IsDiskFull() || store.MeasureSpareBytes(space.BulkRestore) <= 0
	if isFull {
		store.RequestCheckpoint() // It frees the log and the cleared slots.
	}
	return isFull
}

// observeRestoreClock also follows the undo time on a shard whose timestamps are ahead of its physical time.
// The response's timestamp shows the command if timestamp was too far ahead.
func (s *Service) observeRestoreClock(timestamp hlc.Timestamp) {
	clock := s.shard.GetClock()
	if timestamp <= max(clock.ReadPhysicalTime(), clock.GetLatest()).AddDuration(hlc.MaxOffset) {
		clock.ObserveTimestamp(timestamp)
	}
}
