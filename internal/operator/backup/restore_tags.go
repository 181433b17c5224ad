package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	maxTagsFileBytes = 64 << 20
	// A shard restores a few tags at once, so that they share commits. The total bounds the memory of the command.
	tagWritersPerShard = 4
	maxTagWriters      = 64
)

// TagChange says what a restore would do to the keys of one hash tag.
type TagChange struct {
	Tag string `json:"tag"`
	// The counts omit the keys that are equal. IsTooLarge means that the present keys were not compared.
	CreatedKeyCount int  `json:"created_key_count"`
	ChangedKeyCount int  `json:"changed_key_count"`
	DeletedKeyCount int  `json:"deleted_key_count"`
	IsTooLarge      bool `json:"is_too_large,omitempty"`
}

// ParseTagsFile returns the distinct tags of a file that has one tag or key on each line. It ignores empty lines and the spaces around a line.
func ParseTagsFile(file io.Reader) (tagKeys [][]byte, _ error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxTagsFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxTagsFileBytes {
		return nil, fmt.Errorf("it has over %d MiB; split it, or restore whole slots", maxTagsFileBytes>>20)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	isListed, lineNumber := map[string]bool{}, 0
	for line := range bytes.Lines(text) {
		lineNumber++
		key := bytes.Trim(line, " \t\n")
		if tagListPattern.Match(key) {
			return nil, fmt.Errorf("line %d, %.100q, has several hash tags, expected one", lineNumber, key)
		}
		if tag := string(slot.FindHashTag(key)); tag != "" && !isListed[tag] {
			isListed[tag], tagKeys = true, append(tagKeys, key)
		}
	}
	if len(tagKeys) == 0 {
		return nil, errors.New("it has no hash tag")
	}
	return tagKeys, nil
}

// spooledTag locates the puts of a tag in the spool file.
type spooledTag struct {
	key    []byte
	offset int64
	length int
}

// tagsRestorer first reads all tags into a temporary file, so that a damaged archive or an oversized tag changes nothing.
type tagsRestorer struct {
	*restorer
	tags       []*spooledTag
	spool      *os.File
	spoolBytes atomic.Int64

	// mutex guards summary.
	mutex   sync.Mutex
	summary Summary
}

// RestoreTags replaces the keys of each hash tag by those of a backup or an archive, in one transaction for each tag.
// It deletes the keys of a tag that had none. tagKeys is a result of ParseTagsFile.
func RestoreTags(ctx context.Context, client *admin.Client, tagKeys [][]byte, options Options) (Summary, error) {
	t := &tagsRestorer{}
	options.Slots = slot.Set{}
	for _, key := range tagKeys {
		options.Slots.Add(slot.HashKey(key))
		t.tags = append(t.tags, &spooledTag{key: key, length: -1})
	}
	var err error
	t.restorer, err = newRestorer(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	t.restoreID = newRestoreID(t.manifest, slot.NewFullSet())
	if t.ResumedID != 0 && t.ResumedID>>32 != t.restoreID>>32 {
		return Summary{}, fmt.Errorf("no key was changed: --resume %d belongs to a restore of another backup or time; omit it", t.ResumedID)
	}
	defer t.releaseTime(ctx)
	if err := t.reserveTime(ctx); err != nil {
		return Summary{}, err
	}
	t.spool, err = os.CreateTemp("", "slotkv-restore-")
	if err != nil {
		return Summary{}, err
	}
	defer t.spool.Close()
	if err := cmp.Or(os.Remove(t.spool.Name()), t.collectTags(ctx)); err != nil {
		return Summary{}, fmt.Errorf("no key was changed: %w", err)
	}
	t.summary = t.summarize()
	if t.IsDryRun {
		err := t.visitTags(ctx, "comparing", t.compareTag)
		slices.SortFunc(t.summary.TagChanges, func(a, b TagChange) int { return cmp.Compare(a.Tag, b.Tag) })
		return t.summary, err
	}
	err = t.writeTags(ctx)
	return t.summary, err
}

func (t *tagsRestorer) collectTags(ctx context.Context) error {
	meter := newProgressMeter("reading", t.Options)
	tagsBySlot := map[slot.ID][]*spooledTag{}
	for _, tag := range t.tags {
		tagsBySlot[slot.HashKey(tag.key)] = append(tagsBySlot[slot.HashKey(tag.key)], tag)
	}
	group, ctx := errgroup.WithContext(ctx)
	t.limitConcurrency(group)
	for _, part := range t.manifest.Parts {
		var tags []*spooledTag
		for id := range part.Slots.Intersect(t.Slots).All() {
			tags = append(tags, tagsBySlot[id]...)
		}
		if len(tags) > 0 {
			group.Go(func() error { return t.collectPart(ctx, part, tags, meter) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if index := slices.IndexFunc(t.tags, func(tag *spooledTag) bool { return tag.length < 0 }); index >= 0 {
		return fmt.Errorf("no node has returned hash tag %.100q", t.tags[index].key)
	}
	meter.finish()
	return nil
}

// collectPart has the shard of the tags read the part, so that the log of a large cluster does not pass through this process.
func (t *tagsRestorer) collectPart(ctx context.Context, part Part, tags []*spooledTag, meter *progressMeter) error {
	request := &api.CollectTagsRequest{Part: part}
	for _, tag := range tags {
		request.TagKeys = append(request.TagKeys, tag.key)
	}
	spoolTag := func(tagIndex int, puts effects.Effects) error {
		tag := tags[tagIndex]
		tag.offset, tag.length = t.spoolBytes.Add(int64(len(puts)))-int64(len(puts)), len(puts)
		meter.addProgress(1/float64(len(t.tags)), int64(len(puts)))
		_, err := t.spool.WriteAt(puts, tag.offset)
		return err
	}
	receiveTag := func(_ context.Context, operation api.ObjectOperation, puts []byte) (*api.ObjectResult, error) {
		tagIndex, err := strconv.Atoi(operation.Name)
		if err != nil || tagIndex < 0 || tagIndex >= len(tags) || xxh3.Hash(puts) != operation.Checksum || effects.Effects(puts).Validate() != nil {
			return nil, nodeError{fmt.Errorf("hash tag %q of %d has arrived damaged", operation.Name, len(tags))}
		}
		return &api.ObjectResult{}, spoolTag(tagIndex, puts)
	}
	return t.readOnShard(ctx, slot.NewSet(slot.HashKey(tags[0].key)), func(address string, location *api.BackupLocation) error {
		return t.runJobWith(ctx, address, api.BackupJobRequest{Location: location, Tags: request}, func(api.BackupJobStatus) {}, receiveTag)
	}, func() error {
		defer t.localTurns.acquire()()
		return changelog.CollectTags(ctx, t.store, part, request.TagKeys, spoolTag)
	})
}

// tagVisitor gets a restorer of its own for the slot of key, and the digests of puts.
type tagVisitor func(ctx context.Context, r *restorer, key []byte, puts effects.Effects, digests map[uint64]uint64) error

// visitTags starts no further tag after a failure, and lets the running ones end. It adds the finished tags to t.summary.
func (t *tagsRestorer) visitTags(ctx context.Context, phase string, visit tagVisitor) error {
	meter := newProgressMeter(phase, t.Options)
	var nextIndex atomic.Int64
	var writers errgroup.Group
	visitTag := func(r *restorer, tag *spooledTag) error {
		r.Slots, r.inspectedIDs = slot.NewSet(slot.HashKey(tag.key)), nil
		turns, _ := t.tagTurns.LoadOrStore(r.findFirstOwner(r.Slots).ID, make(semaphore, tagWritersPerShard))
		defer turns.(semaphore).acquire()()
		puts := make(effects.Effects, tag.length)
		if _, err := t.spool.ReadAt(puts, tag.offset); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		digests, err := keyspace.DigestKeys(puts)
		if err == nil {
			err = visit(ctx, r, tag.key, puts, digests)
		}
		if err != nil {
			return fmt.Errorf("hash tag %.100q: %w", slot.FindHashTag(tag.key), err)
		}
		meter.addProgress(1/float64(len(t.tags)), int64(len(puts)))
		t.countTag(len(digests), len(puts))
		return nil
	}
	t.summary.TagCount, t.summary.EmptyTagCount, t.summary.KeyCount, t.summary.RecordBytes = 0, 0, 0, 0
	for range min(cmp.Or(max(t.Concurrency, 0), maxTagWriters), len(t.tags)) {
		r := &restorer{session: &session{Options: t.Options, client: t.client, manifest: t.manifest}, restoreID: t.restoreID}
		r.status.Store(t.status.Load())
		writers.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < int64(len(t.tags)); index = nextIndex.Add(1) - 1 {
				if err := visitTag(r, t.tags[index]); err != nil {
					nextIndex.Store(int64(len(t.tags)))
					return err
				}
			}
			return nil
		})
	}
	err := writers.Wait()
	if err == nil {
		meter.finish()
	}
	return err
}

func (t *tagsRestorer) countTag(keyCount, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.summary.TagCount++
	t.summary.KeyCount += int64(keyCount)
	t.summary.RecordBytes += int64(byteCount)
	if keyCount == 0 {
		t.summary.EmptyTagCount++
	}
}

func (r *restorer) digestPresentTag(ctx context.Context, key []byte) (present api.DigestTagResponse, err error) {
	err = r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (_ api.RestoreResponse, err error) {
		present, _, err = callLeader(ctx, r, shard, api.DigestTag, api.DigestTagRequest{Shard: shard.ID, TagKey: key})
		return present.RestoreResponse, err
	})
	return present, err
}

func (t *tagsRestorer) compareTag(ctx context.Context, r *restorer, key []byte, puts effects.Effects, digests map[uint64]uint64) error {
	if err := r.checkTagSize(ctx, key, puts); err != nil {
		return err
	}
	present, err := r.digestPresentTag(ctx, key)
	if err != nil {
		return err
	}
	change := TagChange{IsTooLarge: present.IsTooLarge}
	for keyHash, digest := range digests {
		if presentDigest, exists := present.Digests[keyHash]; !exists && !present.IsTooLarge {
			change.CreatedKeyCount++
		} else if exists && presentDigest != digest {
			change.ChangedKeyCount++
		}
		delete(present.Digests, keyHash)
	}
	change.DeletedKeyCount = len(present.Digests)
	if change != (TagChange{}) {
		change.Tag = string(slot.FindHashTag(key))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.summary.TagChanges = append(t.summary.TagChanges, change)
	}
	return nil
}

// checkTagSize fails if the tag's leader has too little memory for puts.
func (r *restorer) checkTagSize(ctx context.Context, key []byte, puts effects.Effects) error {
	request := api.RestoreStepRequest{
		Step: api.RestoreStepInspect, RestoreID: r.restoreID, Slots: r.Slots, QuotedKey: strconv.Quote(string(key)), TagBytes: len(puts),
	}
	for group := range puts.IterateGroups() {
		request.TagRecordCount += group.OperationCount
	}
	return r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		request.Shard = shard.ID
		return r.sendStep(ctx, shard, request)
	})
}

func checkTag(ctx context.Context, r *restorer, key []byte, puts effects.Effects, _ map[uint64]uint64) error {
	if err := r.checkTagSize(ctx, key, puts); err != nil || r.ReplacesKeys || r.ResumedID != 0 {
		return err
	}
	present, err := r.digestPresentTag(ctx, key)
	if err == nil && (present.IsTooLarge || len(present.Digests) > 0) {
		return errors.New("it has keys; --replace deletes them")
	}
	return err
}

// chooseRestoreID puts the milliseconds of the undo time into the low 32 bits, from which a resumed restore recovers that time.
func (t *tagsRestorer) chooseRestoreID() {
	t.restoreID, t.summary.UndoTime = cmp.Or(t.ResumedID, t.restoreID), t.chooseUndoTime()
	switch millis := uint32(t.summary.UndoTime.UnixMilli()); {
	case t.summary.UndoTime.IsZero():
	case t.ResumedID == 0:
		t.restoreID = t.restoreID>>32<<32 | uint64(millis)
	default:
		t.summary.UndoTime = t.summary.UndoTime.Add(-time.Duration(millis-uint32(t.ResumedID)) * time.Millisecond)
	}
}

func (t *tagsRestorer) writeTags(ctx context.Context) error {
	if err := t.visitTags(ctx, "checking", checkTag); err != nil {
		return fmt.Errorf("no key was changed: %w", err)
	}
	// The inspection refuses an outdated shard, and reads the clocks.
	inspection, err := t.runStep(ctx, api.RestoreStepInspect)
	if err == nil && !inspection.Fenced.IsEmpty() {
		err = fmt.Errorf("slots %s belong to an incomplete restore or live import", inspection.Fenced)
	}
	if err != nil {
		return fmt.Errorf("no key was changed: %w", err)
	}
	t.chooseRestoreID()
	t.BeforeFirstChange(fmt.Sprintf("repeat it with --resume %d%s", t.restoreID, describeUndo(t.summary.UndoTime)))
	err = t.visitTags(ctx, "restoring", func(ctx context.Context, r *restorer, key []byte, puts effects.Effects, _ map[uint64]uint64) error {
		return r.writeTag(ctx, api.RestoreTagRequest{
			RestoreID: t.restoreID, QuotedKey: strconv.Quote(string(key)), ReplacesKeys: t.ReplacesKeys,
			Puts: puts, Checksum: xxh3.Hash(puts), Timestamp: t.clock.GetLatest(),
		})
	})
	t.needsRepetition = err != nil
	if err != nil {
		return fmt.Errorf("%d of %d hash tags are restored; repeat the command with --resume %d to restore only the others%s: %w",
			t.summary.TagCount, len(t.tags), t.restoreID, describeUndo(t.summary.UndoTime), err)
	}
	return nil
}
