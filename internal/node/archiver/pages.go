package archiver

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	// pageInterval is the least time that a page covers while its reader keeps up.
	pageInterval = 100 * time.Millisecond
	// maxScannedBytes of log end a page that selects little.
	maxScannedBytes = 16 << 20
	// gapConfirmations allows for a listing of a directory that has missed a concurrent write.
	gapConfirmations = 2
)

// serveLogPage reads the replica's log if that has the changes of some of the slots, and otherwise the archive.
func (a *Archiver) serveLogPage(ctx context.Context, request api.LogPageRequest) (page api.LogPage, err error) {
	c, err := a.getCoordinator(request.Shard)
	if err != nil {
		return page, err
	} else if request.Slots.IsEmpty() || request.MaxBytes <= 0 {
		return page, errors.New("the request selects no slots or no bytes")
	} else if request.After == 0 {
		return c.readPresent(ctx, request)
	}
	if !c.selectLoggedSlots(c.Driver.GetArchiveState(), &request).IsEmpty() {
		if err := c.awaitLaterEntry(ctx, request.After); err != nil {
			return page, err
		}
		page, err = c.readLoggedPage(request)
		if !errors.Is(err, replica.ErrCompacted) {
			return page, err
		}
	}
	return c.readArchivedPage(ctx, request)
}

func (c *coordinator) readPresent(ctx context.Context, request api.LogPageRequest) (api.LogPage, error) {
	closed, err := c.leader.AdvanceClosedPosition(ctx)
	request.After = closed.Timestamp
	request.Slots = c.selectLoggedSlots(c.Driver.GetArchiveState(), &request)
	if err == nil && request.Slots.IsEmpty() {
		err = transport.Errorf(transport.CodeUnavailable, "shard %d does not archive the slots", c.Shard.ID())
	}
	return (&changelog.PageBuilder{Request: &request}).BuildPage(closed.Timestamp), err
}

// selectLoggedSlots returns the requested slots that have had all their changes since request.After in this shard's log.
func (c *coordinator) selectLoggedSlots(state *protocol.ArchiveState, request *api.LogPageRequest) (slots slot.Set) {
	p := progress{state.Progress}
	if p.RunID != c.target.RunID || p.Generation != c.Shard.GetReplica().GetStatus().Generation {
		return slots
	}
	slots = changelog.SelectContinuedSlots(&p.Span, request.After)
	if p.SlotsSince <= request.After {
		slots = p.Span.Slots
	}
	for _, change := range state.Changes {
		p.startSpan(change)
		slots = slots.Intersect(p.Span.Kept).Union(changelog.SelectContinuedSlots(&p.Span, request.After))
	}
	return slots.Intersect(request.Slots)
}

// awaitLaterEntry makes the log cover pageInterval after a timestamp. The readers of an idle shard share its empty entries.
func (c *coordinator) awaitLaterEntry(ctx context.Context, after hlc.Timestamp) error {
	timestamps := c.Shard.GetClock()
	if err := clock.Sleep(ctx, min(after.AddDuration(pageInterval).GetDurationSince(timestamps.ReadPhysicalTime()), pageInterval)); err != nil {
		return err
	}
	closed := c.Shard.GetClosedPosition().Timestamp
	if closed > after && timestamps.ReadPhysicalTime().GetDurationSince(closed) < pageInterval/2 {
		return nil
	}
	_, err := c.leader.AdvanceClosedPosition(ctx)
	return err
}

// readLoggedPage fails with replica.ErrCompacted if only the archive can have the changes.
func (c *coordinator) readLoggedPage(request api.LogPageRequest) (page api.LogPage, _ error) {
	// The state is read after the applied index, so it has every change of ownership up to that.
	lastIndex := c.Shard.Store().GetAppliedIndex()
	state := c.Driver.GetArchiveState()
	if request.Slots = c.selectLoggedSlots(state, &request); request.Slots.IsEmpty() {
		return page, replica.ErrCompacted
	}
	var buffer raftlog.ReadBuffer
	index := c.findEntry(&buffer, request.After, lastIndex)
	if state.Progress.Timestamp <= request.After {
		index = max(index, state.Progress.Index)
	}
	builder, through := &changelog.PageBuilder{Request: &request}, request.After
	for byteCount := 0; index < lastIndex && !builder.IsFull() && (byteCount < maxScannedBytes || through == request.After); {
		entries, err := c.Shard.GetReplica().ReadEntries(&buffer, index+1, lastIndex, logReadBytes)
		if err != nil {
			return page, err
		} else if len(entries) == 0 {
			break
		}
		for _, entry := range entries {
			index, byteCount = entry.Index, byteCount+len(entry.Data)
			if timestamp := shard.DecodeTimestamp(entry.Data); timestamp > request.After {
				through = timestamp
				for group := range shard.DecodeEffects(entry.Data).IterateGroups() {
					if group.Slot != lsm.MetadataSlot {
						builder.AddChange(changelog.Change{Timestamp: timestamp, Group: group})
					}
				}
				document, err := decodeCatalog(entry.Index, entry.Data)
				if err != nil {
					return page, err
				}
				builder.AddChange(changelog.Change{Timestamp: timestamp, Group: changelog.EncodeCatalog(document)})
			}
		}
	}
	return builder.BuildPage(through), nil
}

// findEntry returns the index of a late entry whose timestamp is at most timestamp, or 0 if the log has none.
func (c *coordinator) findEntry(buffer *raftlog.ReadBuffer, timestamp hlc.Timestamp, lastIndex uint64) (found uint64) {
	isTooEarly := func(distance int) bool {
		index := lastIndex - min(uint64(distance), lastIndex)
		entries, err := c.Shard.GetReplica().ReadEntries(buffer, max(index, 1), lastIndex, 0)
		if err != nil || len(entries) == 0 || index == 0 {
			return true
		}
		logged := shard.DecodeTimestamp(entries[0].Data)
		if logged != 0 && logged <= timestamp {
			found = max(found, index)
		}
		return logged != 0 && logged <= timestamp
	}
	distance := 1
	for !isTooEarly(distance) {
		distance *= 4
	}
	sort.Search(distance, isTooEarly)
	return found
}

// readArchivedPage lists the archive again unless the last listing has the changes.
func (c *coordinator) readArchivedPage(ctx context.Context, request api.LogPageRequest) (page api.LogPage, err error) {
	if reader := c.lastReader.Load(); reader != nil {
		if page, err := reader.ReadPage(ctx, request); err == nil {
			return page, nil
		}
	}
	for range gapConfirmations {
		var reader *changelog.Reader
		reader, err = c.readArchive(ctx)
		if err == nil {
			page, err = reader.ReadPage(ctx, request)
		}
		if !errors.Is(err, changelog.ErrGap) {
			return page, err
		}
	}
	// A directory that was unmounted meanwhile looks empty.
	if _, openErr := c.locations.openRoot(ctx, c.target); openErr != nil {
		return page, fmt.Errorf("read the changes after %s: %w", request.After, openErr)
	}
	return api.LogPage{Gap: err.Error()}, nil
}
