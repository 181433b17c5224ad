// Package deviceread schedules the reads of immutable files that miss the page cache: it bounds
// their number in flight, enlarges those that lie close together, and frees the Go processor while
// they wait. A read that hits the page cache passes unhindered. See journal/device-reads.md.
package deviceread

import (
	"errors"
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

var scratchPool = sync.Pool{New: func() any { return new([maxRequestBytes]byte) }}

// pageCache is the operating system's cache of one file.
type pageCache interface {
	contains(offset, length int64) bool
	// load reads a range. It ignores errors, which the following ReadAt reports.
	load(offset, length int64)
}

// file loads a range into the page cache before it reads it.
type file struct {
	vfs.File
	limiter   *Limiter
	pageCache pageCache
	size      int64
	// nearMissCount counts the consecutive misses within maxRequestBytes of their predecessors.
	lastMissOffset, nearMissCount atomic.Int64
}

// WrapFile subjects the reads of opened to l. It closes opened if it fails.
func (l *Limiter) WrapFile(opened vfs.File) (vfs.File, error) {
	if opened.Fd() == vfs.InvalidFd {
		return opened, nil
	}
	info, err := opened.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return l.newFile(opened, newLinuxPageCache(opened.Fd()), info.Size()), nil
}

func (l *Limiter) newFile(opened vfs.File, cache pageCache, size int64) *file {
	f := &file{File: opened, limiter: l, pageCache: cache, size: size}
	f.lastMissOffset.Store(-2 * maxRequestBytes)
	return f
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if end := offset + int64(len(data)); !f.isCached(offset, end) {
		f.loadRange(f.widenRange(offset, end))
	}
	return f.File.ReadAt(data, offset)
}

// Prefetch waits for the device, so that read-ahead counts toward the limit too.
func (f *file) Prefetch(offset, length int64) error {
	if !f.isCached(offset, offset+length) {
		f.loadRange(offset, offset+length)
	}
	return nil
}

func (f *file) isCached(start, end int64) bool {
	end = min(end, f.size)
	return start >= end || f.pageCache.contains(start, end-start)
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

func (f *file) loadRange(start, end int64) {
	for end = min(end, f.size); start < end; start += maxRequestBytes {
		f.limiter.loadRange(f.pageCache, start, min(end-start, maxRequestBytes))
	}
}
