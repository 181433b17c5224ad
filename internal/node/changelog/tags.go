package changelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// MaxTagBytes keeps the restore of a tag within one command and one log entry.
	MaxTagBytes = 32 << 20
	// maxSlotTagBytes bounds the selected tags of one slot, which are in memory together.
	maxSlotTagBytes = 4 * MaxTagBytes
	// maxPendingTagBytes bounds the records that wait for a further pass.
	maxPendingTagBytes = 32 << 20
)

var errPassFull = errors.New("the pass has reached its memory limit")

// slotTags holds the unfinished tags of one slot, and the records that have been read for them.
type slotTags struct {
	tagIndexes []int
	// missing has the ranges of the next pass, and fetched those of the earlier ones, by their lower bounds.
	missing, fetched map[string]keyspace.KeyRange
	records          []effects.Operation
	byteCount        int
}

// CollectTags passes the result of keyspace.CollectTag for each of tagKeys to emit, in any order. A tag may have no puts.
// The number of passes over part does not depend on the number of tags: one reads the key records, and one their members.
func CollectTags(
	ctx context.Context, store objectstore.Store, part api.BackupPart, tagKeys [][]byte, emit func(tagIndex int, puts effects.Effects) error,
) error {
	pending := map[slot.ID]*slotTags{}
	for index, key := range tagKeys {
		id := slot.HashKey(key)
		if !part.Slots.Contains(id) {
			return fmt.Errorf("slot %d is not in part %s", id, part.Name)
		} else if pending[id] == nil {
			pending[id] = &slotTags{missing: map[string]keyspace.KeyRange{}, fetched: map[string]keyspace.KeyRange{}}
		}
		pending[id].tagIndexes = append(pending[id].tagIndexes, index)
	}
	for _, s := range pending {
		if err := s.emitCompleteTags(tagKeys, emit); err != nil {
			return err
		}
	}
	for len(pending) > 0 {
		if err := runTagPass(ctx, store, part, pending, func(s *slotTags) error { return s.emitCompleteTags(tagKeys, emit) }); err != nil {
			return err
		}
	}
	return nil
}

// runTagPass reads the missing ranges, and calls finish after each slot. It deletes the finished slots from pending.
func runTagPass(ctx context.Context, store objectstore.Store, part api.BackupPart, pending map[slot.ID]*slotTags, finish func(*slotTags) error) error {
	selection, ids, keptBytes := archive.Selection{Ranges: map[slot.ID][]keyspace.KeyRange{}}, slices.Sorted(maps.Keys(pending)), 0
	for id, s := range pending {
		selection.Slots.Add(id)
		selection.Ranges[id] = slices.SortedFunc(maps.Values(s.missing), func(a, b keyspace.KeyRange) int { return bytes.Compare(a.Lower, b.Lower) })
	}
	finishSlotsBefore := func(limit slot.ID) error {
		for ; len(ids) > 0 && ids[0] < limit; ids = ids[1:] {
			s := pending[ids[0]]
			if err := finish(s); err != nil {
				return err
			} else if len(s.tagIndexes) == 0 {
				delete(pending, ids[0])
				continue
			}
			keptBytes += s.byteCount
			if keptBytes > maxPendingTagBytes {
				return errPassFull
			}
		}
		return nil
	}
	err := ReadPart(ctx, store, part, selection, func(group effects.Group) error {
		if group.Slot >= slot.Count {
			return nil
		} else if err := finishSlotsBefore(group.Slot); err != nil || pending[group.Slot] == nil {
			return err
		}
		return pending[group.Slot].addRecords(group, &selection)
	})
	if err == nil {
		err = finishSlotsBefore(slot.Count)
	}
	if errors.Is(err, errPassFull) {
		return nil
	}
	return err
}

func (s *slotTags) addRecords(group effects.Group, selection *archive.Selection) error {
	for put := range group.Effects.IterateOperations() {
		if selection.HasKey(put.Slot, put.Key) {
			record := slices.Concat(put.Key, put.Value)
			put.Key, put.Value = record[:len(put.Key)], record[len(put.Key):]
			s.records, s.byteCount = append(s.records, put), s.byteCount+len(record)
		}
	}
	if s.byteCount > maxSlotTagBytes {
		return fmt.Errorf("%w of %d MiB for the tags of one slot; restore the whole slot with --slots %d",
			keyspace.ErrTagTooLarge, maxSlotTagBytes>>20, group.Slot)
	}
	return nil
}

// emitCompleteTags follows the read of s.missing, and sets that to the ranges that the remaining tags need.
func (s *slotTags) emitCompleteTags(tagKeys [][]byte, emit func(int, effects.Effects) error) error {
	maps.Copy(s.fetched, s.missing)
	clear(s.missing)
	slices.SortFunc(s.records, func(a, b effects.Operation) int { return bytes.Compare(a.Key, b.Key) })
	var remaining []int
	for _, index := range s.tagIndexes {
		isComplete := true
		puts, _, err := keyspace.CollectTag(tagKeys[index], MaxTagBytes, func(ranges []keyspace.KeyRange, visit func(effects.Operation) error) error {
			for _, r := range ranges {
				if _, isFetched := s.fetched[string(r.Lower)]; !isFetched {
					s.missing[string(r.Lower)], isComplete = r, false
				} else if err := s.visitRange(r, visit); err != nil {
					return err
				}
			}
			return nil
		})
		switch {
		case errors.Is(err, keyspace.ErrTagTooLarge):
			err = fmt.Errorf("%.100q: %w of %d MiB; restore its whole slot with --slots %d",
				slot.FindHashTag(tagKeys[index]), err, MaxTagBytes>>20, slot.HashKey(tagKeys[index]))
		case err == nil && isComplete:
			err = emit(index, puts)
		default:
			remaining = append(remaining, index)
		}
		if err != nil {
			return err
		}
	}
	s.tagIndexes = remaining
	return nil
}

func (s *slotTags) visitRange(r keyspace.KeyRange, visit func(effects.Operation) error) (err error) {
	index := sort.Search(len(s.records), func(i int) bool { return bytes.Compare(s.records[i].Key, r.Lower) >= 0 })
	for ; err == nil && index < len(s.records) && bytes.Compare(s.records[index].Key, r.Upper) < 0; index++ {
		err = visit(s.records[index])
	}
	return err
}
