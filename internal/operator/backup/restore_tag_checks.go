package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// checkTags is all that precedes the first change, and so the whole of a dry run.
func (t *tagsRestorer) checkTags(ctx context.Context) error {
	phase := "checking"
	if t.isUndoCheck {
		return t.visitTags(ctx, phase, func(ctx context.Context, r *restorer, tag *spooledTag, puts effects.Effects, _ map[uint64]uint64) error {
			_, err := r.inspectTag(ctx, tag.key, puts)
			return err
		})
	} else if t.IsDryRun {
		phase = "comparing"
	}
	if err := t.visitTags(ctx, phase, t.checkTag); err != nil {
		return err
	}
	// The inspection refuses an outdated shard, and reads the clocks.
	inspection, err := t.runStep(ctx, api.RestoreStepInspect)
	if err == nil && !inspection.Fenced.IsEmpty() {
		err = fmt.Errorf("slots %s belong to an incomplete restore or live import", inspection.Fenced)
	} else if err == nil {
		err = t.inspectClocks(ctx, t.checkUndoOfTags)
	}
	if err != nil || t.checkedUndoTime.IsZero() {
		return err
	}
	// The undo time follows the last timestamp seen, and must include the writes during the check of the undo.
	_, err = t.runStep(ctx, api.RestoreStepInspect)
	return cmp.Or(err, t.checkUndoIsExact())
}

func (t *tagsRestorer) checkTag(ctx context.Context, r *restorer, tag *spooledTag, puts effects.Effects, digests map[uint64]uint64) error {
	if t.requiresKeys && len(digests) == 0 {
		return fmt.Errorf("%w %q", errTagNotInBackup, slot.FindHashTag(tag.key))
	}
	inspection, err := r.inspectTag(ctx, tag.key, puts)
	_, isWritten := inspection.SlotsByRestoreID[t.ResumedID]
	if err != nil {
		return err
	} else if r.isTagSuperseded(inspection) {
		return errTagSuperseded
	} else if inspection.TagRefusal != "" && !isWritten {
		return errors.New(inspection.TagRefusal)
	} else if t.ResumedID != 0 && (isWritten || !t.IsDryRun) {
		return nil // The first run has checked the tag.
	}
	var artifact string
	if len(digests) == 0 && tag.lineNumber != 0 && len(inspection.SlotsByRestoreID) == 0 {
		artifact = findFormatArtifact(slot.FindHashTag(tag.key))
	}
	if t.ReplacesKeys && !t.IsDryRun && artifact == "" {
		return nil
	}
	present, err := r.digestPresentTag(ctx, api.DigestTagRequest{TagKey: tag.key})
	hasKeys := present.IsTooLarge || len(present.Digests) > 0
	switch {
	case err != nil:
		return err
	case !hasKeys && artifact != "":
		return fmt.Errorf("line %d of --tags-file has %s, and neither --dir nor the cluster has a key with that tag; "+
			"save the file as UTF-8 with one unquoted tag on each line, or remove the line", tag.lineNumber, artifact)
	case hasKeys && !t.ReplacesKeys && !t.IsDryRun:
		return errors.New("it has keys; --replace deletes them")
	case !t.IsDryRun:
		return nil
	case hasKeys && !t.ReplacesKeys:
		t.mutex.Lock()
		t.summary.Refusal = "some of the hash tags have keys; --replace deletes them"
		t.mutex.Unlock()
	}
	return t.compareTag(ctx, r, tag.key, puts, digests, present)
}

// inspectTag returns the last restores of the tag and of its slot. It fails if the tag's leader has too little memory for puts.
func (r *restorer) inspectTag(ctx context.Context, key []byte, puts effects.Effects) (inspection api.RestoreInspection, _ error) {
	request := api.RestoreStepRequest{
		Step: api.RestoreStepInspect, RestoreID: r.restoreID, Slots: r.Slots, QuotedKey: strconv.Quote(string(key)), TagBytes: len(puts),
	}
	for group := range puts.IterateGroups() {
		request.TagRecordCount += group.OperationCount
	}
	err := r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (api.RestoreResponse, error) {
		request.Shard = shard.ID
		response, err := r.sendStep(ctx, shard, request)
		r.clock.ObserveTimestamp(response.Timestamp)
		inspection = response.Inspection
		return response, err
	})
	return inspection, err
}

func (r *restorer) digestPresentTag(ctx context.Context, request api.DigestTagRequest) (present api.DigestTagResponse, err error) {
	err = r.sendToOwners(ctx, r.Slots, func(shard api.ShardStatus, _ slot.Set) (_ api.RestoreResponse, err error) {
		request.Shard = shard.ID
		present, _, err = callLeader(ctx, r, shard, api.DigestTag, request)
		return present.RestoreResponse, err
	})
	return present, err
}

// compareTag has the leader compare the values only if the stored records differ, because that transfers puts.
func (t *tagsRestorer) compareTag(ctx context.Context, r *restorer, key []byte, puts effects.Effects, digests map[uint64]uint64, present api.DigestTagResponse) error {
	change := TagChange{IsTooLarge: present.IsTooLarge}
	if counts := api.CountKeyChanges(present.Digests, digests); !present.IsTooLarge && counts != (api.KeyChanges{}) {
		compared, err := r.digestPresentTag(ctx, api.DigestTagRequest{TagKey: key, ComparesValues: true, Puts: puts})
		if err != nil {
			return err
		}
		counts = *cmp.Or(compared.Change, &counts)
		change = TagChange{CreatedKeyCount: counts.CreatedCount, ChangedKeyCount: counts.ChangedCount, DeletedKeyCount: counts.DeletedCount}
	}
	if change != (TagChange{}) {
		change.Tag = string(slot.FindHashTag(key))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.summary.TagChanges = append(t.summary.TagChanges, change)
	}
	return nil
}
