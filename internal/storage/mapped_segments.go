package storage

import "golang.org/x/sys/unix"

// mappedRegionBytes of address space are reserved at a time. This prototype never unmaps them.
const mappedRegionBytes = 1 << 30

// mapSegment returns the memory of one ordinary segment, outside the Go heap and in huge pages.
func (a *arena) mapSegment() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unusedRegion) < a.segmentBytes {
		var err error
		if a.unusedRegion, err = unix.Mmap(-1, 0, mappedRegionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			panic(err)
		}
		_ = unix.Madvise(a.unusedRegion, unix.MADV_HUGEPAGE) // Small pages are equally correct.
	}
	data := a.unusedRegion[:a.segmentBytes:a.segmentBytes]
	a.unusedRegion = a.unusedRegion[a.segmentBytes:]
	return data
}
