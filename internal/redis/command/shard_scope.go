package command

import (
	"bytes"
	"math/rand/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

func init() {
	const (
		inSlots   = "O(N) in the number of slots"
		tagNote   = "A pattern with no wildcard before the end of its hash tag reads only the keys of that tag, and each page of them atomically."
		flushNote = "Covers the slots that this shard owns; atomic per slot."
	)
	RegisterGroup("generic",
		&Command{Name: "scan", Arity: -2, Flags: ReadOnly, Scope: ScopeShard, Handler: runScan, Complexity: "O(N) in COUNT",
			Note: "Covers the slots that this shard owns. A cursor stays valid across restarts and failovers. One iteration returns no key twice, but those of two shards can both return, or both miss, a slot that moves meanwhile. " + tagNote},
		&Command{Name: "keys", Arity: 2, Flags: ReadOnly, Scope: ScopeShard, Handler: runKeys, Complexity: "O(N) in the number of keys of the shard",
			Note: "Covers the slots that this shard owns. Not a snapshot. The reply is limited to 64 MB. " + tagNote},
		&Command{Name: "randomkey", Arity: 1, Flags: ReadOnly, Scope: ScopeShard, Handler: runRandomKey, Complexity: "O(N) in the number of empty slots and expired keys",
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
	cursorLimit = slot.Count << keyspace.PositionBits

	// keysPageSize bounds one transaction of KEYS.
	keysPageSize = 1024

	sliceHeaderBytes = 24

	// maxOwnershipAttempts outlast the replacement of a source's silent leader, but not the timeout of a forwarded command.
	maxOwnershipAttempts = 3
)

// RequireKnownOwnership fails if VisitSlots could omit one of slots that no other shard serves.
func (c *Context) RequireKnownOwnership(slots slot.Set) error {
	for range maxOwnershipAttempts {
		if slots = c.Host.ResolveOwnership(slots); slots.IsEmpty() {
			return nil
		}
	}
	return outcome.NewRefusal(outcome.NoOwner).WithDetailf(
		"the owner of slots %.128s is unknown until another shard answers; the command was not executed", slots)
}

// scanKeys visits about options.Count keys from cursor on, those that options
// accept, and returns the next cursor, or 0.
func (c *Context) scanKeys(cursor uint64, options *ScanOptions, visit func(key []byte)) (nextCursor uint64, err error) {
	limit, count := uint64(cursorLimit), options.Count
	isOneTag := options.hasPattern && hasFixedTag(options.pattern)
	if isOneTag {
		slotStart := uint64(slot.HashKey(options.pattern)) << keyspace.PositionBits
		firstPosition, limitPosition := keyspace.GetTagPositions(options.pattern)
		cursor, limit = max(cursor, slotStart+firstPosition), slotStart+limitPosition
	}
	if cursor >= limit {
		return 0, nil
	}
	if err := c.RequireKnownOwnership(slot.NewRangeSet(slot.ID(cursor>>keyspace.PositionBits), slot.ID((limit-1)>>keyspace.PositionBits))); err != nil {
		return 0, err
	}
	var accepted [][]byte
	var position uint64
	var keyCount int64
	isDone := false
	err = c.visitSlots(slot.ID(cursor>>keyspace.PositionBits), func(id slot.ID) error {
		slotStart := uint64(id) << keyspace.PositionBits
		if isDone = slotStart >= limit; isDone {
			return nil
		} else if err := c.CheckFence(false); err != nil {
			return err
		}
		if isOneTag && id == slot.HashKey(options.pattern) {
			c.RequireKeys([][]byte{options.pattern})
		}
		acceptedBytes := 0
		accepted, position = accepted[:0], max(cursor, slotStart)-slotStart
		if count > 0 {
			position, keyCount = c.ScanKeys(position, min(limit-slotStart, keyspace.PositionLimit), count, func(key []byte, valueType keyspace.Type) {
				if options.Matches(c, key) && (options.valueType == keyspace.TypeNone || options.valueType == valueType) {
					acceptedBytes += len(key) + sliceHeaderBytes
					c.Txn.ChargeRead(acceptedBytes)
					accepted = append(accepted, bytes.Clone(key))
				}
			})
		}
		return nil
	}, func(id slot.ID) (more bool) {
		if isDone {
			return false
		}
		for _, key := range accepted {
			visit(key)
		}
		if count > 0 && position == 0 {
			count -= keyCount
			return true
		}
		nextCursor = uint64(id)<<keyspace.PositionBits + position
		return false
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
	page := ScanPage{elements: c.newScratchWriter()}
	cursor, err = c.scanKeys(cursor, &options, page.Add)
	page.WriteReply(c.Reply, cursor)
	return err
}

// FindTagScanSlot returns the slot of a SCAN whose pattern fixes the hash tag, and whether its cursor is inside that slot.
func FindTagScanSlot(command *Command, args [][]byte) (id slot.ID, isStarted bool) {
	if command.Name != "scan" {
		return 0, false
	}
	cursor, cursorErr := ParseCursor(args[1])
	options, err := ParseScanOptions(args[2:], keyspace.TypeNone)
	if cursorErr != nil || err != nil || !options.hasPattern || !hasFixedTag(options.pattern) {
		return 0, false
	}
	id = slot.HashKey(options.pattern)
	return id, cursor != 0 && cursor>>keyspace.PositionBits == uint64(id)
}

func runKeys(c *Context) (err error) {
	options := ScanOptions{Count: keysPageSize}
	page := ScanPage{elements: c.newScratchWriter()}
	options.setPattern(c.Args[1])
	id := slot.HashKey(c.Args[1])
	isOwnedTag := hasFixedTag(c.Args[1]) && c.Host.GetOwnedSlots().ContainsAll(slot.NewSet(id))
	for cursor := uint64(0); ; {
		cursor, err = c.scanKeys(cursor, &options, page.Add)
		if isOwnedTag && !c.Host.GetOwnedSlots().ContainsAll(slot.NewSet(id)) {
			return outcome.NewRefusal(outcome.NoOwner).WithDetailf(
				"slot %d moved to another shard during KEYS", id)
		}
		if page.elements.Len() > maxBufferedReplyBytes {
			return ErrReplyTooLarge
		}
		if cursor == 0 || err != nil {
			page.writeElements(c.Reply)
			return err
		}
	}
}

// findUnexpiredKey searches from cursor to the end of the slot last.
func (c *Context) findUnexpiredKey(cursor uint64, last slot.ID) (key []byte, isFound bool, err error) {
	var candidate []byte
	var hasCandidate bool
	err = c.visitSlots(slot.ID(cursor>>keyspace.PositionBits), func(id slot.ID) error {
		slotStart := uint64(id) << keyspace.PositionBits
		candidate, hasCandidate = c.FindUnexpiredKey(max(cursor, slotStart) - slotStart)
		return c.CheckFence(false)
	}, func(id slot.ID) (more bool) {
		key, isFound = candidate, hasCandidate
		return !isFound && id < last
	})
	return key, isFound, err
}

func runRandomKey(c *Context) error {
	start := rand.Uint64N(cursorLimit)
	key, isFound, err := c.findUnexpiredKey(start, slot.Count-1)
	if !isFound && err == nil {
		key, isFound, err = c.findUnexpiredKey(0, slot.ID(start>>keyspace.PositionBits))
	}
	// A null reply observes the expiry of every key, so none may reappear under a slower clock.
	for cursor, isDone := uint64(0), isFound; !isDone && err == nil; isDone = isFound || cursor == 0 {
		cursor, err = c.scanKeys(cursor, &ScanOptions{Count: keysPageSize}, func(visited []byte) { key, isFound = visited, true })
	}
	c.writeOptionalBulk(key, isFound)
	return err
}

func runDBSize(c *Context) error {
	if err := c.RequireKnownOwnership(slot.NewFullSet()); err != nil {
		return err
	}
	var keyCount, slotKeyCount int64
	err := c.visitSlots(0, func(slot.ID) error {
		slotKeyCount = c.CountKeys()
		return c.CheckFence(false)
	}, func(slot.ID) bool {
		keyCount += slotKeyCount
		return true
	})
	c.Reply.WriteInt(keyCount)
	return err
}

func runFlushAll(c *Context) error {
	if !isFlushMode(c.Args[1:]) {
		return ErrSyntax
	}
	c.Reply.WriteOK()
	c.Host.ResolveOwnership(slot.NewFullSet()) // The second call reports the slots that remain unresolved.
	initialSlots, flushedSlots := c.Host.GetOwnedSlots(), slot.Set{}
	err := c.visitSlots(0, func(slot.ID) error {
		c.FlushSlot()
		return nil
	}, func(id slot.ID) bool {
		flushedSlots.Add(id)
		return true
	})
	if err != nil {
		return err
	}
	missedSlots, err := c.Host.RecordFlush(flushedSlots)
	if err != nil {
		return err
	}
	// The other shard of a migration may have missed the slot too. A source that has not seen the record of
	// this flush has handed off before it, so the order of these calls matters.
	missedSlots = missedSlots.Union(c.Host.ResolveOwnership(slot.NewFullSet()))
	missedSlots = missedSlots.Union(initialSlots.Union(c.Host.GetOwnedSlots()).Subtract(flushedSlots))
	if !missedSlots.IsEmpty() {
		return outcome.NewUnknown(outcome.Interrupted).WithDetailf(
			"slots %.128s moved during the flush and may have kept their keys; repeat it on every shard, starting with their owners", missedSlots)
	}
	return nil
}
