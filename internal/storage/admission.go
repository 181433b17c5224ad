package storage

import "sync/atomic"

const (
	// maxAlwaysAdmittedBytes is the size up to which a value displaces too little to be worth a second disk read.
	maxAlwaysAdmittedBytes = 256
	// cacheBytesPerRememberedKey makes admissionFilter remember about as many keys as the cache would hold.
	cacheBytesPerRememberedKey = 4 << 10
)

// admissionFilter keeps large values that are read once, as by a login, from evicting the small
// records that most commands need. It remembers the hashes of the keys that it has refused.
type admissionFilter []atomic.Uint32

func newAdmissionFilter(cacheBytes int64) admissionFilter {
	return make(admissionFilter, cacheBytes/cacheBytesPerRememberedKey+1)
}

// shouldAdmit reports whether a value that a command has read from disk enters the cache.
func (a *arena) shouldAdmit(hash uint64, valueBytes int) bool {
	if valueBytes <= maxAlwaysAdmittedBytes || a.getExcessBytes() < -a.capacityBytes/8 {
		return true
	}
	fingerprint := uint32(hash >> 32)
	return a.admissionFilter[hash%uint64(len(a.admissionFilter))].Swap(fingerprint) == fingerprint
}
