package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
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

// spooledTag locates the puts of a tag in the spool file.
type spooledTag struct {
	key []byte
	// lineNumber is 0 without a tags file.
	lineNumber int
	offset     int64
	length     int
}

// tagsRestorer first reads all tags into a temporary file, so that a damaged archive or an oversized tag changes nothing.
type tagsRestorer struct {
	*restorer
	tags       []*spooledTag
	spool      *os.File
	spoolBytes atomic.Int64
	// requiresKeys refuses a tag that the backup lacks.
	requiresKeys bool
	// isUndoCheck limits a dry run to reading the tags and checking their sizes.
	isUndoCheck bool
	// slotTurns holds a semaphore for each slot.ID. A slot has one lease, which concurrent writers would take from each other.
	slotTurns sync.Map

	// mutex guards summary.
	mutex   sync.Mutex
	summary Summary
}

// RestoreTags replaces the keys of each hash tag by those of a backup or an archive, in one transaction for each tag.
// It deletes the keys of a tag that had none. tagKeys is a result of ParseTagsFile.
func RestoreTags(ctx context.Context, client *admin.Client, tagKeys [][]byte, options Options) (Summary, error) {
	return restoreTagList(ctx, client, &tagsRestorer{}, tagKeys, options)
}

func restoreTagList(ctx context.Context, client *admin.Client, t *tagsRestorer, tagKeys [][]byte, options Options) (Summary, error) {
	options.Slots = slot.Set{}
	var selectionHash uint64
	for index, key := range tagKeys {
		options.Slots.Add(slot.HashKey(key))
		selectionHash += xxh3.Hash(slot.FindHashTag(key))
		if t.tags = append(t.tags, &spooledTag{key: key, length: -1}); options.TagLineNumbers != nil {
			t.tags[index].lineNumber = options.TagLineNumbers[index]
		}
	}
	var err error
	t.restorer, err = newRestorer(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	t.restoreID, t.markerID = newRestoreID(t.manifest, slot.NewFullSet()), uint32(selectionHash)|1
	if err := checkResumedID(t.ResumedID, t.restoreID); err != nil {
		return Summary{}, fmt.Errorf("no key was changed: %w", err)
	}
	t.isPresentUnarchived = t.ResumedID != 0 && t.ResumedID&undoFlag == 0
	defer t.releaseTime(ctx)
	t.spool, err = os.CreateTemp("", "slotkv-restore-")
	if err != nil {
		return Summary{}, err
	}
	defer t.spool.Close()
	if err := os.Remove(t.spool.Name()); err != nil {
		return Summary{}, err
	}
	err = t.readWithIntactBases(ctx, func() error {
		if err := t.collectTags(ctx); err != nil {
			return fmt.Errorf("no key was changed: %w", err)
		}
		return nil
	})
	if err != nil {
		return Summary{}, err
	}
	t.summary = t.summarize()
	if err := t.checkTags(ctx); err != nil {
		return Summary{}, fmt.Errorf("no key was changed: %w", err)
	} else if !t.IsDryRun {
		err := t.writeTags(ctx)
		return t.summary, err
	} else if t.requiresKeys && t.ResumedID == 0 {
		return t.summary, nil // RestoreTag reads all of its one tag first, and writes no marker.
	}
	return t.summary, t.reserveBackup(ctx)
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

// tagVisitor gets a restorer of its own for the slot of tag, and the digests of puts.
type tagVisitor func(ctx context.Context, r *restorer, tag *spooledTag, puts effects.Effects, digests map[uint64]uint64) error

// visitTags starts no further tag after a failure, and lets the running ones end. It adds the finished tags to t.summary.
func (t *tagsRestorer) visitTags(ctx context.Context, phase string, visit tagVisitor) error {
	meter := newProgressMeter(phase, t.Options)
	var nextIndex atomic.Int64
	var writers errgroup.Group
	visitTag := func(r *restorer, tag *spooledTag) error {
		r.Slots, r.inspectedIDs = slot.NewSet(slot.HashKey(tag.key)), nil
		slotTurn, _ := t.slotTurns.LoadOrStore(slot.HashKey(tag.key), make(semaphore, 1))
		defer slotTurn.(semaphore).acquire()()
		turns, _ := t.tagTurns.LoadOrStore(r.findFirstOwner(r.Slots).ID, make(semaphore, tagWritersPerShard))
		defer turns.(semaphore).acquire()()
		puts := make(effects.Effects, tag.length)
		if _, err := t.spool.ReadAt(puts, tag.offset); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		digests, err := keyspace.DigestKeys(puts)
		if err == nil {
			err = visit(ctx, r, tag, puts, digests)
		}
		isSuperseded := errors.Is(err, errTagSuperseded)
		if err != nil && !isSuperseded {
			return fmt.Errorf("hash tag %.100q: %w", slot.FindHashTag(tag.key), err)
		}
		meter.addProgress(1/float64(len(t.tags)), int64(len(puts)))
		t.countTag(string(slot.FindHashTag(tag.key)), len(digests), len(puts), isSuperseded)
		return nil
	}
	t.summary.TagCount, t.summary.EmptyTagCount, t.summary.KeyCount, t.summary.RecordBytes = 0, 0, 0, 0
	t.summary.EmptyTags, t.summary.SupersededTags = nil, nil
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
	slices.Sort(t.summary.EmptyTags)
	slices.Sort(t.summary.SupersededTags)
	slices.SortFunc(t.summary.TagChanges, func(a, b TagChange) int { return cmp.Compare(a.Tag, b.Tag) })
	if err == nil {
		meter.finish()
	}
	return err
}

func (t *tagsRestorer) countTag(tag string, keyCount, byteCount int, isSuperseded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.summary.TagCount++; isSuperseded {
		t.summary.SupersededTags = append(t.summary.SupersededTags, tag)
		return
	}
	t.summary.KeyCount += int64(keyCount)
	t.summary.RecordBytes += int64(byteCount)
	if keyCount == 0 {
		t.summary.EmptyTagCount, t.summary.EmptyTags = t.summary.EmptyTagCount+1, append(t.summary.EmptyTags, tag)
	}
}

// chooseRestoreID recovers the undo time of a resumed restore from its ID.
func (t *tagsRestorer) chooseRestoreID() {
	switch t.summary.UndoTime = t.chooseUndoTime(); {
	case t.summary.UndoTime.IsZero():
		t.restoreID = cmp.Or(t.ResumedID, makeTagRestoreID(t.restoreID, t.chooseStartTime()))
	case t.ResumedID != 0:
		t.restoreID, t.summary.UndoTime = t.ResumedID, decodeStartTime(t.ResumedID, t.summary.UndoTime)
	default:
		t.restoreID = makeTagRestoreID(t.restoreID, t.summary.UndoTime) | undoFlag
	}
}

func (t *tagsRestorer) writeTags(ctx context.Context) error {
	if err := t.reserveBackup(ctx); err != nil {
		return fmt.Errorf("no key was changed: %w", err)
	}
	t.chooseRestoreID()
	t.BeforeFirstChange(fmt.Sprintf("repeat it with --resume %d%s", t.restoreID, describeUndo(t.summary.UndoTime)))
	err := t.visitTags(ctx, "restoring", func(ctx context.Context, r *restorer, tag *spooledTag, puts effects.Effects, _ map[uint64]uint64) error {
		return r.writeTag(ctx, api.RestoreTagRequest{
			RestoreID: t.restoreID, QuotedKey: strconv.Quote(string(tag.key)), ReplacesKeys: t.ReplacesKeys,
			Puts: puts, Checksum: xxh3.Hash(puts), Timestamp: t.clock.GetLatest(),
		})
	})
	t.needsRepetition = err != nil
	if err != nil {
		return fmt.Errorf("%d of %d hash tags are restored; repeat the command with --resume %d to restore only the others%s: %w",
			t.summary.TagCount, len(t.tags), t.restoreID, describeUndo(t.summary.UndoTime), err)
	}
	// Tags have no fence, so a wait before their writes would let the undo miss the clients' writes of that wait.
	if undoTime := t.summary.UndoTime; undoTime.After(t.checkedUndoTime) {
		if err := t.waitForUndoTime(ctx, undoTime); err != nil {
			t.summary.UndoTime, t.summary.UndoWarning = time.Time{}, fmt.Sprintf(
				"the undo is unconfirmed: %v; --to-time %s undoes the restore if 'slotkv archive times' lists it later; "+
					"--to-time %s is archived, but omits the writes between the two times",
				err, hlc.ConvertTime(undoTime), hlc.ConvertTime(t.checkedUndoTime))
		}
	}
	t.releaseBackup(ctx)
	return nil
}
