package changelog

import "github.com/zeebo/xxh3"

const keyFilterProbeCount = 3

// keyFilter is a Bloom filter of slot keys.
type keyFilter []byte

func (f keyFilter) locateBit(hash uint64, probe int) (index uint64, mask byte) {
	position := (hash>>32 + uint64(probe)*uint64(uint32(hash))) % uint64(8*len(f))
	return position / 8, 1 << (position % 8)
}

func (f keyFilter) addKey(slotKey []byte) {
	hash := xxh3.Hash(slotKey)
	for probe := range keyFilterProbeCount {
		index, mask := f.locateBit(hash, probe)
		f[index] |= mask
	}
}

func (f keyFilter) mayContainKey(slotKey string) bool {
	hash := xxh3.HashString(slotKey)
	for probe := range keyFilterProbeCount {
		if index, mask := f.locateBit(hash, probe); f[index]&mask == 0 {
			return false
		}
	}
	return true
}
