package keyspace

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxLockedTags bounds the restarts of a transaction. One that uses more tags locks its whole slot.
const maxLockedTags = 16

// Tag is the hash of a hash tag, or of a key that has none. Colliding tags share a lock.
type Tag uint64

// ComputeTag returns the Tag of key.
func ComputeTag(key []byte) Tag { return Tag(xxh3.Hash(slot.FindHashTag(key))) }

// LockSet is what the host locks before it runs a Transaction. A Transaction that needs more adds
// it here and aborts, and the host runs it again. So no command has to list its keys in advance.
type LockSet struct {
	// Tags is sorted, which is the lock order.
	Tags        []Tag
	IsWholeSlot bool
	// AwaitsSpill makes the host wait once, without a lock, until the slot's spilled transactions are applied.
	AwaitsSpill bool
}

// Covers reports whether the set locks the keys of tag.
func (s *LockSet) Covers(tag Tag) bool { return s.IsWholeSlot || slices.Contains(s.Tags, tag) }

// Overlaps reports whether both sets lock some key.
func (s *LockSet) Overlaps(other *LockSet) bool {
	return s.IsWholeSlot || other.IsWholeSlot || slices.ContainsFunc(s.Tags, other.Covers)
}

// RequireKeys locks the tags of keys with at most one restart, where using them in turn restarts for each tag.
func (t *Transaction) RequireKeys(keys [][]byte) {
	isAdded := false
	for _, key := range keys {
		isAdded = t.addMissingTag(ComputeTag(key)) || isAdded
	}
	if isAdded {
		t.Txn.Abort()
	}
}

// requireTag precedes each access to the storage keys of a user key.
func (t *Transaction) requireTag(tag Tag) {
	if t.addMissingTag(tag) {
		t.Txn.Abort()
	}
}

func (t *Transaction) addMissingTag(tag Tag) (isAdded bool) {
	if t.Locks == nil || t.Locks.Covers(tag) {
		return false
	}
	if len(t.Locks.Tags) == maxLockedTags {
		t.requireWholeSlot()
	}
	index, _ := slices.BinarySearch(t.Locks.Tags, tag)
	t.Locks.Tags = slices.Insert(t.Locks.Tags, index, tag)
	return true
}

func (t *Transaction) requireWholeSlot() {
	if t.Locks != nil && !t.Locks.IsWholeSlot {
		t.Locks.Tags, t.Locks.IsWholeSlot = t.Locks.Tags[:0], true
		t.Txn.Abort()
	}
}
