package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxTagBytes keeps the restore of a tag within one command and one log entry.
const maxTagBytes = 32 << 20

// RestoreTag replaces the keys with one hash tag by those of the backup, in one transaction. tag is the
// tag itself or any key that has it.
func RestoreTag(ctx context.Context, client *admin.Client, tag string, options Options) (Summary, error) {
	r, err := newRestorer(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	slots := slot.NewSet(slot.HashKey([]byte(tag)))
	records, err := r.readTag(ctx, tag, slots)
	if err != nil {
		return Summary{}, err
	}
	request := api.RestoreTagRequest{
		RestoreID: rand.Uint64() | 1, QuotedKey: strconv.Quote(tag), ReplacesKeys: r.ReplacesKeys,
		Puts: records.Puts.Effects, Checksum: xxh3.Hash(records.Puts.Effects),
	}
	err = r.sendToOwners(ctx, slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		request.Shard = shard.ID
		response, _, err := admin.CallShardLeader(ctx, client, shard, api.RestoreTag, request)
		return response, err
	})
	summary := r.summarize()
	summary.KeyCount, summary.RecordBytes = records.KeyCount, int64(len(request.Puts))
	return summary, err
}

func (s *session) readTag(ctx context.Context, tag string, slots slot.Set) (*keyspace.TagRecords, error) {
	part := s.manifest.Parts[slices.IndexFunc(s.manifest.Parts, func(part Part) bool { return part.Slots.Overlaps(slots) })]
	records := &keyspace.TagRecords{Key: []byte(tag)}
	readRanges := func(ranges []keyspace.KeyRange, add func(storage.Operation) error) error {
		return archive.ReadPart(ctx, s.store, part, archive.Selection{Slots: slots, Ranges: ranges}, func(group storage.Group) error {
			for put := range group.Effects.IterateOperations() {
				if err := add(put); err != nil {
					return err
				} else if len(records.Puts.Effects) > maxTagBytes {
					return fmt.Errorf("hash tag %q has more than %d MiB in the backup; restore its whole slot with --slots %s", tag, maxTagBytes>>20, slots)
				}
			}
			return nil
		})
	}
	if err := readRanges(records.ListRecordRanges(), records.AddKeyRecord); err != nil {
		return nil, err
	} else if records.KeyCount == 0 {
		return nil, fmt.Errorf("the backup has no key with hash tag %q", slot.FindHashTag(records.Key))
	}
	return records, readRanges(records.ListMemberRanges(), records.AddMember)
}
