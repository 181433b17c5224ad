package deviceread

import (
	"math/rand/v2"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/bytepool"
)

// One miss in bufferedReadPeriod fills the page cache, which so comes to hold the blocks that are read often. A direct read costs a third as much.
const bufferedReadPeriod = 8

// Scheduler runs the reads of one request, which must not block the event loop.
type Scheduler interface {
	// ReadDirectly reads from a descriptor with O_DIRECT. After any failure the caller reads through RunBlocking.
	ReadDirectly(descriptor uintptr, buffer []byte, offset int64) (byteCount int, _ error)
	// RunBlocking returns once work, which may block, has run.
	RunBlocking(work func())
	// Suspend lets the caller itself block from now on.
	Suspend()
}

// memoryFile is a file whose reads wait for no device.
type memoryFile struct{ vfs.File }

// directDescriptor is a second descriptor of a file, with O_DIRECT.
type directDescriptor struct {
	// alignment is 0 if the file has no direct I/O.
	descriptor, alignment int
}

// ReadAt is source.ReadAt that leaves each wait for the device to scheduler, unless that is nil.
func ReadAt(scheduler Scheduler, source vfs.File, data []byte, offset int64) error {
	_, isInMemory := source.(memoryFile)
	f, isWrapped := source.(*file)
	switch {
	case scheduler == nil || isInMemory:
		_, err := source.ReadAt(data, offset)
		return err
	case !isWrapped || len(data) > maxRequestBytes:
		return readBlocking(scheduler, source, data, offset)
	case f.pageCache.tryReadCached(data, offset):
		return nil
	case f.isNearLastMiss(offset) || rand.Uint32()%bufferedReadPeriod == 0:
		var err error
		scheduler.RunBlocking(func() { _, err = f.readBuffered(data, offset, true) })
		return err
	}
	f.lastMissOffset.Store(offset)
	f.nearMissCount.Store(0)
	f.device.countRead(int64(len(data)))
	if f.tryReadDirectly(scheduler, data, offset) {
		return nil
	}
	return readBlocking(scheduler, f.File, data, offset)
}

func readBlocking(scheduler Scheduler, source vfs.File, data []byte, offset int64) (err error) {
	scheduler.RunBlocking(func() { _, err = source.ReadAt(data, offset) })
	return err
}

// Prefetch is source.Prefetch that leaves the wait for the device to scheduler, unless that is nil. The read that needs the data reports an error.
func Prefetch(scheduler Scheduler, source vfs.File, offset, length int64) {
	_, isInMemory := source.(memoryFile)
	if f, isWrapped := source.(*file); isInMemory || isWrapped && f.pageCache.isCached(offset, min(length, f.size-offset)) {
		return
	} else if scheduler == nil {
		_ = source.Prefetch(offset, length)
	} else {
		scheduler.RunBlocking(func() { _ = source.Prefetch(offset, length) })
	}
}

func (f *file) tryReadDirectly(scheduler Scheduler, data []byte, offset int64) (isRead bool) {
	direct := f.direct.Load()
	if direct == nil {
		scheduler.RunBlocking(func() { f.openingDirect.Do(func() { f.direct.Store(openDirectly(f.path)) }) })
		direct = f.direct.Load()
	}
	if direct.alignment == 0 {
		return false
	}
	mask := direct.alignment - 1
	skippedBytes := int(offset) & mask
	length := (skippedBytes + len(data) + mask) &^ mask
	memory := bytepool.Get(length + mask)
	defer bytepool.Put(memory)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))) & mask
	buffer := memory[start : start+length]
	defer f.device.BeginRead().Add(-1)
	count, err := scheduler.ReadDirectly(uintptr(direct.descriptor), buffer, offset-int64(skippedBytes))
	return err == nil && count >= skippedBytes+len(data) && copy(data, buffer[skippedBytes:]) == len(data)
}

func openDirectly(path string) *directDescriptor {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return new(directDescriptor)
	}
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil || status.Dio_offset_align == 0 {
		_ = unix.Close(descriptor) // Nothing was written.
		return new(directDescriptor)
	}
	return &directDescriptor{descriptor, int(max(status.Dio_offset_align, status.Dio_mem_align))}
}

// Close implements vfs.File.
func (f *file) Close() error {
	if direct := f.direct.Swap(nil); direct != nil && direct.alignment != 0 {
		_ = unix.Close(direct.descriptor) // Nothing was written.
	}
	return f.File.Close()
}
