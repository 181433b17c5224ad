package storage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// adviseHugePages asks for transparent huge pages around data, which is newly
// allocated and not touched yet. The cache is accessed at random, so with small
// pages nearly every access misses the TLB, and in a virtual machine that miss
// walks two page tables. A refusal only costs that speed.
func adviseHugePages(data []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	first, end := start&^(hugePageBytes-1), (start+uintptr(len(data))+hugePageBytes-1)&^(hugePageBytes-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE)
}
