// Package deviceread schedules the reads of immutable files that miss the page cache: it enlarges
// those that lie close together, and lets other goroutines run while they wait. See journal/device-reads.md.
package deviceread

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxRequestBytes bounds one request. A larger one would delay the log's fdatasync.
	maxRequestBytes = 256 << 10
	// readAheadBytes covers the rest of a string that spans several blocks.
	readAheadBytes = 32 << 10
)

// pageCache is the operating system's cache of one file.
type pageCache interface {
	// tryRead reports whether it has filled data without waiting for the device. A failure may start
	// the read of that range.
	tryRead(data []byte, offset int64) bool
	// tryReadCached is tryRead that starts no read, where the kernel allows that.
	tryReadCached(data []byte, offset int64) bool
	isCached(offset, length int64) bool
	startLoad(offset, length int64)
}

// Stats counts the reads that the page cache could not serve.
type Stats struct{ ReadCount, ReadBytes uint64 }

// Device counts the reads of its files.
type Device struct {
	ReadTracker
	readCount, readBytes atomic.Uint64
}

// GetStats returns the current counters.
func (d *Device) GetStats() Stats { return Stats{d.readCount.Load(), d.readBytes.Load()} }

// file leaves errors, short reads and the blocking wait to File.
type file struct {
	vfs.File
	device    *Device
	pageCache pageCache
	size      int64
	path      string
	// direct is nil until the first direct read.
	direct        atomic.Pointer[directDescriptor]
	openingDirect sync.Once
	// nearMissCount counts the consecutive misses within maxRequestBytes of their predecessors.
	lastMissOffset, nearMissCount atomic.Int64
}

// WrapFile schedules the reads of opened, if its file system can tell a miss. It closes opened if it fails.
func (d *Device) WrapFile(opened vfs.File, path string) (vfs.File, error) {
	info, err := opened.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	cache := linuxPageCache(opened.Fd())
	if cache.isInMemory() {
		return memoryFile{opened}, nil
	} else if !cache.supportsTryRead(info.Size()) {
		return opened, nil
	}
	f := d.newFile(opened, cache, info.Size())
	f.path = path
	return f, nil
}

func (d *Device) newFile(opened vfs.File, cache pageCache, size int64) *file {
	f := &file{File: opened, device: d, pageCache: cache, size: size}
	f.lastMissOffset.Store(-2 * maxRequestBytes)
	return f
}

// ReadAt implements vfs.File for background work, which has few reads in flight.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	return f.readBuffered(data, offset, false)
}

func (f *file) readBuffered(data []byte, offset int64, shouldYield bool) (int, error) {
	switch end := offset + int64(len(data)); {
	case len(data) > maxRequestBytes:
		_ = f.Prefetch(offset, end-offset)
	case f.pageCache.tryRead(data, offset):
		return len(data), nil
	case end <= f.size:
		start, end := f.widenRange(offset, end)
		f.pageCache.startLoad(start, end-start)
		if shouldYield {
			f.yieldToDevice(min(end, f.size) - start)
		} else {
			f.device.countRead(min(end, f.size) - start)
		}
	}
	return f.File.ReadAt(data, offset)
}

// yieldToDevice follows the start of a read. On a busy node the data has arrived by the goroutine's
// next turn. A blocking read would keep its Go processor until the runtime's monitor notices.
func (f *file) yieldToDevice(byteCount int64) {
	f.device.countRead(byteCount)
	runtime.Gosched()
}

func (d *Device) countRead(byteCount int64) {
	d.readCount.Add(1)
	d.readBytes.Add(uint64(byteCount))
}

func (f *file) isNearLastMiss(offset int64) bool {
	distance := offset - f.lastMissOffset.Load()
	return max(distance, -distance) <= maxRequestBytes
}

// Prefetch waits for each request before it starts the next.
func (f *file) Prefetch(offset, length int64) error {
	lastByte := make([]byte, 1)
	for end := min(offset+length, f.size); offset < end; offset += maxRequestBytes {
		length = min(end-offset, maxRequestBytes)
		if f.pageCache.startLoad(offset, length); !f.pageCache.tryRead(lastByte, offset+length-1) {
			f.yieldToDevice(length)
			_, _ = f.File.ReadAt(lastByte, offset+length-1) // The read that needs the data reports an error.
		}
	}
	return nil
}

// widenRange detects the reads of one value or one hash tag, whose blocks are adjacent but may be read in any order.
func (f *file) widenRange(start, end int64) (widenedStart, widenedEnd int64) {
	isNear := f.isNearLastMiss(start)
	switch f.lastMissOffset.Store(start); {
	case !isNear:
		f.nearMissCount.Store(0)
		return start, end
	case f.nearMissCount.Add(1) == 1:
		return start, max(end, start+readAheadBytes)
	default:
		return max(start-maxRequestBytes/2, 0), max(end, start+maxRequestBytes/2)
	}
}
