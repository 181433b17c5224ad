package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

var (
	errTagNotInBackup = errors.New("the backup has no key with hash tag")
	errTagSuperseded  = errors.New("a later restore has written the hash tag")
)

var tagListPattern = regexp.MustCompile(`(?s)^[^{]*\{[^}]+\}.*\{[^}]+\}`)

// RestoreTag replaces the keys with one hash tag by those of the backup, in one transaction. tag is the
// tag itself or any key that has it.
func RestoreTag(ctx context.Context, client *admin.Client, tag string, options Options) (Summary, error) {
	if tagListPattern.MatchString(tag) {
		return Summary{}, fmt.Errorf("--tag %q has several hash tags, expected one; list them in a --tags-file", tag)
	} else if options.ToTime != nil || options.IsDryRun || options.ResumedID != 0 {
		return restoreTagList(ctx, client, &tagsRestorer{requiresKeys: options.ToTime == nil}, [][]byte{[]byte(tag)}, options)
	}
	r, err := newRestorer(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	slots := slot.NewSet(slot.HashKey([]byte(tag)))
	puts, keyCount, err := r.readTag(ctx, tag, slots)
	if err != nil {
		return Summary{}, err
	}
	r.Slots = slots
	if _, err := r.inspectTag(ctx, []byte(tag), puts); err != nil {
		return Summary{}, fmt.Errorf("no key was changed: %w", err)
	}
	// A random hash, because two commands that start in the same millisecond are two restores.
	r.restoreID = makeTagRestoreID(rand.Uint64(), r.chooseStartTime())
	summary := r.summarize()
	summary.Tag = string(slot.FindHashTag([]byte(tag)))
	summary.KeyCount, summary.RecordBytes = int64(keyCount), int64(len(puts))
	return summary, r.writeTag(ctx, api.RestoreTagRequest{
		RestoreID: r.restoreID, QuotedKey: strconv.Quote(tag), ReplacesKeys: r.ReplacesKeys, Puts: puts, Checksum: xxh3.Hash(puts), Timestamp: r.clock.GetLatest(),
	})
}

// writeTag returns only when none of its requests can take effect any more. A resumed restore gets errTagSuperseded instead of undoing a later one.
func (r *restorer) writeTag(ctx context.Context, request api.RestoreTagRequest) error {
	acquireLease := func(ctx context.Context, shard api.ShardStatus) (api.RestoreResponse, api.ShardStatus, error) {
		return r.acquireLease(ctx, shard, api.RestoreStepRequest{Shard: shard.ID, RestoreID: r.restoreID, Slots: r.Slots, QuotedKey: request.QuotedKey, TagBytes: len(request.Puts)})
	}
	isOutcomeUnknown, isSuperseded := false, false
	err := r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		lease, leader, err := acquireLease(ctx, shard)
		if err != nil || lease.Refusal != "" || lease.Committed.IsEmpty() {
			return api.RestoreResponse{Refusal: lease.Refusal}, err
		} else if r.inspectedIDs == nil {
			r.inspectedIDs = maps.Collect(maps.All(lease.Inspection.SlotsByRestoreID))
			r.clock.ObserveTimestamp(lease.Timestamp)
		}
		if isSuperseded = r.isTagSuperseded(lease.Inspection); isSuperseded {
			return lease, nil
		}
		request.Shard, request.LeaseID = shard.ID, lease.LeaseID
		response, _, err := callLeader(ctx, r, leader, api.RestoreTag, request)
		isOutcomeUnknown = isOutcomeUnknown || response.Refusal == ""
		return response, err
	})
	if err == nil && isSuperseded {
		return errTagSuperseded
	} else if err == nil || !isOutcomeUnknown {
		return err
	}
	// A new lease ends those of the requests that are still on their way.
	ctx, cancel := r.startCleanup(ctx)
	defer cancel()
	var lease api.RestoreResponse
	cleanupErr := r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (_ api.RestoreResponse, err error) {
		lease, _, err = acquireLease(ctx, shard)
		return lease, err
	})
	if cleanupErr != nil || lease.LeaseID == 0 {
		return fmt.Errorf("the tag may have been restored; read its keys before you repeat the restore: %w", err)
	} else if _, isRestored := lease.Inspection.SlotsByRestoreID[r.restoreID]; isRestored {
		return nil
	}
	return fmt.Errorf("no key was changed: %w", err)
}

func (s *session) readTag(ctx context.Context, tag string, slots slot.Set) (puts effects.Effects, keyCount int, err error) {
	part := s.manifest.Parts[slices.IndexFunc(s.manifest.Parts, func(part Part) bool { return part.Slots.Overlaps(slots) })]
	err = changelog.CollectTags(ctx, s.store, part, [][]byte{[]byte(tag)}, func(_ int, collected effects.Effects) error {
		digests, err := keyspace.DigestKeys(collected)
		puts, keyCount = collected, len(digests)
		return err
	})
	if err == nil && keyCount == 0 {
		err = fmt.Errorf("%w %q", errTagNotInBackup, slot.FindHashTag([]byte(tag)))
	}
	return puts, keyCount, err
}
