package storage

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// An abbreviated cursor key is the first cursorPrefixBytes of a storage key and its 128-bit hash.
const (
	cursorPrefixBytes   = 4096
	abbreviatedKeyBytes = cursorPrefixBytes + 16
)

// Abbreviate bounds the size of a cursor for a message or a log entry, because a storage key may
// have tens of megabytes. Snapshot.ResolveCursor reverses it.
func (c Cursor) Abbreviate() Cursor {
	if len(c.Key) > cursorPrefixBytes {
		hash := xxh3.Hash128(c.Key).Bytes()
		c.Key = slices.Concat(c.Key[:cursorPrefixBytes], hash[:])
	}
	return c
}

// IsAbbreviated reports whether c must be resolved before it is used as a position.
func (c Cursor) IsAbbreviated() bool { return len(c.Key) == abbreviatedKeyBytes }

// ResolveCursor returns the position that Abbreviate has encoded as c. If the snapshot lacks that key,
// it returns the start of the keys with the same prefix, so a reader may repeat keys but skips none.
func (s *Snapshot) ResolveCursor(c Cursor) Cursor {
	if !c.IsAbbreviated() {
		return c
	}
	prefix := c.Key[:cursorPrefixBytes]
	it := s.NewIterator(c.Slot, prefix, nil)
	defer it.Close()
	for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
		if (Cursor{Slot: c.Slot, Key: it.Key()}).Abbreviate().Equal(c) {
			return Cursor{Slot: c.Slot, Key: bytes.Clone(it.Key())}
		}
	}
	return Cursor{Slot: c.Slot, Key: prefix}
}
