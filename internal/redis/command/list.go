package command

import (
	"bytes"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

// The ends of a list.
const (
	headEnd = true
	tailEnd = false
)

func init() {
	const inElements, inLength = "O(N) in the number of elements given", "O(N) in the length of the list"
	RegisterGroup("list",
		&Command{Name: "lpush", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: newPushHandler(headEnd, true), Complexity: inElements},
		&Command{Name: "rpush", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: newPushHandler(tailEnd, true), Complexity: inElements},
		&Command{Name: "lpushx", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: newPushHandler(headEnd, false), Complexity: inElements},
		&Command{Name: "rpushx", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: newPushHandler(tailEnd, false), Complexity: inElements},
		&Command{Name: "llen", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newLengthHandler(keyspace.TypeList), Complexity: "O(1)"},
		&Command{Name: "lindex", Arity: 3, Flags: ReadOnly, Keys: FirstKey, Handler: runLIndex, Complexity: "O(1)"},
		&Command{Name: "lset", Arity: 4, Flags: Write, Keys: FirstKey, Handler: runLSet, Complexity: "O(1)"},
		&Command{Name: "lrange", Arity: 4, Flags: ReadOnly, Keys: FirstKey, Handler: runLRange, Complexity: "O(N) in the length of the range"},
		&Command{Name: "ltrim", Arity: 4, Flags: Write | FreesSpace, Keys: FirstKey, Handler: runLTrim, Complexity: "O(1)"},
		&Command{Name: "lpos", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: runLPos, Complexity: inLength},
		&Command{Name: "linsert", Arity: 5, Flags: Write, Keys: FirstKey, Handler: runLInsert, Complexity: inLength,
			Note: "Rewrites the elements between the pivot and the nearer end. " + BuildNote},
		&Command{Name: "lrem", Arity: 4, Flags: Write, Keys: FirstKey, Handler: runLRem, Complexity: inLength,
			Note: "Rewrites the elements between the matches and the nearer end. " + BuildNote},
	)
}

func newPushHandler(atHead, createsList bool) func(*Context) error {
	return func(c *Context) error {
		list, err := c.OpenList(c.Args[1])
		if err != nil {
			return err
		}
		if createsList || list.Exists() {
			for _, element := range c.Args[2:] {
				list.Push(element, atHead)
			}
			list.Commit()
		}
		c.Reply.WriteInt(list.Count)
		return nil
	}
}

func resolveIndex(index, length int64) (resolved int64, isInRange bool) {
	if index < 0 {
		index += length
	}
	return index, 0 <= index && index < length
}

func runLIndex(c *Context) error {
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	index, err := ParseInt(c.Args[2])
	if err != nil && list.Exists() {
		return err
	}
	if index, isInRange := resolveIndex(index, list.Count); isInRange {
		c.Reply.WriteBulk(list.Get(index))
	} else {
		c.Reply.WriteNull()
	}
	return nil
}

func runLSet(c *Context) error {
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	if !list.Exists() {
		return ErrNoSuchKey
	}
	index, err := ParseInt(c.Args[2])
	if err != nil {
		return err
	}
	index, isInRange := resolveIndex(index, list.Count)
	if !isInRange {
		return Error("ERR index out of range")
	}
	list.Set(index, c.Args[3])
	list.Commit()
	c.Reply.WriteOK()
	return nil
}

// openListRange parses "key start stop".
func (c *Context) openListRange() (list keyspace.List, first, count int64, err error) {
	start, stop, err := ParseIntPair(c.Args[2], c.Args[3])
	if err != nil {
		return list, 0, 0, err
	}
	list, err = c.OpenList(c.Args[1])
	first, count = ClampRange(start, stop, list.Count)
	return list, first, count, err
}

func runLRange(c *Context) error {
	list, first, count, err := c.openListRange()
	if err != nil {
		return err
	}
	return c.writeListRange(&list, first, count, false)
}

func (c *Context) writeListRange(list *keyspace.List, first, count int64, isReverse bool) error {
	c.Reply.WriteArrayHeader(int(count))
	if list.IsPacked() {
		elements := list.NewReader(first, count, isReverse)
		for elements.Next(nil) {
			c.Reply.WriteBulk(elements.GetElement())
		}
		return nil
	}
	elements := list.NewReader(first, count, isReverse)
	elements.ReadDirectlyFrom(c.Txn)
	return c.writeElementsWithin(func(reader storage.Reader, w *resp.Writer) bool {
		if !elements.Next(reader) {
			return false
		}
		if w.WriteBulk(elements.GetElement()); storage.HasReadLargeEntry(reader) {
			elements.ReleaseEntry()
		}
		return true
	}, elements.GetBounds)
}

func runLTrim(c *Context) error {
	list, first, count, err := c.openListRange()
	if err != nil {
		return err
	}
	list.Trim(first, count)
	list.Commit()
	c.Reply.WriteOK()
	return nil
}

// findMatches calls visit with the index of each element that equals target,
// among the maxLength elements nearest to the end at which the search starts.
func (c *Context) findMatches(list *keyspace.List, target []byte, fromTail bool, maxLength int64, visit func(index int64) (more bool)) {
	count := min(maxLength, list.Count)
	first, index, step := int64(0), int64(0), int64(1)
	if fromTail {
		first, index, step = list.Count-count, list.Count-1, -1
	}
	elements := list.NewReader(first, count, fromTail)
	elements.ReadDirectlyFrom(c.Txn)
	defer elements.Close()
	for ; elements.Next(c.Txn); index += step {
		if bytes.Equal(elements.GetElement(), target) && !visit(index) {
			return
		}
	}
}

type positionOptions struct {
	rank, count, maxLength int64
	hasCount               bool
}

func parsePositionOptions(args [][]byte) (options positionOptions, err error) {
	for options = (positionOptions{rank: 1, count: 1}); len(args) > 0 && err == nil; args = args[2:] {
		switch {
		case len(args) < 2:
			return options, ErrSyntax
		case IsKeyword(args[0], "rank"):
			if options.rank, err = parseSymmetricInt(args[1]); err == nil && options.rank == 0 {
				err = Error("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case IsKeyword(args[0], "count"):
			options.hasCount = true
			options.count, err = ParseIntAtLeast(args[1], 0, Error("ERR COUNT can't be negative"))
		case IsKeyword(args[0], "maxlen"):
			options.maxLength, err = ParseIntAtLeast(args[1], 0, Error("ERR MAXLEN can't be negative"))
		default:
			err = ErrSyntax
		}
	}
	if options.maxLength == 0 {
		options.maxLength = math.MaxInt64
	}
	return options, err
}

func runLPos(c *Context) error {
	options, err := parsePositionOptions(c.Args[3:])
	if err != nil {
		return err
	}
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	indexes := c.newScratchWriter()
	foundCount := 1 - max(options.rank, -options.rank) // not positive while matches are skipped
	c.findMatches(&list, c.Args[2], options.rank < 0, options.maxLength, func(index int64) bool {
		if foundCount++; foundCount <= 0 {
			return true
		}
		indexes.WriteInt(index)
		return foundCount != options.count && indexes.Len() <= maxBufferedReplyBytes
	})
	if options.hasCount {
		c.Reply.WriteArrayHeader(int(max(foundCount, 0)))
	} else if foundCount <= 0 {
		c.Reply.WriteNull()
	}
	c.Reply.WriteRaw(indexes.Bytes())
	return c.CheckReplySize()
}

func runLInsert(c *Context) error {
	isAfter, inserted := IsKeyword(c.Args[2], "after"), c.Args[4]
	if !isAfter && !IsKeyword(c.Args[2], "before") {
		return ErrSyntax
	}
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	pivotIndex := int64(-1)
	c.findMatches(&list, c.Args[3], false, list.Count, func(index int64) bool {
		pivotIndex = index
		return false
	})
	if list.Exists() && pivotIndex < 0 {
		c.Reply.WriteInt(-1)
		return nil
	}
	if list.Exists() {
		err = list.Edit(pivotIndex, pivotIndex, c.GetPartialCommitFunc(), func(_ int64, pivot []byte, emit func([]byte)) {
			if isAfter {
				emit(pivot)
				emit(inserted)
			} else {
				emit(inserted)
				emit(pivot)
			}
		})
		list.Commit()
	}
	c.Reply.WriteInt(list.Count)
	return err
}

func runLRem(c *Context) error {
	limit, err := parseSymmetricInt(c.Args[2])
	if err != nil {
		return err
	}
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	target, firstIndex, lastIndex, matchCount := c.Args[3], list.Count, int64(0), int64(0)
	c.findMatches(&list, target, limit < 0, list.Count, func(index int64) bool {
		firstIndex, lastIndex = min(firstIndex, index), max(lastIndex, index)
		matchCount++
		return matchCount != max(limit, -limit)
	})
	if c.Reply.WriteInt(matchCount); matchCount == 0 {
		return nil
	}
	err = list.Edit(firstIndex, lastIndex, c.GetPartialCommitFunc(), func(_ int64, element []byte, emit func([]byte)) {
		if !bytes.Equal(element, target) {
			emit(element)
		}
	})
	list.Commit()
	return err
}
