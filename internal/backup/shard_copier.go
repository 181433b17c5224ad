package backup

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/admin"
	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/transport"
)

// partTargetBytes is the size after which a part ends at the next slot. A failure repeats one part.
const partTargetBytes = 32 << 20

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
	if _, err := copyPage(ctx, c, api.ReadSnapshotScripts, c.snapshot); err != nil {
		return err
	}
	if c.open != nil {
		if err := c.finishPart(slot.Set{}); err != nil {
			return err
		}
	}
	request := api.ReadSnapshotRequest{SnapshotPageRequest: api.SnapshotPageRequest{SnapshotID: c.snapshot}, Slots: c.remaining}
	for {
		next, err := copyPage(ctx, c, api.ReadSnapshot, request)
		if err != nil {
			return err
		} else if next == nil {
			return c.finishPart(c.remaining)
		}
		request.Start = *next
	}
}

func copyPage[Request any](
	ctx context.Context, c *shardCopier, method transport.Method[Request, api.RecordPage], request Request,
) (next *api.SnapshotCursor, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page, err := admin.CallNode(ctx, c.client, c.address, method, request)
	if err == nil && xxh3.Hash(page.Puts) != page.Checksum {
		err = fmt.Errorf("a page from node %s fails its checksum", c.address)
	} else if err == nil {
		err = storage.Effects(page.Puts).Validate()
	}
	if err != nil {
		return nil, nodeError{err}
	}
	for group := range storage.Effects(page.Puts).IterateGroups() {
		if err := c.writeGroup(group); err != nil {
			return nil, err
		}
	}
	c.meter.addProgress(0, int64(len(page.Puts)))
	return page.Next, nil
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
