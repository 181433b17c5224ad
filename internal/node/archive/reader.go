package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"strings"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// windowBytes is the compressed size of the chunks that are fetched together.
	windowBytes        = 4 << 20
	maxConcurrentReads = 4
)

// Selection names the records to read. Scripts are always selected.
type Selection struct {
	Slots slot.Set
	// Ranges, unless nil, lets a reader skip the chunks outside it. It may still deliver other records.
	// The ranges of each slot are sorted and disjoint.
	Ranges map[slot.ID][]keyspace.KeyRange
}

// findRange returns the first range of slot id that ends after key.
func (s *Selection) findRange(id slot.ID, key []byte) (_ keyspace.KeyRange, isFound bool) {
	ranges := s.Ranges[id]
	index := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(key, ranges[i].Upper) < 0 })
	if index == len(ranges) {
		return keyspace.KeyRange{}, s.Ranges == nil
	}
	return ranges[index], true
}

// HasKey reports whether Ranges is nil or contains key.
func (s *Selection) HasKey(id slot.ID, key []byte) bool {
	next, isFound := s.findRange(id, key)
	return isFound && bytes.Compare(key, next.Lower) >= 0
}

func (s *Selection) hasSlot(id slot.ID) bool { return id == storage.ScriptSlot || s.Slots.Contains(id) }

