package snapshotservice

import (
	"context"
	"errors"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// collectTags returns each tag to the command as a relayed put.
func collectTags(ctx context.Context, j *job, store objectstore.Store, request api.CollectTagsRequest) error {
	return changelog.CollectTags(ctx, store, request.Part, request.TagKeys, func(tagIndex int, puts effects.Effects) error {
		return j.relay.Put(ctx, strconv.Itoa(tagIndex), puts)
	})
}

func (s *Service) serveDigestTag(_ context.Context, request api.DigestTagRequest) (response api.DigestTagResponse, _ error) {
	if _, err := s.getLeader(request.Shard); err != nil {
		return response, err
	} else if request.ComparesValues {
		return s.compareTagValues(request), nil
	}
	maxBytes := min(changelog.MaxTagBytes, int(s.MemoryBudgetBytes/memoryBytesPerTagByte))
	run := func(c *command.Context) (err error) {
		response.Digests, err = c.DigestTag(request.TagKey, maxBytes)
		response.IsTooLarge = errors.Is(err, keyspace.ErrTagTooLarge)
		if response.IsTooLarge {
			return nil
		}
		return err
	}
	response.RestoreResponse = s.executeOnSlots([]shard.Request{{Slot: slot.HashKey(request.TagKey), Key: request.TagKey, Run: run}})
	return response, nil
}

// reportingStore counts each read as progress, because a replay may read a long log before it has a record.
type reportingStore struct {
	objectstore.Store
	job *job
}

func (s reportingStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Read(ctx, name, offset, length)
	s.job.updateStatus(func(status *api.BackupJobStatus) { status.ReadBytes += int64(len(data)) })
	return data, err
}
