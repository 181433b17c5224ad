package pointread

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

const (
	// A scan that reaches a table's third block reads readAheadBytes at a time, up to its upper bound.
	minSequentialBlockCount = 2
	readAheadBytes          = 256 << 10
	// It takes them from the page cache in chunks that fit the CPU cache.
	chunkBytes = 64 << 10
)

// runCursor yields the newest entry of each key of one sorted run below upper.
type runCursor struct {
	age       int       // the index of the run
	tables    sortedRun // the current one first
	upper     []byte
	scheduler deviceread.Scheduler
	// key is nil at the end.
	key, value []byte
	outcome    lookupOutcome

	// limit is the lower of upper and the current table's limit.
	limit    []byte
	position blockPosition
	// decompressed is the buffer of iterator, or nil if that reads chunk.
	decompressed []byte
	// chunk holds the stored bytes of the current table from chunkOffset on.
	chunk       []byte
	chunkOffset uint64
	iterator    rowblk.Iter
	// blockCount blocks of the current table have been read, and its bytes below prefetchedEnd requested.
	blockCount    int
	prefetchedEnd uint64
	keyBuffer     []byte
}

var runCursorPool = sync.Pool{New: func() any { return new(runCursor) }}

func newRunCursor(age int, tables sortedRun, upper []byte, scheduler deviceread.Scheduler) *runCursor {
	c := runCursorPool.Get().(*runCursor)
	c.age, c.tables, c.upper, c.scheduler = age, tables, upper, scheduler
	return c
}

func (c *runCursor) release() {
	bytepool.Put(c.decompressed)
	bytepool.Put(c.chunk)
	c.tables, c.upper, c.limit, c.decompressed, c.chunk, c.value, c.position = nil, nil, nil, nil, nil, nil, blockPosition{}
	c.scheduler = nil
	runCursorPool.Put(c)
}

func (c *runCursor) precedes(other *runCursor) bool {
	order := bytes.Compare(c.key, other.key)
	return order < 0 || order == 0 && c.age < other.age
}

// seekGE moves to the first key from target on, in the current table or a later one.
func (c *runCursor) seekGE(target []byte) error {
	for c.key = nil; len(c.tables) > 0; c.tables = c.tables[1:] {
		t := &c.tables[0]
		// The file of a partly excised table also holds keys outside it.
		if c.limit = c.upper; bytes.Compare(t.limit, c.upper) < 0 {
			c.limit = t.limit
		}
		if bytes.Compare(target, t.smallest) < 0 {
			target = t.smallest
		}
		c.blockCount, c.prefetchedEnd, c.chunk = 0, 0, c.chunk[:0]
		var err error
		if c.position, err = t.file.findDataBlock(c.scheduler, target); err == nil {
			err = c.loadBlocks(target)
		}
		if err != nil || c.key != nil {
			return t.file.describeError(err)
		}
	}
	return nil
}

// advance requires a current key.
func (c *runCursor) advance() (err error) {
	entry := c.iterator.Next()
	for entry != nil && bytes.Equal(entry.K.UserKey, c.key) {
		entry = c.iterator.Next()
	}
	if entry != nil {
		c.takeEntry()
	} else if c.position, err = c.tables[0].file.findNextBlock(c.scheduler, c.position); err == nil {
		// The older entries of a key may continue in the next block.
		c.keyBuffer = append(c.key, 0)
		err = c.loadBlocks(c.keyBuffer)
	}
	if err != nil || c.key != nil {
		return c.tables[0].file.describeError(err)
	}
	c.tables = c.tables[1:]
	return c.seekGE(nil)
}

// loadBlocks moves to the first key from target on, from the block at c.position to the end of the table.
func (c *runCursor) loadBlocks(target []byte) (err error) {
	f := c.tables[0].file
	for c.key = nil; c.position.isValid() && err == nil; c.position, err = f.findNextBlock(c.scheduler, c.position) {
		handle := c.position.getHandle()
		if c.blockCount++; c.blockCount > minSequentialBlockCount && handle.Offset >= c.prefetchedEnd {
			if err := c.readAhead(f, handle.Offset); err != nil {
				return err
			}
		}
		if err := c.openBlock(f, handle); err != nil {
			return err
		} else if c.iterator.SeekGE(target, 0) != nil {
			c.takeEntry()
			return nil
		}
	}
	return err
}

func (c *runCursor) openBlock(f *tableFile, handle block.Handle) error {
	bytepool.Put(c.decompressed)
	c.decompressed = nil
	if end := handle.Offset + handle.Length + block.TrailerLen; len(c.chunk) == 0 || end > c.chunkOffset+uint64(len(c.chunk)) {
		bytepool.Put(c.chunk)
		end = max(end, min(c.prefetchedEnd, handle.Offset+chunkBytes, uint64(f.dataBytes)))
		c.chunk, c.chunkOffset = borrowBytes(int(end-handle.Offset)), handle.Offset
		if err := f.readAt(c.scheduler, c.chunk, int64(handle.Offset)); err != nil {
			return err
		}
	}
	contents, isBorrowed, err := f.decodeBlock(c.chunk[handle.Offset-c.chunkOffset:], handle)
	if err != nil {
		return err
	} else if isBorrowed {
		c.decompressed = contents
	}
	return openBlock(&c.iterator, contents, true)
}

func (c *runCursor) readAhead(f *tableFile, offset uint64) error {
	last, err := f.findDataBlock(c.scheduler, c.limit)
	if err != nil {
		return err
	}
	if c.prefetchedEnd = offset + readAheadBytes; last.isValid() {
		handle := last.getHandle()
		c.prefetchedEnd = min(c.prefetchedEnd, handle.Offset+handle.Length+block.TrailerLen)
	}
	return f.reader.descriptors.useFile(&f.descriptor, func(file vfs.File) error {
		deviceread.Prefetch(c.scheduler, file, int64(offset), int64(c.prefetchedEnd-offset))
		return nil
	})
}

// takeEntry copies the iterator's key, which its next move overwrites.
func (c *runCursor) takeEntry() {
	if entry := c.iterator.KV(); bytes.Compare(entry.K.UserKey, c.limit) < 0 {
		c.keyBuffer = append(c.keyBuffer[:0], entry.K.UserKey...)
		c.key, c.value, c.outcome = c.keyBuffer, entry.InPlaceValue(), classifyEntry(entry.Kind())
	} else {
		c.key = nil
	}
}