// ReadPart calls visit with the selected puts of part in order. Each group has passed its checksum, and
// is valid during the call. If the whole part is selected, its totals are checked after the last one.
func ReadPart(ctx context.Context, store objectstore.Store, part api.BackupPart, selection Selection, visit func(effects.Group) error) error {
	var actual api.BackupPart
	visitChecked := func(group effects.Group) error {
		actual.RecordBytes += int64(len(group.Effects))
		for put := range group.Effects.IterateOperations() {
			if put.Kind != effects.OperationPut {
				return newDamageError(part.Name, fmt.Errorf("slot %d has an operation of kind %d, expected a put", group.Slot, put.Kind))
			} else if err := countRecord(&actual, group.Slot, put.Key, put.Value); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return visit(group)
	}
	read := readStream
	if strings.HasSuffix(part.Name, indexSuffix) {
		read = readChunks
	}
	if err := read(ctx, store, part, selection, visitChecked); err != nil {
		return err
	}
	isWhole := selection.Ranges == nil && selection.Slots.ContainsAll(part.Slots)
	if isWhole && (actual.KeyCount != part.KeyCount || actual.RecordBytes != part.RecordBytes) {
		return newDamageError(part.Name, fmt.Errorf("it has %d keys in %d bytes, expected %d in %d", actual.KeyCount, actual.RecordBytes, part.KeyCount, part.RecordBytes))
	}
	return nil
}

// CheckPart reads slots of part, and returns the totals of each.
func CheckPart(ctx context.Context, store objectstore.Store, part api.BackupPart, slots slot.Set, onProgress func(recordBytes int)) (map[slot.ID]api.SlotTotals, error) {
	return MeasureRecords(part.Name, onProgress, func(visit func(effects.Group) error) error {
		return ReadPart(ctx, store, part, Selection{Slots: slots}, visit)
	})
}

// MeasureRecords returns the totals of each slot whose ordered puts read visits. Scripts may be in any order, and have no StoredBytes.
// Errors name the records as partName.
func MeasureRecords(partName string, onProgress func(recordBytes int), read func(visit func(effects.Group) error) error) (map[slot.ID]api.SlotTotals, error) {
	totals := map[slot.ID]api.SlotTotals{}
	estimator := storage.NewTableSizeEstimator()
	err := read(func(group effects.Group) error {
		total := totals[group.Slot]
		total.RecordBytes += int64(len(group.Effects))
		for put := range group.Effects.IterateOperations() {
			if group.Slot == storage.ScriptSlot {
				break // A replay yields scripts in load order and with repetitions, which the estimator refuses.
			} else if _, isKeyRecord := keyspace.ParseUserKey(put.Key); isKeyRecord && group.Slot < slot.Count {
				total.KeyCount++
			}
			if err := estimator.AddRecord(group.Slot, put.Key, put.Value); err != nil {
				return newDamageError(partName, err)
			}
		}
		totals[group.Slot] = total
		onProgress(len(group.Effects))
		return nil
	})
	bytesBySlot, finishErr := estimator.FinishTable()
	for id, total := range totals {
		total.StoredBytes = bytesBySlot[id]
		totals[id] = total
	}
	return totals, cmp.Or(err, finishErr)
}

// readChunks reads a part of format version 2.
func readChunks(ctx context.Context, store objectstore.Store, part api.BackupPart, selection Selection, visit func(effects.Group) error) error {
	x, err := readIndex(ctx, store, "", part)
	if err != nil {
		return err
	}
	return x.visitChunks(ctx, store, x.selectChunks(selection), func(c chunk, records effects.Effects) error {
		for group := range records.IterateGroups() {
			if group.Slot != c.Slot {
				return newDamageError(part.Name, fmt.Errorf("a chunk of slot %d holds slot %d", c.Slot, group.Slot))
			} else if err := visit(group); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitChunks calls visit with the records of each chunk, which have passed its hash and are valid during the call.
func (x *index) visitChunks(ctx context.Context, store objectstore.Store, chunks []chunk, visit func(chunk, effects.Effects) error) error {
	var records []byte
	for len(chunks) > 0 {
		blocks, err := x.fetchWindow(ctx, store, chunks)
		if err != nil {
			return err
		}
		for i, block := range blocks {
			if records, err = decodeChunk(records, block, chunks[i]); err != nil {
				return newDamageError(x.Packs[chunks[i].PackIndex].getPath(), fmt.Errorf("the chunk at offset %d: %w", chunks[i].Offset, err))
			} else if err := visit(chunks[i], records); err != nil {
				return err
			}
		}
		chunks = chunks[len(blocks):]
	}
	return nil
}

func (x *index) selectChunks(selection Selection) (selected []chunk) {
	for i, c := range x.Chunks {
		isLastOfSlot := i+1 == len(x.Chunks) || x.Chunks[i+1].Slot != c.Slot
		next, isFound := selection.findRange(c.Slot, c.FirstKey)
		if selection.hasSlot(c.Slot) && isFound && (isLastOfSlot || bytes.Compare(x.Chunks[i+1].FirstKey, next.Lower) >= 0) {
			selected = append(selected, c)
		}
	}
	return selected
}

// fetchWindow returns the blocks of the first chunks. It reads each of their packs once, because the
// chunks of an incremental backup alternate between packs.
func (x *index) fetchWindow(ctx context.Context, store objectstore.Store, chunks []chunk) (blocks [][]byte, _ error) {
	chunkIndexesByPack := map[int][]int{}
	count := 0
	for byteCount := int64(0); count < len(chunks) && byteCount < windowBytes; count++ {
		c := chunks[count]
		chunkIndexesByPack[c.PackIndex], byteCount = append(chunkIndexesByPack[c.PackIndex], count), byteCount+c.Length
	}
	blocks = make([][]byte, count)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for packIndex, chunkIndexes := range chunkIndexesByPack {
		reads.Go(func() error {
			start, end := x.Packs[packIndex].FileBytes, int64(0)
			for _, i := range chunkIndexes {
				start, end = min(start, chunks[i].Offset), max(end, chunks[i].Offset+chunks[i].Length)
			}
			span, err := readObject(ctx, store, x.Packs[packIndex].getPath(), start, end-start)
			if err != nil {
				return err
			} else if int64(len(span)) != end-start {
				return newDamageError(x.Packs[packIndex].getPath(), fmt.Errorf("it ends before offset %d", end))
			}
			for _, i := range chunkIndexes {
				blocks[i] = bytes.Clone(span[chunks[i].Offset-start:][:chunks[i].Length]) // The rest of span can be freed.
			}
			return nil
		})
	}
	return blocks, reads.Wait()
}

func decodeChunk(buffer, block []byte, c chunk) (records []byte, err error) {
	if length, err := s2.DecodedLen(block); err != nil || length > maxChunkBytes {
		return nil, errors.New("its length is invalid")
	}
	if records, err = s2.Decode(buffer[:cap(buffer)], block); err != nil {
		return nil, err
	} else if hashChunk(records) != c.Hash {
		return nil, errors.New("it fails its hash")
	}
	return records, effects.Effects(records).Validate()
}
