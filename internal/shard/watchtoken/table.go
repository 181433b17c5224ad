// Package watchtoken implements WATCH without state for a connection. It has no I/O and no clock.
//
// A Table is a bounded cache of the keys that were watched and have not been written since. WATCH adds its keys and returns the
// table's counter as a Token, and a write removes its keys. A token is valid for a key that has been cached since before the token
// was issued. An eviction or a hash collision thus causes a conflict, and never hides one. See journal/watch-tokens.md.
package watchtoken

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// DefaultCapacity is the number of other unwritten keys that can be watched before a key may be evicted.
	DefaultCapacity = 1 << 17

	partitionCount = 64
	tokenBytes     = 16
)

// Token is the moment of a WATCH.
type Token struct{ tableID, counter uint64 }

// AppendBytes appends the encoding of the token.
func (t Token) AppendBytes(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, t.tableID), t.counter)
}

// ParseToken decodes the result of AppendBytes. For other input it returns a token that is valid for no key.
func ParseToken(encoded []byte) Token {
	if len(encoded) != tokenBytes {
		return Token{}
	}
	return Token{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
}

// Table belongs to one leader term. It is safe for concurrent use, but the caller must order the calls for one key.
type Table struct {
	id                uint64
	partitionCapacity int
	counter           atomic.Uint64
	// validFrom holds the lowest counter of each slot's valid tokens, or 0 if it has never been watched.
	validFrom  [slot.Count]atomic.Uint64
	partitions [partitionCount]partition
}

// partition maps the hash of a key to the counter at its insertion. When recent is full, it replaces older.
type partition struct {
	mutex         sync.Mutex
	recent, older map[uint64]uint64
	_             cpu.CacheLinePad
}

// NewTable returns a table that holds up to twice capacity keys. No other table of any shard may have the same id.
func NewTable(id uint64, capacity int) *Table {
	return &Table{id: id, partitionCapacity: max(capacity/partitionCount, 1)}
}

// lockPartition returns the locked partition of key.
func (t *Table) lockPartition(key []byte) (p *partition, hash uint64) {
	hash = xxh3.Hash(key)
	p = &t.partitions[hash%partitionCount]
	p.mutex.Lock()
	return p, hash
}

// WatchKeys returns a token for keys, which are in slot id.
func (t *Table) WatchKeys(id slot.ID, keys [][]byte) Token {
	counter := t.counter.Add(1)
	t.validFrom[id].CompareAndSwap(0, counter)
	for _, key := range keys {
		p, hash := t.lockPartition(key)
		p.retainKey(hash, counter, t.partitionCapacity)
		p.mutex.Unlock()
	}
	// A concurrent WATCH may have added a key, or the slot, with a higher counter.
	return Token{t.id, t.counter.Load()}
}

func (p *partition) retainKey(hash, counter uint64, capacity int) {
	if p.recent[hash] != 0 {
		return
	}
	if insertedAt := p.older[hash]; insertedAt != 0 {
		counter = insertedAt
		delete(p.older, hash)
	}
	if p.recent == nil || len(p.recent) >= capacity {
		p.recent, p.older = map[uint64]uint64{}, p.recent
	}
	p.recent[hash] = counter
}

// InvalidateKeys follows a change of keys, which are in slot id.
func (t *Table) InvalidateKeys(id slot.ID, keys [][]byte) {
	if t.validFrom[id].Load() == 0 {
		return
	}
	for _, key := range keys {
		p, hash := t.lockPartition(key)
		delete(p.recent, hash)
		delete(p.older, hash)
		p.mutex.Unlock()
	}
}

// InvalidateSlot follows a flush or the loss of slot id. It invalidates the tokens that were returned before the call.
func (t *Table) InvalidateSlot(id slot.ID) {
	if t.validFrom[id].Load() != 0 {
		t.validFrom[id].Store(t.counter.Add(1))
	}
}

// IsUnchanged reports whether key, which is in slot id, has certainly not been invalidated since WatchKeys returned token for it.
func (t *Table) IsUnchanged(id slot.ID, key []byte, token Token) bool {
	validFrom := t.validFrom[id].Load()
	if token.tableID != t.id || validFrom == 0 || token.counter < validFrom {
		return false
	}
	p, hash := t.lockPartition(key)
	defer p.mutex.Unlock()
	insertedAt := max(p.recent[hash], p.older[hash])
	return insertedAt != 0 && insertedAt <= token.counter
}
