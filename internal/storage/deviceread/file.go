// Package deviceread schedules the reads of immutable files that miss the page cache: it bounds
// their number in flight, enlarges those that lie close together, and frees the Go processor while
// they wait. A read that hits the page cache passes unhindered. See journal/device-reads.md.
package deviceread

import (
	"errors"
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
	contains(offset, length int64) bool
	// tryRead reports whether it has filled data without waiting for the device. A failure may start
	// the read of that range.
	tryRead(data []byte, offset int64) bool
	startLoad(offset, length int64)
	// waitForRead reports whether it has filled data.
	waitForRead(data []byte, offset int64) bool
}

// file schedules the reads that miss the page cache. It leaves errors and short reads to File.
type file struct {
	vfs.File
	limiter   *Limiter
	pageCache pageCache
	size      int64
	// nearMissCount counts the consecutive misses within maxRequestBytes of their predecessors.
	lastMissOffset, nearMissCount atomic.Int64
}

// WrapFile subjects the reads of opened to l, if its file system can tell a miss. It closes opened if it fails.
func (l *Limiter) WrapFile(opened vfs.File) (vfs.File, error) {
	info, err := opened.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	cache := linuxPageCache(opened.Fd())
	if !cache.supportsTryRead(info.Size()) {
		return opened, nil
	}
	return l.newFile(opened, cache, info.Size()), nil
}

func (l *Limiter) newFile(opened vfs.File, cache pageCache, size int64) *file {
	f := &file{File: opened, limiter: l, pageCache: cache, size: size}
	f.lastMissOffset.Store(-2 * maxRequestBytes)
	return f
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if len(data) > maxRequestBytes {
		_ = f.Prefetch(offset, end-offset)
	} else if f.tryRead(data, offset) || end <= f.size && f.readFromDevice(data, offset) {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

// tryRead asks first while the device's queue is full, because a miss must not start its read then.
func (f *file) tryRead(data []byte, offset int64) bool {
	return (!f.limiter.isFull() || f.pageCache.contains(offset, int64(len(data)))) && f.pageCache.tryRead(data, offset)
}

func (f *file) readFromDevice(data []byte, offset int64) bool {
	start, end := f.widenRange(offset, offset+int64(len(data)))
	f.limiter.acquire()
	defer f.limiter.release(min(end, f.size) - start)
	f.pageCache.startLoad(start, end-start)
	return f.pageCache.waitForRead(data, offset)
}

// Prefetch waits for the device, so that read-ahead counts toward the limit too.
func (f *file) Prefetch(offset, length int64) error {
	lastByte := make([]byte, 1)
	for end := min(offset+length, f.size); offset < end; offset += maxRequestBytes {
		if length = min(end-offset, maxRequestBytes); !f.pageCache.contains(offset, length) {
			f.limiter.acquire()
			f.pageCache.startLoad(offset, length)
			f.pageCache.waitForRead(lastByte, offset+length-1)
			f.limiter.release(length)
		}
	}
	return nil
}

// widenRange detects the reads of one value or one hash tag, whose blocks are adjacent but may be read in any order.
func (f *file) widenRange(start, end int64) (widenedStart, widenedEnd int64) {
	distance := start - f.lastMissOffset.Swap(start)
	switch {
	case max(distance, -distance) > maxRequestBytes:
		f.nearMissCount.Store(0)
		return start, end
	case f.nearMissCount.Add(1) == 1:
		return start, max(end, start+readAheadBytes)
	default:
		return max(start-maxRequestBytes/2, 0), max(end, start+maxRequestBytes/2)
	}
}
