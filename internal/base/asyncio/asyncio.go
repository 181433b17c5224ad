// Package asyncio reads files that were opened with O_DIRECT through Linux's native asynchronous I/O. No thread waits for the device, and the
// reads of one round of an event loop share a system call. See journal/run-to-completion-and-admission.md.
package asyncio

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxReadCount bounds the open reads of a Queue. A further one fails with EAGAIN.
const MaxReadCount = 128

// signalsDescriptor is IOCB_FLAG_RESFD.
const signalsDescriptor = 1

// controlBlock is struct iocb on a little-endian machine. Its opcode 0 is a read.
type controlBlock struct {
	readIndex               uint64
	_, readWriteFlags       uint32
	_, descriptor           uint32
	address, length, offset uint64
	_                       uint64
	flags, signalDescriptor uint32
}

// ringHeader is struct aio_ring, which the kernel maps at the address of the context. The events follow it.
type ringHeader struct {
	_, eventCount uint32
	head, tail    atomic.Uint32
	_             [4]uint32
}

// event is struct io_event.
type event struct {
	readIndex, _ uint64
	result, _    int64
}

// Read is one request, which belongs to the Queue from Add until TakeCompleted returns it.
type Read[Owner any] struct {
	Descriptor uintptr
	// Buffer must be on the heap. Its address, its length and Offset must be aligned as the device requires.
	Buffer []byte
	Offset int64
	Owner  Owner
	// ByteCount is the result unless Err is set. That is EAGAIN if the kernel would have had to block the submission.
	ByteCount int
	Err       error
}

// Queue is safe for concurrent use. None of its methods but Close blocks.
type Queue[Owner any] struct {
	context          uintptr
	ring             *ringHeader
	events           []event
	signalDescriptor int
	// These let a caller without work skip the mutex.
	unsubmittedCount, failedCount atomic.Int32

	mutex       sync.Mutex
	blocks      [MaxReadCount]controlBlock
	reads       [MaxReadCount]*Read[Owner]
	freeIndexes []uint64
	unsubmitted []*controlBlock
	failed      []*Read[Owner]
}

// NewQueue fails where the kernel lacks or forbids the interface, or has reached fs.aio-max-nr.
func NewQueue[Owner any]() (_ *Queue[Owner], err error) {
	q := new(Queue[Owner])
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, MaxReadCount, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	q.ring = *(**ringHeader)(unsafe.Pointer(&q.context))
	q.events = unsafe.Slice((*event)(unsafe.Add(unsafe.Pointer(q.ring), unsafe.Sizeof(*q.ring))), q.ring.eventCount)
	if q.signalDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		q.Close()
		return nil, os.NewSyscallError("eventfd", err)
	}
	for index := range uint64(MaxReadCount) {
		q.freeIndexes = append(q.freeIndexes, index)
	}
	return q, nil
}

// Close waits for the submitted reads. No other method may be running.
func (q *Queue[Owner]) Close() {
	_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // It fails only for an invalid context.
	_ = unix.Close(q.signalDescriptor)
}

// GetSignalDescriptor returns a descriptor that has an edge-triggered event for each read that the kernel completes.
func (q *Queue[Owner]) GetSignalDescriptor() int { return q.signalDescriptor }

// Add queues read for the next Submit.
func (q *Queue[Owner]) Add(read *Read[Owner]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	last := len(q.freeIndexes) - 1
	if last < 0 {
		q.addFailure(read, syscall.EAGAIN)
		return
	}
	index := q.freeIndexes[last]
	q.freeIndexes, q.reads[index] = q.freeIndexes[:last], read
	q.blocks[index] = controlBlock{
		readIndex: index, readWriteFlags: unix.RWF_NOWAIT, descriptor: uint32(read.Descriptor), flags: signalsDescriptor, signalDescriptor: uint32(q.signalDescriptor),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(read.Buffer)))), length: uint64(len(read.Buffer)), offset: uint64(read.Offset),
	}
	q.unsubmitted = append(q.unsubmitted, &q.blocks[index])
	q.unsubmittedCount.Add(1)
}

func (q *Queue[Owner]) addFailure(read *Read[Owner], err error) {
	read.ByteCount, read.Err, q.failed = 0, err, append(q.failed, read)
	q.failedCount.Add(1)
}

// CountUnsubmitted returns the number of reads that wait for Submit.
func (q *Queue[Owner]) CountUnsubmitted() int { return int(q.unsubmittedCount.Load()) }

// Submit starts the queued reads. One that fails at once has no event, so TakeCompleted must follow.
func (q *Queue[Owner]) Submit() {
	if q.unsubmittedCount.Load() == 0 {
		return
	}
	var storage [MaxReadCount]*controlBlock
	q.mutex.Lock()
	blocks := append(storage[:0], q.unsubmitted...)
	q.unsubmitted = q.unsubmitted[:0]
	q.unsubmittedCount.Store(0)
	q.mutex.Unlock()
	for len(blocks) > 0 {
		// With RWF_NOWAIT the call waits for neither a lock nor room at the device. A regular one would wake the runtime's monitor thread.
		count, _, errno := syscall.RawSyscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
		if errno != 0 {
			q.mutex.Lock()
			q.addFailure(q.releaseIndex(blocks[0].readIndex), errno)
			q.mutex.Unlock()
			count = 1
		}
		blocks = blocks[count:]
	}
}

func (q *Queue[Owner]) releaseIndex(index uint64) (read *Read[Owner]) {
	read, q.reads[index], q.freeIndexes = q.reads[index], nil, append(q.freeIndexes, index)
	return read
}

// TakeCompleted returns a read that has ended, or nil. It makes no system call.
func (q *Queue[Owner]) TakeCompleted() (read *Read[Owner]) {
	if q.ring.head.Load() == q.ring.tail.Load() && q.failedCount.Load() == 0 {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if last := len(q.failed) - 1; last >= 0 {
		read, q.failed[last], q.failed = q.failed[last], nil, q.failed[:last]
		q.failedCount.Add(-1)
	} else if head := q.ring.head.Load(); head != q.ring.tail.Load() {
		completion := q.events[head]
		q.ring.head.Store((head + 1) % uint32(len(q.events)))
		read = q.releaseIndex(completion.readIndex)
		if read.ByteCount, read.Err = int(max(completion.result, 0)), nil; completion.result < 0 {
			read.Err = syscall.Errno(-completion.result)
		}
	}
	return read
}
