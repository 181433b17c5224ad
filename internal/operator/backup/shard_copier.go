package backup

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

// partTargetBytes is the size after which a part ends at the next slot. A failure repeats one part.
const partTargetBytes = 32 << 20

// prefetchedPageCount lets reading continue while a part is compressed and synced.
const prefetchedPageCount = 8

// nodeError is a failure to read from a node, as opposed to a failure to write the backup.
type nodeError struct{ error }

// shardCopier writes the claimed slots of one pinned state to parts.
type shardCopier struct {
	*creator
	address  string
	snapshot api.SnapshotID
	// remaining holds the claimed slots that are in no finished part.
	remaining slot.Set
	open      *partWriter
	lastSlot  slot.ID
}

func (c *shardCopier) copyClaimedSlots(ctx context.Context) error {
	if c.remaining.IsEmpty() {
		return nil
	}
	defer func() {
		if c.open != nil {
			c.open.discard()
		}
	}()
	// The scripts come first, so that no finished slot lacks them.
	if err := c.copyScripts(ctx); err != nil {
		return err
	}
	pages, slots := make(chan api.RecordPage, prefetchedPageCount), c.remaining
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pages)
		return c.fetchRecords(ctx, slots, pages)
	})
	group.Go(func() error {
		for page := range pages {
			if err := c.writePage(page); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return c.finishPart(c.remaining)
}

func (c *shardCopier) copyScripts(ctx context.Context) error {
	for next := (&api.SnapshotCursor{Slot: storage.ScriptSlot}); next != nil; {
		page, err := fetchPage(ctx, c, api.ReadSnapshotScripts, api.SnapshotPageRequest{SnapshotID: c.snapshot, Start: *next})
		if err != nil {
			return err
		} else if err := c.writePage(page); err != nil {
			return err
		}
		next = page.Next
	}
	if c.open == nil {
		return nil
	}
	return c.finishPart(slot.Set{})
}

// fetchRecords sends all records of slots to pages, in order.
func (c *shardCopier) fetchRecords(ctx context.Context, slots slot.Set, pages chan<- api.RecordPage) error {
	request := api.ReadSnapshotRequest{SnapshotPageRequest: api.SnapshotPageRequest{SnapshotID: c.snapshot}, Slots: slots}
	for {
		page, err := fetchPage(ctx, c, api.ReadSnapshot, request)
		if err != nil {
			return err
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if page.Next == nil {
			return nil
		}
		request.Start = *page.Next
	}
}

func fetchPage[Request any](
	ctx context.Context, c *shardCopier, method transport.Method[Request, api.RecordPage], request Request,
) (api.RecordPage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page, err := admin.CallNode(ctx, c.client, c.address, method, request)
	if err == nil && xxh3.Hash(page.Puts) != page.Checksum {
		err = fmt.Errorf("a page from node %s fails its checksum", c.address)
	} else if err == nil {
		err = storage.Effects(page.Puts).Validate()
	}
	if err != nil {
		return page, nodeError{err}
	}
	return page, nil
}

func (c *shardCopier) writePage(page api.RecordPage) error {
	for group := range storage.Effects(page.Puts).IterateGroups() {
		if err := checkGroup(group); err != nil {
			return err
		} else if err := c.writeGroup(group); err != nil {
			return err
		}
	}
	c.meter.addProgress(0, int64(len(page.Puts)))
	return nil
}

func (c *shardCopier) writeGroup(group storage.Group) error {
	if c.open != nil && c.open.part.RecordBytes >= partTargetBytes && group.Slot != c.lastSlot {
		if err := c.finishPart(c.remaining.Intersect(slot.NewRangeSet(0, c.lastSlot))); err != nil {
			return err
		}
	}
	if err := c.openPart(); err != nil {
		return err
	}
	c.lastSlot = group.Slot
	return c.open.writeGroup(group)
}

func (c *shardCopier) openPart() (err error) {
	if c.open == nil {
		c.open, err = createPart(c.Directory, Part{Name: c.allocatePartName(), Shard: c.snapshot.Shard, Index: c.snapshot.Index})
	}
	return err
}

func (c *shardCopier) finishPart(slots slot.Set) error {
	if err := c.openPart(); err != nil {
		return err
	}
	part, err := c.open.finish(slots)
	if err != nil {
		return err
	}
	c.open, c.remaining = nil, c.remaining.Subtract(slots)
	c.addPart(part)
	return nil
}
