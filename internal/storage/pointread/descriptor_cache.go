package pointread

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// descriptor is a file that is opened on demand. A table's metadata outlives it, so reopening reads nothing.
type descriptor struct {
	path string
	// mutex is shared while file is read, and exclusive while it is opened or closed.
	mutex        sync.RWMutex
	file         vfs.File // nil while closed
	isReferenced atomic.Bool
}

// descriptorCache closes the oldest descriptor that was not read since its last turn. It exceeds
// capacity only by descriptors that are being read.
type descriptorCache struct {
	fs       vfs.FS
	capacity int

	mutex sync.Mutex
	queue []*descriptor
}

// useFile calls use while d is open.
func (c *descriptorCache) useFile(d *descriptor, use func(vfs.File) error) error {
	// use may park its coroutine, so it must not hold the exclusive lock.
	for d.mutex.RLock(); d.file == nil; d.mutex.RLock() {
		d.mutex.RUnlock()
		if err := c.openFile(d); err != nil {
			return err
		}
	}
	defer d.mutex.RUnlock()
	if !d.isReferenced.Load() {
		d.isReferenced.Store(true)
	}
	return use(d.file)
}

func (c *descriptorCache) openFile(d *descriptor) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.file != nil {
		return nil
	}
	file, err := c.fs.Open(d.path)
	if err != nil {
		return err
	}
	d.file = integrity.WithoutBlockChecks(file) // This package checks each block itself.
	d.isReferenced.Store(true)
	return c.insert(d)
}

func (c *descriptorCache) insert(added *descriptor) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for turnCount := 2 * len(c.queue); len(c.queue) >= c.capacity && turnCount > 0; turnCount-- {
		oldest := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if oldest.isReferenced.Swap(false) || !oldest.mutex.TryLock() {
			c.queue = append(c.queue, oldest)
			continue
		}
		err, oldest.file = errors.Join(err, oldest.file.Close()), nil
		oldest.mutex.Unlock()
	}
	c.queue = append(c.queue, added)
	return err
}

// remove closes d after its last use.
func (c *descriptorCache) remove(d *descriptor) error {
	c.mutex.Lock()
	c.queue = slices.DeleteFunc(c.queue, func(queued *descriptor) bool { return queued == d })
	file := d.file
	d.file = nil
	c.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
