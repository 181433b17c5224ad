package deviceread

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants and structures of io_uring(7).
const (
	ringOperationRead = 22
	ringEntriesOffset = 0x10000000
	// ringRequiredFeatures are one mapping for both rings, and workers that are threads of the process (Linux 5.12).
	ringRequiredFeatures = 1<<0 | 1<<9
)

type ringParameters struct {
	submissionCount, completionCount, flags, _, _, features uint32
	_                                                       [4]uint32
	submissions                                             struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completions                                             struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

type ringSubmission struct {
	opcode          uint8
	_               [3]uint8
	descriptor      int32
	offset, address uint64
	length, _       uint32
	requestID       uint64
	_               [3]uint64
}

type ringCompletion struct {
	requestID uint64
	// result is a byte count or a negated errno.
	result int32
	_      uint32
}

// ring is an io_uring instance for reads. It is not safe for concurrent use.
type ring struct {
	descriptor                     int
	mappings                       [2][]byte
	submissions                    []ringSubmission
	completions                    []ringCompletion
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
}

// openRing returns a ring for depth reads in flight, which is a power of two.
func openRing(depth int) (_ *ring, err error) {
	var p ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	r := &ring{descriptor: int(descriptor)}
	if p.features&ringRequiredFeatures != ringRequiredFeatures {
		return nil, errors.Join(fmt.Errorf("io_uring has the features %#x, expected at least %#x", p.features, ringRequiredFeatures), r.close())
	}
	lengths := [...]uint32{
		max(p.submissions.array+4*p.submissionCount, p.completions.entries+p.completionCount*uint32(unsafe.Sizeof(ringCompletion{}))),
		p.submissionCount * uint32(unsafe.Sizeof(ringSubmission{})),
	}
	for i, length := range lengths {
		if r.mappings[i], err = unix.Mmap(r.descriptor, int64(i)*ringEntriesOffset, int(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return nil, errors.Join(fmt.Errorf("map io_uring: %w", err), r.close())
		}
	}
	locate := func(offset uint32) unsafe.Pointer { return unsafe.Pointer(&r.mappings[0][offset]) }
	r.submissionHead, r.submissionTail = (*atomic.Uint32)(locate(p.submissions.head)), (*atomic.Uint32)(locate(p.submissions.tail))
	r.completionHead, r.completionTail = (*atomic.Uint32)(locate(p.completions.head)), (*atomic.Uint32)(locate(p.completions.tail))
	r.completions = unsafe.Slice((*ringCompletion)(locate(p.completions.entries)), p.completionCount)
	r.submissions = unsafe.Slice((*ringSubmission)(unsafe.Pointer(&r.mappings[1][0])), p.submissionCount)
	indexes := unsafe.Slice((*uint32)(locate(p.submissions.array)), p.submissionCount)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return r, nil
}

// addRead needs fewer than depth reads in flight. data must be on the heap, and stay reachable until its completion.
func (r *ring) addRead(descriptor uintptr, data []byte, offset int64, requestID uint64) {
	tail := r.submissionTail.Load()
	r.submissions[int(tail)&(len(r.submissions)-1)] = ringSubmission{
		opcode: ringOperationRead, descriptor: int32(descriptor), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), length: uint32(len(data)), requestID: requestID,
	}
	r.submissionTail.Store(tail + 1)
}

func (r *ring) countUnsubmitted() int { return int(r.submissionTail.Load() - r.submissionHead.Load()) }

// submitReads waits for no device. The reads that the kernel does not take, for lack of memory, stay unsubmitted.
func (r *ring) submitReads() {
	if count := r.countUnsubmitted(); count > 0 {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(count), 0, 0, 0, 0)
	}
}

func (r *ring) hasCompletion() bool { return r.completionHead.Load() != r.completionTail.Load() }

// takeCompletion requires hasCompletion.
func (r *ring) takeCompletion() ringCompletion {
	head := r.completionHead.Load()
	completion := r.completions[int(head)&(len(r.completions)-1)]
	r.completionHead.Store(head + 1)
	return completion
}

func (r *ring) close() (err error) {
	for _, mapping := range r.mappings {
		if mapping != nil {
			err = errors.Join(err, unix.Munmap(mapping))
		}
	}
	return errors.Join(err, unix.Close(r.descriptor))
}
