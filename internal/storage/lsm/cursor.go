package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// An abbreviated cursor key is the first cursorPrefixBytes of a storage key and its 128-bit hash.
const (
	CursorPrefixBytes   = 4096
	abbreviatedKeyBytes = CursorPrefixBytes + 16
)

// Abbreviate bounds the size of a cursor for a message or a log entry, because a storage key may
// have tens of megabytes. Snapshot.ResolveCursor reverses it.
func (c Cursor) Abbreviate() Cursor {
	if len(c.Key) > CursorPrefixBytes {
		hash := xxh3.Hash128(c.Key).Bytes()
		c.Key = slices.Concat(c.Key[:CursorPrefixBytes], hash[:])
	}
	return c
}

// IsAbbreviated reports whether c must be resolved before it is used as a position.
func (c Cursor) IsAbbreviated() bool { return len(c.Key) == abbreviatedKeyBytes }

const StreamChunkBytes = 256 << 10

// Cursor is the position of the next key to read from a Snapshot. The zero
// value is the start. A Cursor is valid in every Snapshot, on every replica.
type Cursor struct {
	Slot slot.ID `json:"slot"`
	Key  []byte  `json:"key,omitempty"`
}

// Equal reports whether c and other are the same position.
func (c Cursor) Equal(other Cursor) bool { return c.Compare(other) == 0 }

func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Slot, other.Slot), bytes.Compare(c.Key, other.Key))
}
func DecodeDiskCursor(diskKey []byte) Cursor {
	id, key := splitDiskKey(diskKey)
	return Cursor{Slot: id, Key: key}
}

func (c Cursor) EncodeDiskKey() []byte { return AppendDiskKey(nil, c.Slot, c.Key) }
