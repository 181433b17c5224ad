package archiver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/changelog"
)

// bucketCheckInterval saves most billed reads of the ID file. A directory is checked at each use, because it may have been unmounted.
const bucketCheckInterval = time.Minute

type openLocation struct {
	target    catalog.ArchiveTarget
	root      objectstore.Root
	checkedAt time.Time
}

// locationCache keeps the connections to the last target.
type locationCache struct{ last atomic.Pointer[openLocation] }

// writeToRoot also checks the location after write, which would otherwise succeed on the mount point of a directory that has just been unmounted.
func (c *locationCache) writeToRoot(ctx context.Context, target catalog.ArchiveTarget, write func(objectstore.Root) error) error {
	root, err := c.openRoot(ctx, target)
	if err == nil {
		err = write(root)
	}
	if err == nil {
		_, err = c.openRoot(ctx, target)
	}
	return err
}

// openRoot fails unless the location of target holds its archive.
func (c *locationCache) openRoot(ctx context.Context, target catalog.ArchiveTarget) (objectstore.Root, error) {
	last := c.last.Load()
	if last == nil || last.target != target {
		root, err := objectstore.Open(target.Location)
		if err != nil {
			return nil, err
		}
		last = &openLocation{target: target, root: timedRoot{root}}
		c.last.Store(last)
	}
	if target.Location.IsS3() && time.Since(last.checkedAt) < bucketCheckInterval {
		return last.root, nil
	}
	id, err := changelog.ReadArchiveID(ctx, last.root)
	if err != nil {
		return nil, fmt.Errorf("open archive %s: %w", target.Location.Path, err)
	} else if id != target.ArchiveID {
		return nil, fmt.Errorf("%s holds another archive", target.Location.Path)
	}
	c.last.Store(&openLocation{target, last.root, time.Now()})
	return last.root, nil
}
