package snapshotservice

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const diskPollInterval = 100 * time.Millisecond

var errNotCommitted = errors.New("the shard has lost its leader or a slot during the restore")

// loader writes a part of a backup through the leader's log.
type loader struct {
	*Service
	ctx     context.Context
	job     *job
	request api.LoadBackupRequest
	// waitToSend is nil for an unpaced load.
	waitToSend func(byteCount int) error
}

func (s *Service) loadBackup(ctx context.Context, j *job, store objectstore.Store, request api.LoadBackupRequest) error {
	if request.RestoreID == 0 {
		return errNoRestoreID
	} else if request.Slots.IsEmpty() {
		return errors.New("slots is empty")
	}
	l := &loader{Service: s, ctx: ctx, job: j, request: request}
	if request.IsPaced {
		l.waitToSend = s.newJobPacer(ctx)
	}
	if request.Part.Slots.IsEmpty() {
		return l.loadScripts(store)
	}
	builder := newBatchBuilder(request.Slots.Intersect(request.Part.Slots), l.commitBatches)
	err := changelog.ReadPart(ctx, store, request.Part, archive.Selection{Slots: request.Slots}, func(group effects.Group) (err error) {
		for put := range group.Effects.IterateOperations() {
			if err == nil && request.Slots.Contains(put.Slot) {
				err = builder.addPut(put)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return builder.finish()
}

// waitToWrite returns the leader once the disk has space and the pacing admits byteCount.
func (l *loader) waitToWrite(byteCount int) (*shard.Leader, error) {
	if l.waitToSend != nil {
		if err := l.waitToSend(byteCount); err != nil {
			return nil, err
		}
	}
	for {
		leader, err := l.getLeader(l.request.Shard)
		if err != nil || !l.isDiskFull() {
			return leader, err
		}
		l.job.updateStatus(func(status *api.BackupJobStatus) { status.Restore.IsDiskFull = true })
		if err := clock.Sleep(l.ctx, diskPollInterval); err != nil {
			return nil, err
		}
	}
}

func (l *loader) commitBatches(batches []slotBatch) error {
	byteCount, requests := 0, make([]shard.Request, len(batches))
	for i, batch := range batches {
		batch.RestoreID, byteCount = l.request.RestoreID, byteCount+len(batch.Puts)
		// waitToWrite checks the disk for all of them.
		requests[i] = shard.Request{Slot: batch.slot, IsWrite: true, FreesSpace: true, AccessesWholeSlot: true, Run: func(c *command.Context) error {
			return c.RestoreBatch(batch.RestoreBatch)
		}}
	}
	if _, err := l.waitToWrite(byteCount); err != nil {
		return err
	}
	response := l.executeOnSlots(requests)
	l.job.updateStatus(func(status *api.BackupJobStatus) {
		status.RecordBytes, status.Restore.Refusal = status.RecordBytes+int64(byteCount), response.Refusal
		for _, batch := range batches {
			if batch.IsLast && response.Committed.Contains(batch.slot) {
				status.Restore.Committed.Add(batch.slot)
			}
		}
	})
	if response.Committed.Len() < len(batches) {
		return errNotCommitted
	}
	return nil
}

// checkFence keeps a job that starts after the end of its restore from loading scripts, which belong to no slot.
func (l *loader) checkFence() error {
	first, _ := l.request.Slots.FindNext(0)
	response := l.executeOnSlots([]shard.Request{{Slot: first, AccessesWholeSlot: true, Run: func(c *command.Context) error {
		return c.CheckRestoreFence(l.request.RestoreID)
	}}})
	if response.Committed.IsEmpty() {
		l.job.updateStatus(func(status *api.BackupJobStatus) { status.Restore.Refusal = response.Refusal })
		return errNotCommitted
	}
	return nil
}

// loadScripts reports the slots that the shard has owned after every commit, because any later
// migration of those carries all the scripts.
func (l *loader) loadScripts(store objectstore.Store) error {
	owned := l.request.Slots
	err := changelog.ReadPart(l.ctx, store, l.request.Part, archive.Selection{}, func(group effects.Group) error {
		leader, err := l.waitToWrite(len(group.Effects))
		if err != nil {
			return err
		} else if err := l.checkFence(); err != nil {
			return err
		} else if future, err := leader.RestoreScripts(group.Effects); err != nil {
			return err
		} else if future.Wait() != shard.Confirmed {
			return errNotCommitted
		}
		owned = owned.Intersect(l.getSlotRoles().Owned)
		l.job.addProgress(len(group.Effects))
		return nil
	})
	if err == nil {
		l.job.updateStatus(func(status *api.BackupJobStatus) { status.Restore.Committed = owned })
	}
	return err
}
