package command

import (
	"bytes"
	"math/rand/v2"

	"github.com/slotkv/slotkv/internal/keyspace"
	"github.com/slotkv/slotkv/internal/slot"
)

func init() {
	const (
		inSlots   = "O(N) in the number of slots"
		flushNote = "Covers the slots that this shard owns; atomic per slot."
	)
	RegisterGroup("generic",
		&Command{Name: "scan", Arity: -2, Flags: ReadOnly, Scope: ScopeShard, Handler: runScan, Complexity: "O(N) in COUNT",
			Note: "Covers the slots that this shard owns. A cursor stays valid across restarts and failovers, and no key is returned twice."},
		&Command{Name: "keys", Arity: 2, Flags: ReadOnly, Scope: ScopeShard, Handler: runKeys, Complexity: "O(N) in the number of keys of the shard",
			Note: "Covers the slots that this shard owns. Not a snapshot. The reply is limited to 64 MB."},
		&Command{Name: "randomkey", Arity: 1, Flags: ReadOnly, Scope: ScopeShard, Handler: runRandomKey, Complexity: "O(N) in the number of empty slots",
			Note: "Not uniform: takes the key that follows a random SCAN cursor."},
	)
	RegisterGroup("server",
		&Command{Name: "dbsize", Arity: 1, Flags: ReadOnly, Scope: ScopeShard, Handler: runDBSize, Complexity: inSlots, Note: "Covers the slots that this shard owns."},
		&Command{Name: "flushall", Arity: -1, Flags: Write | FreesSpace, Scope: ScopeShard, Handler: runFlushAll, Complexity: inSlots, Note: flushNote},
		&Command{Name: "flushdb", Arity: -1, Flags: Write | FreesSpace, Scope: ScopeShard, Handler: runFlushAll, Complexity: inSlots, Note: flushNote},
	)
}

// A SCAN cursor is a slot followed by a position within it.
const (
	positionMask = 1<<keyspace.PositionBits - 1
	cursorLimit  = slot.Count << keyspace.PositionBits

	// keysPageSize bounds how long KEYS holds the lock of one slot.
	keysPageSize = 1024
)

// scanKeys visits about count keys from cursor on, and returns the next cursor, or 0.
func (c *Context) scanKeys(cursor uint64, count int64, visit func(key []byte, valueType keyspace.Type)) (nextCursor uint64, err error) {
	if cursor >= cursorLimit {
		return 0, nil
	}
	firstSlot := slot.ID(cursor >> keyspace.PositionBits)
	err = c.Host.VisitSlots(c, firstSlot, func(id slot.ID) (more bool, err error) {
		var position uint64
		if id == firstSlot {
			position = cursor & positionMask
		}
		if count > 0 {
			var keyCount int64
			if position, keyCount = c.ScanKeys(position, count, visit); position == 0 {
				count -= keyCount
				return true, nil
			}
		}
		nextCursor = uint64(id)<<keyspace.PositionBits | position
		return false, nil
	})
	return nextCursor, err
}

func runScan(c *Context) error {
	cursor, err := ParseCursor(c.Args[1])
	if err != nil {
		return err
	}
	options, err := ParseScanOptions(c.Args[2:], keyspace.TypeNone)
	if err != nil {
		return err
	}
	var page ScanPage
	cursor, err = c.scanKeys(cursor, options.Count, func(key []byte, valueType keyspace.Type) {
		if options.Matches(key) && (options.valueType == keyspace.TypeNone || options.valueType == valueType) {
			page.Add(key)
		}
	})
	page.WriteReply(c.Reply, cursor)
	return err
}

func runKeys(c *Context) (err error) {
	var options ScanOptions
	var page ScanPage
	options.setPattern(c.Args[1])
	for cursor := uint64(0); ; {
		cursor, err = c.scanKeys(cursor, keysPageSize, func(key []byte, _ keyspace.Type) {
			if options.Matches(key) {
				page.Add(key)
			}
		})
		if page.elements.Len() > maxBufferedReplyBytes {
			return ErrReplyTooLarge
		}
		if cursor == 0 || err != nil {
			page.writeElements(c.Reply)
			return err
		}
	}
}

func runRandomKey(c *Context) (err error) {
	var found []byte
	exists := false
	for _, cursor := range []uint64{rand.Uint64N(cursorLimit), 0} {
		for isDone := false; !exists && !isDone; isDone = cursor == 0 {
			cursor, err = c.scanKeys(cursor, 1, func(key []byte, _ keyspace.Type) { found, exists = bytes.Clone(key), true })
			if err != nil {
				return err
			}
		}
	}
	c.writeOptionalBulk(found, exists)
	return nil
}

func runDBSize(c *Context) error {
	var keyCount int64
	err := c.Host.VisitSlots(c, 0, func(slot.ID) (bool, error) {
		keyCount += c.CountKeys()
		return true, nil
	})
	c.Reply.WriteInt(keyCount)
	return err
}

func runFlushAll(c *Context) error {
	if options := c.Args[1:]; len(options) > 1 || len(options) == 1 && !IsKeyword(options[0], "sync") && !IsKeyword(options[0], "async") {
		return ErrSyntax
	}
	c.Reply.WriteOK()
	return c.Host.VisitSlots(c, 0, func(slot.ID) (bool, error) {
		c.FlushSlot()
		return true, nil
	})
}
