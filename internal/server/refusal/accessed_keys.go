package refusal

import (
	"hash/maphash"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// maxKeyHashCount bounds a keyHashSet, which no budget covers.
const maxKeyHashCount = 8192

var keyHashSeed = maphash.MakeSeed()

// keyHashSet holds the hashes of keys. When it is full, it contains every key.
type keyHashSet map[uint64]bool

// AccessedKeys holds the keys of a sequence of commands.
type AccessedKeys struct{ read, written keyHashSet }

// NewAccessedKeys returns empty sets.
func NewAccessedKeys() *AccessedKeys { return &AccessedKeys{read: keyHashSet{}, written: keyHashSet{}} }

// selectSets returns the set for the keys of cmd, and the set with which they conflict.
func (k *AccessedKeys) selectSets(cmd *command.Command) (own, conflicting keyHashSet) {
	if cmd.Has(command.ReadOnly) {
		return k.read, k.written
	}
	return k.written, k.read
}

// AddKeys records the keys of one command.
func (k *AccessedKeys) AddKeys(cmd *command.Command, args [][]byte) {
	own, _ := k.selectSets(cmd)
	for _, key := range cmd.AppendKeys(nil, args) {
		if len(own) < maxKeyHashCount {
			own[maphash.Bytes(keyHashSeed, key)] = true
		}
	}
}

// ConflictsWith reports whether cmd reads a written key, or writes a key that was read.
func (k *AccessedKeys) ConflictsWith(cmd *command.Command, args [][]byte) bool {
	_, conflicting := k.selectSets(cmd)
	return len(conflicting) > 0 && slices.ContainsFunc(cmd.AppendKeys(nil, args), func(key []byte) bool {
		return len(conflicting) == maxKeyHashCount || conflicting[maphash.Bytes(keyHashSeed, key)]
	})
}
