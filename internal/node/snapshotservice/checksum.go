package snapshotservice

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	// A request starts ranges of about checksumRangeBytes for checksumPageDuration.
	checksumRangeBytes   = 8 << 20
	checksumPageDuration = 500 * time.Millisecond
	// workerMemoryBytes of the node's budget allow one worker, which needs up to 16 MiB.
	workerMemoryBytes = 128 << 20
	maxWorkerCount    = 4
)

// getWorkerCount returns how many ranges of a snapshot are read at once.
func (s *Service) getWorkerCount(freeProcessorCount int) int {
	return max(1, min(runtime.GOMAXPROCS(0)-freeProcessorCount, int(s.MemoryBudgetBytes/workerMemoryBytes), maxWorkerCount))
}

func (s *Service) serveChecksum(ctx context.Context, request api.SnapshotPageRequest) (page api.ChecksumPage, err error) {
	pinErr := s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		// Unlike a backup, this is not paced, and runs on all replicas at once.
		page, err = computeChecksumPage(ctx, p.snapshot, lsm.Cursor(request.Start), s.getWorkerCount(1), time.Now().Add(checksumPageDuration))
	})
	return page, errors.Join(pinErr, err)
}

// computeChecksumPage covers all slots, owned or not, and with the last of them the pseudo-slots. It may list a slot repeatedly.
func computeChecksumPage(ctx context.Context, snapshot *storage.Snapshot, start lsm.Cursor, workerCount int, deadline time.Time) (page api.ChecksumPage, _ error) {
	tasks := func(yield func(concurrent.Task[[]api.SlotChecksum]) bool) {
		for next := range snapshot.IterateRanges(slot.NewFullSet(), start, checksumRangeBytes) {
			if !yield(func(ctx context.Context) ([]api.SlotChecksum, error) { return sumRange(ctx, next) }) {
				return
			} else if next.End.Slot < slot.Count && time.Now().After(deadline) {
				page.Next = new(api.SnapshotCursor(next.End))
				return
			}
		}
		yield(func(context.Context) ([]api.SlotChecksum, error) { return sumPseudoSlots(snapshot), nil })
	}
	err := concurrent.RunOrdered(ctx, tasks, func() int { return workerCount }, func(sums []api.SlotChecksum) error {
		page.Slots = append(page.Slots, sums...)
		return nil
	})
	return page, err
}

func sumRange(ctx context.Context, records storage.Range) (sums []api.SlotChecksum, _ error) {
	err := records.VisitRecords(func(id slot.ID, key, value []byte) error {
		if len(sums) == 0 || sums[len(sums)-1].Slot != id {
			sums = append(sums, api.SlotChecksum{Slot: id})
		}
		addRecord(&sums[len(sums)-1], key, value)
		return ctx.Err()
	})
	return sums, err
}

func sumPseudoSlots(snapshot *storage.Snapshot) (sums []api.SlotChecksum) {
	for id := slot.ID(slot.Count); id < lsm.SlotLimit; id++ {
		sum := api.SlotChecksum{Slot: id}
		records := snapshot.NewIterator(id, nil, nil)
		for records.First(); records.Valid(); records.Next() {
			addRecord(&sum, records.Key(), records.Value())
		}
		if records.Close(); sum.ByteCount > 0 {
			sums = append(sums, sum)
		}
	}
	return sums
}

// addRecord sums the hashes of records, so that the checksum does not depend on page boundaries.
func addRecord(sum *api.SlotChecksum, storageKey, value []byte) {
	sum.Checksum += xxh3.HashSeed(value, xxh3.Hash(storageKey))
	sum.ByteCount += int64(len(storageKey) + len(value))
	if sum.Slot == lsm.MetadataSlot {
		sum.OwnershipChecksum += xxh3.HashSeed(driver.MakeRecordComparable(storageKey, value), xxh3.Hash(storageKey))
	}
	if keyspace.IsRestoreFence(storageKey, value) && !keyspace.IsStandbyFence(storageKey, value) {
		sum.RestoreFenceCount++
	}
	if key, isKeyRecord := keyspace.ParseUserKey(storageKey); isKeyRecord && sum.Slot < slot.Count {
		sum.KeyCount++
		if slot.HashKey(key) != sum.Slot {
			sum.ForeignKeyCount++
		}
	}
}
