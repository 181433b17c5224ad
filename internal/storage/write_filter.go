package storage

import (
	"math"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// writeFilter is a Bloom filter of the keys of an overlaySegment, which readers test without the slot's mutex.
// A reader's locks order it after the writes that it must see.
type writeFilter [64]atomic.Uint64

func (f *writeFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[hash%uint64(len(f))], 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func (f *writeFilter) addWrites(writes []write) {
	for i := range writes {
		if writes[i].kind == effects.OperationDeleteRange {
			for j := range f {
				f[j].Store(math.MaxUint64)
			}
			return
		}
		if word, mask := f.locateBits(writes[i].hash); word.Load()&mask != mask {
			word.Or(mask)
		}
	}
}

// mayContain is true for a nil filter.
func (f *writeFilter) mayContain(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}
