package keyspace

import (
	"bytes"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/storage"
)

// CorruptRecordError is the panic value for a key record that cannot be decoded.
type CorruptRecordError struct {
	Key   []byte
	Cause error
}

func (e *CorruptRecordError) Error() string {
	return fmt.Sprintf("key %s: %v", QuoteKey(e.Key), e.Cause)
}

// QuoteKey formats key for an error message, and abbreviates a long one.
func QuoteKey(key []byte) string {
	const maxBytes = 256
	if len(key) > maxBytes {
		return fmt.Sprintf("%q... (%d bytes)", key[:maxBytes], len(key))
	}
	return fmt.Sprintf("%q", key)
}

// KeyCheck is the progress of CheckKey within one key. The zero value is the start.
type KeyCheck struct {
	// NextPage is the storage key at which the check continues.
	NextPage []byte
	Balance  uint64
}

// CheckKey checks that the key record value of slot id can be decoded, and that the pages of a large sorted set or
// stream are exactly those that its tree refers to. It reads about maxBytes. Unless it has finished, it leaves
// check.NextPage set for the next call.
func CheckKey(snapshot *storage.Snapshot, id slot.ID, value []byte, check *KeyCheck, maxBytes int64) (readBytes int64, isCorrupt bool) {
	start, balance := check.NextPage, ranktree.PageBalance(check.Balance)
	*check = KeyCheck{}
	var record Record
	if record.decode(value) != nil {
		return 0, true
	} else if !record.mayHaveGarbage() {
		return 0, false
	}
	lower, upper := ranktree.GetPageBounds(AppendMemberPrefix(nil, record.Version))
	if bytes.Compare(start, lower) > 0 {
		lower = start
	}
	pages := snapshot.NewIterator(id, lower, upper)
	defer pages.Close()
	isWellFormed := true
	for pages.First(); pages.Valid() && isWellFormed; pages.Next() {
		if readBytes >= max(maxBytes, 1) {
			*check = KeyCheck{NextPage: bytes.Clone(pages.Key()), Balance: uint64(balance)}
			return readBytes, false
		}
		readBytes += int64(len(pages.Key()) + len(pages.Value()))
		isWellFormed = balance.AddPage(pages.Key()[MemberPrefixLength:], pages.Value())
	}
	return readBytes, (!isWellFormed || !balance.IsComplete()) && !isSlotIncomplete(snapshot, id)
}

// isSlotIncomplete reports whether a restore or a spilled transaction has written only a part of its records.
func isSlotIncomplete(snapshot *storage.Snapshot, id slot.ID) bool {
	records := snapshot.NewIterator(id, restoreKey, nil)
	defer records.Close()
	if records.First(); records.Valid() && IsRestoreFence(records.Key(), records.Value()) {
		return true
	}
	records.SeekGE(spillKey)
	return records.Valid() && bytes.Equal(records.Key(), spillKey)
}
