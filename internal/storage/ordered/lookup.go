package ordered

import (
	"hash/maphash"
)

// hashSeed is random, so that clients cannot construct colliding keys.
var hashSeed = maphash.MakeSeed()

// HashKey is the hash by which all layers in memory find a key.
func HashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// LookupResult is what one layer of the store knows about a key.
type LookupResult uint8

const (
	KeyUnknown LookupResult = iota // an older layer decides
	KeyPresent
	KeyAbsent
)
