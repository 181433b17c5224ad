// Package lsm is the durable layer of a store: its Pebble database, the files around it, and the pacing and
// space limits of its compactions. It knows nothing of transactions or of the record cache.
package lsm

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// ScriptSlot is the pseudo-slot that holds the shard's scripts.
	ScriptSlot slot.ID = slot.Count
	// EvictableScriptPrefix precedes the SHA-1 in the key of a script that only EVAL has loaded. It
	// sorts after the keys of all other scripts, which are their SHA-1 in hexadecimal.
	EvictableScriptPrefix = "~"
	// MetadataSlot is the pseudo-slot that holds ownership and migration records.
	MetadataSlot slot.ID = slot.Count + 1
	// SlotLimit is the exclusive upper bound of slots and pseudo-slots.
	SlotLimit = effects.SlotLimit

	// FormatVersion is the version of the stored layout.
	FormatVersion = 1
)
