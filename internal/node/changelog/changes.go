package changelog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// firstReadBytes usually covers the index, and all of a small segment.
	firstReadBytes = 32 << 10
	// maxSkippedBytes between two selected blocks cost less than another request.
	maxSkippedBytes = 256 << 10
	// The concurrent fetches have about fetchBudgetBytes together.
	fetchBudgetBytes     = 4 << 20
	maxConcurrentFetches = 32
)

// Filter selects the changes of Slots, the loaded scripts if HasScripts, and the catalogs if HasCatalog.
type Filter struct {
	Slots      slot.Set
	HasScripts bool
	HasCatalog bool
}

func (f *Filter) overlapsSlots(first, last slot.ID) bool {
	if f.HasScripts && last == storage.ScriptSlot || f.HasCatalog && last == storage.MetadataSlot {
		return true
	} else if first == last || first >= slot.Count {
		return f.Slots.Contains(first)
	}
	next, isFound := f.Slots.FindNext(first)
	return isFound && next <= last
}

// fetchedSegment holds the selected blocks of a segment, of which the changes in (after, through] count.
type fetchedSegment struct {
	name                  string
	start, after, through hlc.Timestamp
	// prefix is the start of the file. starts and ends are the offsets of the blocks of headers.
	prefix       []byte
	headers      []blockHeader
	starts, ends []int64
	// blocks is nil until fetchBlocks.
	blocks [][]byte
	// reservedBytes is the segment's share of the budget.
	reservedBytes int64
}

// ReadChanges passes the selected changes of ranges to visit, each once, and those of a slot in commit order.
// A change has passed its checksum, and is valid during the call.
func ReadChanges(ctx context.Context, store objectstore.Store, ranges []api.LogRange, filter *Filter, visit func(Change) error) error {
	var lastFetchBytes atomic.Int64
	lastFetchBytes.Store(fetchBudgetBytes)
	// The last size may be far below the next ones, so a segment that does not fit the budget is fetched only in its turn.
	budget := semaphore.NewWeighted(2 * fetchBudgetBytes)
	tasks := func(yield func(concurrent.Task[*fetchedSegment]) bool) {
		for _, r := range ranges {
			after := r.After
			for _, segment := range r.Segments {
				fetched := &fetchedSegment{name: formatSegmentPath(r.Span, segment), start: segment.Start, after: after, through: r.Through}
				after = max(after, segment.End)
				if !yield(func(ctx context.Context) (*fetchedSegment, error) {
					byteCount, err := fetched.selectBlocks(ctx, store, segment, filter)
					lastFetchBytes.Store(byteCount)
					if err == nil && budget.TryAcquire(byteCount) {
						fetched.reservedBytes, err = byteCount, fetched.fetchBlocks(ctx, store)
					}
					return fetched, err
				}) {
					return
				}
			}
		}
	}
	getLimit := func() int { return int(min(fetchBudgetBytes/(lastFetchBytes.Load()+1)+1, maxConcurrentFetches)) }
	var buffer []byte
	err := concurrent.RunOrdered(ctx, tasks, getLimit, func(fetched *fetchedSegment) (err error) {
		defer func() { budget.Release(fetched.reservedBytes) }()
		if fetched.blocks == nil {
			if err := fetched.fetchBlocks(ctx, store); err != nil {
				return err
			}
		}
		for i, compressed := range fetched.blocks {
			buffer, err = decompressBlock(buffer, compressed, fetched.headers[i])
			if err != nil {
				return newDamageError(fetched.name, err)
			}
			if err := fetched.visitBlock(buffer, filter, visit); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return err
}

func (s *fetchedSegment) visitBlock(block []byte, filter *Filter, visit func(Change) error) error {
	for len(block) > 0 {
		timestamp, id, encoded, rest, err := cutChange(block, s.start)
		if err != nil {
			return newDamageError(s.name, err)
		}
		block = rest
		if timestamp <= s.after || timestamp > s.through || !filter.overlapsSlots(id, id) {
			continue
		}
		if err := encoded.Validate(); err != nil {
			return newDamageError(s.name, err)
		}
		for group := range encoded.IterateGroups() {
			if group.Slot != id {
				return newDamageError(s.name, errMalformedChange)
			}
			if err := visit(Change{timestamp, group}); err != nil {
				return err
			}
		}
	}
	return nil
}

// readIndex also returns the prefix of the file that it has read.
func (s *fetchedSegment) readIndex(ctx context.Context, store objectstore.Store, segment api.Segment) (_ []blockHeader, prefix []byte, _ error) {
	prefix, err := store.Read(ctx, s.name, 0, firstReadBytes)
	if err != nil {
		return nil, nil, err
	}
	blockCount, err := decodeHeader(prefix, segment)
	if err != nil {
		return nil, nil, newDamageError(s.name, err)
	}
	if indexBytes := computeIndexBytes(blockCount); indexBytes > len(prefix) {
		prefix, err = store.Read(ctx, s.name, 0, int64(indexBytes))
		if err != nil {
			return nil, nil, err
		}
	}
	headers, err := decodeIndex(prefix, blockCount)
	return headers, prefix, newDamageError(s.name, err)
}

// selectBlocks reads the index, and returns the number of bytes that fetchBlocks will hold.
func (s *fetchedSegment) selectBlocks(ctx context.Context, store objectstore.Store, segment api.Segment, filter *Filter) (byteCount int64, _ error) {
	headers, prefix, err := s.readIndex(ctx, store, segment)
	if err != nil {
		return 0, err
	}
	s.prefix = prefix
	offset := int64(computeIndexBytes(len(headers)))
	for _, header := range headers {
		if filter.overlapsSlots(header.FirstSlot, header.LastSlot) {
			s.headers, s.starts, s.ends = append(s.headers, header), append(s.starts, offset), append(s.ends, offset+int64(header.Length))
		}
		offset += int64(header.Length)
	}
	for first, last := range s.iterateRuns {
		byteCount += s.ends[last] - s.starts[first]
	}
	return byteCount, nil
}

// iterateRuns yields the first and last index of each run of nearby selected blocks.
func (s *fetchedSegment) iterateRuns(yield func(first, last int) bool) {
	for first, last := 0, 0; first < len(s.starts); first = last + 1 {
		for last = first; last+1 < len(s.starts) && s.starts[last+1]-s.ends[last] <= maxSkippedBytes; {
			last++
		}
		if !yield(first, last) {
			return
		}
	}
}

// fetchBlocks reads each run with one request.
func (s *fetchedSegment) fetchBlocks(ctx context.Context, store objectstore.Store) (err error) {
	for first, last := range s.iterateRuns {
		data, dataOffset := s.prefix, int64(0)
		if s.ends[last] > int64(len(s.prefix)) {
			dataOffset = s.starts[first]
			data, err = store.Read(ctx, s.name, dataOffset, max(s.ends[last]-dataOffset, 1))
			if err != nil {
				return err
			} else if dataOffset+int64(len(data)) < s.ends[last] {
				return newDamageError(s.name, fmt.Errorf("it ends before offset %d", s.ends[last]))
			}
		}
		for i := first; i <= last; i++ {
			s.blocks = append(s.blocks, data[s.starts[i]-dataOffset:s.ends[i]-dataOffset])
		}
	}
	return nil
}
