package snapshotservice

import (
	"bytes"
	"context"
	"runtime"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// checksumRangeBytes is the estimated size on disk of the key range that one worker reads for one request.
	checksumRangeBytes = 4 << 20
	// maxRangeFactor bounds the record bytes of a range by a multiple of its estimated size.
	maxRangeFactor = 4
	// yieldIntervalBytes is the data after which a worker yields its processor to the goroutines of clients.
	yieldIntervalBytes = 32 << 10
)

func (s *Service) serveChecksum(ctx context.Context, request api.SnapshotPageRequest) (page api.ChecksumPage, err error) {
	err = s.readPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		start := p.snapshot.ResolveCursor(storage.Cursor(request.Start))
		page = computeChecksumPage(p.snapshot, start, checksumRangeBytes, s.chooseWorkerCount(budgetPerChecksumWorker))
	})
	return page, err
}

// computeChecksumPage reads up to workerCount consecutive ranges of about rangeBytes concurrently. The pages
// cover all slots, owned or not, and the pseudo-slots. A page lists a slot once for each range that has its keys.
func computeChecksumPage(snapshot *storage.Snapshot, start storage.Cursor, rangeBytes int64, workerCount int) (page api.ChecksumPage) {
	var ranges []keyRange
	for end := range snapshot.IterateBoundaries(slot.NewFullSet(), start, rangeBytes) {
		if ranges, start = append(ranges, keyRange{start, end}), end; len(ranges) == workerCount {
			page.Next = new(api.SnapshotCursor(end.Abbreviate()))
			break
		}
	}
	if page.Next == nil {
		ranges = append(ranges, keyRange{start, storage.Cursor{Slot: storage.SlotLimit}})
	}
	for _, result := range concurrent.Map(ranges, workerCount, func(r keyRange) api.ChecksumPage {
		return computeRangeChecksums(snapshot, r.start, r.end, maxRangeFactor*rangeBytes)
	}) {
		if page.Slots = append(page.Slots, result.Slots...); result.Next != nil {
			page.Next = result.Next // The next page reads the later ranges again.
			break
		}
	}
	return page
}

type keyRange struct{ start, end storage.Cursor }

// computeRangeChecksums reads [start, end). It sets page.Next if it stops before end, after maxBytes.
func computeRangeChecksums(snapshot *storage.Snapshot, start, end storage.Cursor, maxBytes int64) (page api.ChecksumPage) {
	for id := start.Slot; (id < end.Slot || id == end.Slot && len(end.Key) > 0) && page.Next == nil; id, start.Key = id+1, nil {
		var upper []byte
		if id == end.Slot {
			upper = end.Key
		}
		sum, yieldAtBytes := api.SlotChecksum{Slot: id}, int64(yieldIntervalBytes)
		records := snapshot.NewIterator(id, start.Key, upper)
		for records.First(); records.Valid(); records.Next() {
			if sum.ByteCount >= maxBytes {
				page.Next = new(api.SnapshotCursor(storage.Cursor{Slot: id, Key: bytes.Clone(records.Key())}.Abbreviate()))
				break
			} else if sum.ByteCount >= yieldAtBytes {
				yieldAtBytes = sum.ByteCount + yieldIntervalBytes
				runtime.Gosched()
			}
			addRecord(&sum, records.Key(), records.Value())
		}
		records.Close()
		if sum.ByteCount > 0 {
			page.Slots = append(page.Slots, sum)
			maxBytes -= sum.ByteCount
		}
	}
	return page
}

// addRecord sums the hashes of records, so that the checksum does not depend on page boundaries.
func addRecord(sum *api.SlotChecksum, storageKey, value []byte) {
	sum.Checksum += xxh3.HashSeed(value, xxh3.Hash(storageKey))
	sum.ByteCount += int64(len(storageKey) + len(value))
	if sum.Slot == storage.MetadataSlot {
		sum.OwnershipChecksum += xxh3.HashSeed(driver.MakeRecordComparable(storageKey, value), xxh3.Hash(storageKey))
	}
	if keyspace.IsRestoreFence(storageKey, value) {
		sum.RestoreFenceCount++
	}
	if key, isKeyRecord := keyspace.ParseUserKey(storageKey); isKeyRecord && sum.Slot < slot.Count {
		sum.KeyCount++
		if slot.HashKey(key) != sum.Slot {
			sum.ForeignKeyCount++
		}
	}
}
