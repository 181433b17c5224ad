package backup

import (
	"context"
	"errors"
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
	puts, keyCount, err := r.readTag(ctx, tag, slots)
	if err != nil {
		return Summary{}, err
	}
	request := api.RestoreTagRequest{
		RestoreID: rand.Uint64() | 1, QuotedKey: strconv.Quote(tag), ReplacesKeys: r.ReplacesKeys,
		Puts: puts, Checksum: xxh3.Hash(puts),
	}
	err = r.sendToOwners(ctx, slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		request.Shard = shard.ID
		response, _, err := admin.CallShardLeader(ctx, client, shard, api.RestoreTag, request)
		return response, err
	})
	summary := r.summarize()
	summary.KeyCount, summary.RecordBytes = int64(keyCount), int64(len(puts))
	return summary, err
}

func (s *session) readTag(ctx context.Context, tag string, slots slot.Set) (puts storage.Effects, keyCount int, err error) {
	part := s.manifest.Parts[slices.IndexFunc(s.manifest.Parts, func(part Part) bool { return part.Slots.Overlaps(slots) })]
	puts, keyCount, err = keyspace.CollectTag([]byte(tag), maxTagBytes, func(ranges []keyspace.KeyRange, visit func(storage.Operation) error) error {
		return archive.ReadPart(ctx, s.store, part, archive.Selection{Slots: slots, Ranges: ranges}, func(group storage.Group) error {
			for put := range group.Effects.IterateOperations() {
				if err := visit(put); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if errors.Is(err, keyspace.ErrTagTooLarge) {
		err = fmt.Errorf("%w of %d MiB; restore its whole slot with --slots %s", err, maxTagBytes>>20, slots)
	} else if err == nil && keyCount == 0 {
		err = fmt.Errorf("the backup has no key with hash tag %q", slot.FindHashTag([]byte(tag)))
	}
	return puts, keyCount, err
}
