package snapshotservice

import (
	"bytes"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// checksumPageBytes bounds the data that one request reads.
const checksumPageBytes = 4 << 20

func (s *Service) serveChecksum(ctx context.Context, request api.SnapshotPageRequest) (page api.ChecksumPage, err error) {
	err = s.inspectPinned(ctx, request.SnapshotID, func(p *pinnedSnapshot) {
		page = computeChecksumPage(p.snapshot, p.snapshot.ResolveCursor(storage.Cursor(request.Start)), request.KeyCheck, checksumPageBytes)
	})
	return page, err
}

// computeChecksumPage covers all slots, owned or not, and the pseudo-slots.
func computeChecksumPage(snapshot *storage.Snapshot, start storage.Cursor, keyCheck *api.KeyCheck, maxBytes int64) (page api.ChecksumPage) {
	if keyCheck != nil {
		page.KeyCheck = *keyCheck
	}
	for id := start.Slot; id < storage.SlotLimit && page.Next == nil; id, start.Key = id+1, nil {
		sum := api.SlotChecksum{Slot: id}
		records := snapshot.NewIterator(id, start.Key, nil)
		for records.First(); records.Valid(); records.Next() {
			isFull := sum.ByteCount >= maxBytes
			if key, isKeyRecord := keyspace.ParseUserKey(records.Key()); !isFull && keyCheck != nil && isKeyRecord && id < slot.Count {
				readBytes, isCorrupt := keyspace.CheckKey(snapshot, id, records.Value(), (*keyspace.KeyCheck)(&page.KeyCheck), maxBytes-sum.ByteCount)
				if maxBytes, isFull = maxBytes-readBytes, page.KeyCheck.NextPage != nil; isCorrupt {
					page.CorruptKeys = append(page.CorruptKeys, api.CorruptKey{Slot: id, QuotedName: keyspace.QuoteKey(key)})
				}
			}
			if isFull {
				page.Next = new(api.SnapshotCursor(storage.Cursor{Slot: id, Key: bytes.Clone(records.Key())}.Abbreviate()))
				break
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
