package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

func init() {
	const (
		complexity = "O(N log M) for N elements, of which M end at LIMIT"
		note       = "Sorts in memory: the elements up to the end of LIMIT must fit in 64 MB. ALPHA compares bytes."
	)
	RegisterGroup("generic",
		&Command{Name: "sort", Arity: -2, Flags: Write,
			Keys:    KeySpec{First: 1, Last: 1, Step: 1, AppendExtra: appendSortDestination, written: keysAfterFirst},
			Handler: newSortHandler(true), Complexity: complexity, Note: note},
		&Command{Name: "sort_ro", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: newSortHandler(false), Complexity: complexity, Note: note},
	)
}

const (
	maxSortBytes          = 64 << 20
	sortItemOverheadBytes = 64
	errSortTooLarge       = Error("ERR SORT needs more than 64 MB of memory; use LIMIT")
)

type sortOptions struct {
	offset, count              int64
	isDescending, isAlpha      bool
	isUnsorted, hasDestination bool
	byPattern                  []byte
	getPatterns                [][]byte
	destination                []byte
}

// appendSortDestination tolerates invalid options, which the handler rejects.
func appendSortDestination(dst, args [][]byte) [][]byte {
	keyCount := len(dst)
	for index := 2; index+1 < len(args); index++ {
		switch option := args[index]; {
		case IsKeyword(option, "limit"):
			index += 2
		case IsKeyword(option, "by") || IsKeyword(option, "get"):
			index++
		case IsKeyword(option, "store"):
			index++
			dst = append(dst[:keyCount], args[index])
		}
	}
	return dst
}

func (c *Context) parseSortOptions(allowsStore bool) (options sortOptions, err error) {
	options.count = -1
	for args := c.Args[2:]; len(args) > 0 && err == nil; args = args[1:] {
		switch name, hasValue := args[0], len(args) > 1; {
		case IsKeyword(name, "asc") || IsKeyword(name, "desc"):
			options.isDescending = IsKeyword(name, "desc")
		case IsKeyword(name, "alpha"):
			options.isAlpha = true
		case IsKeyword(name, "limit") && len(args) > 2:
			options.offset, options.count, err = ParseIntPair(args[1], args[2])
			args = args[2:]
		case IsKeyword(name, "store") && hasValue && allowsStore:
			args = args[1:]
			options.destination, options.hasDestination = args[0], true
		case IsKeyword(name, "by") && hasValue:
			args = args[1:]
			if options.byPattern = args[0]; bytes.IndexByte(args[0], '*') < 0 {
				options.isUnsorted = true
			} else {
				err = c.checkPatternSlot("BY", args[0])
			}
		case IsKeyword(name, "get") && hasValue:
			args = args[1:]
			if options.getPatterns = append(options.getPatterns, args[0]); string(args[0]) != "#" {
				err = c.checkPatternSlot("GET", args[0])
			}
		default:
			err = ErrSyntax
		}
	}
	return options, err
}

// checkPatternSlot requires that every key formed by pattern is in the command's slot.
func (c *Context) checkPatternSlot(option string, pattern []byte) error {
	if !hasFixedTag(pattern) || slot.HashKey(pattern) != c.Txn.GetSlot() {
		return Errorf("ERR %s option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots.", option)
	}
	return nil
}

// lookupByPattern returns the string at "prefix*suffix", or the hash field at
// "prefix*suffix->field", with the star replaced by element.
func (c *Context) lookupByPattern(pattern, element []byte) (value []byte, exists bool) {
	prefix, suffix, hasStar := bytes.Cut(pattern, []byte("*"))
	if string(pattern) == "#" {
		return element, true
	} else if !hasStar {
		return nil, false
	}
	if keySuffix, name, _ := bytes.Cut(suffix, []byte("->")); len(name) > 0 {
		hash, err := c.OpenMemberMap(slices.Concat(prefix, element, keySuffix), keyspace.TypeHash)
		if err != nil {
			return nil, false
		}
		hash.DeleteNamedExpiredFields([][]byte{name}, 1)
		field := hash.Find(name)
		return field.Value, field.Exists
	}
	record := c.Lookup(slices.Concat(prefix, element, suffix))
	if record.Type != keyspace.TypeString {
		return nil, false
	}
	return c.ReadStringRange(&record, 0, min(record.Count, maxSortBytes+1)), true
}

// sortItem is ordered by score, then weight, then element.
type sortItem struct {
	score           float64
	weight, element []byte
}

func (i *sortItem) countBytes() int { return sortItemOverheadBytes + len(i.weight) + len(i.element) }

func (c *Context) makeSortItem(options *sortOptions, index int, element []byte) (item sortItem, err error) {
	item.element = element
	if options.isUnsorted {
		item.score = float64(index)
		return item, nil
	}
	weight, hasWeight := element, true
	if options.byPattern != nil {
		weight, hasWeight = c.lookupByPattern(options.byPattern, element)
	}
	switch {
	case options.isAlpha && options.byPattern != nil && hasWeight:
		item.score, item.weight = 1, weight // missing weights come first
	case !options.isAlpha && hasWeight:
		weight, _, _ = bytes.Cut(weight, []byte{0}) // Valkey reads it as a C string
		if item.score, err = ParseFloat(weight); err != nil {
			err = Error("ERR One or more scores can't be converted into double")
		}
	}
	return item, err
}

// selectSorted returns the first keptCount items. It discards the others as it
// goes, so that LIMIT bounds its memory.
func (c *Context) selectSorted(record *keyspace.Record, options *sortOptions, keptCount int) (items []sortItem, err error) {
	compare := func(first, second sortItem) int {
		c.CountSteps(1)
		if options.isDescending {
			first, second = second, first
		}
		if first.score != second.score {
			return cmp.Compare(first.score, second.score)
		}
		return cmp.Or(bytes.Compare(first.weight, second.weight), bytes.Compare(first.element, second.element))
	}
	itemBytes, chargedBytes, index, hasDiscarded := 0, 0, 0, false
	discardExcess := func() {
		slices.SortFunc(items, compare)
		for ; len(items) > keptCount; items = items[:len(items)-1] {
			itemBytes -= items[len(items)-1].countBytes()
		}
	}
	c.VisitMembers(record, func(entry ranktree.Entry) bool {
		var item sortItem
		item, err = c.makeSortItem(options, index, entry.Member)
		if index++; err != nil || keptCount == 0 || hasDiscarded && compare(item, items[keptCount-1]) >= 0 {
			return err == nil
		}
		item.element = bytes.Clone(entry.Member)
		items, itemBytes = append(items, item), itemBytes+item.countBytes()
		if len(items) > 2*keptCount || itemBytes > 2*maxSortBytes {
			discardExcess()
			if hasDiscarded = true; itemBytes > maxSortBytes {
				err = errSortTooLarge
			}
		}
		if itemBytes > chargedBytes {
			c.Txn.ChargeScratch(itemBytes - chargedBytes + sortItemOverheadBytes)
			chargedBytes = itemBytes
		}
		return err == nil
	})
	if discardExcess(); err == nil && itemBytes > maxSortBytes {
		err = errSortTooLarge
	}
	return items, err
}

func newSortHandler(allowsStore bool) func(*Context) error {
	return func(c *Context) error {
		options, err := c.parseSortOptions(allowsStore)
		if err != nil {
			return err
		}
		record := c.Lookup(c.Args[1])
		if !slices.Contains([]keyspace.Type{keyspace.TypeNone, keyspace.TypeList, keyspace.TypeSet, keyspace.TypeSortedSet}, record.Type) {
			return ErrWrongType
		}
		if options.isUnsorted && record.Type == keyspace.TypeSet && options.hasDestination {
			options.isUnsorted, options.isAlpha, options.byPattern = false, true, nil
		}
		if options.count < 0 {
			options.count = math.MaxInt64
		}
		first := min(max(options.offset, 0), record.Count)
		items, err := c.selectSorted(&record, &options, int(first+min(options.count, record.Count-first)))
		if err != nil {
			return err
		}
		if options.getPatterns == nil {
			options.getPatterns = [][]byte{[]byte("#")}
		}
		return c.emitSorted(items[first:], &options)
	}
}

func (c *Context) emitSorted(items []sortItem, options *sortOptions) error {
	if !options.hasDestination {
		c.Reply.WriteArrayHeader(len(items) * len(options.getPatterns))
	}
	var stored [][]byte
	outputBytes := 0
	for _, item := range items {
		for _, pattern := range options.getPatterns {
			value, exists := c.lookupByPattern(pattern, item.element)
			if outputBytes += len(value) + sortItemOverheadBytes; outputBytes > maxSortBytes {
				return errSortTooLarge
			}
			switch {
			case !options.hasDestination:
				c.writeOptionalBulk(value, exists)
			case exists:
				c.Txn.ChargeScratch(len(value) + sortItemOverheadBytes)
				stored = append(stored, bytes.Clone(value))
			default:
				c.Txn.ChargeScratch(sortItemOverheadBytes)
				stored = append(stored, nil)
			}
		}
	}
	if !options.hasDestination {
		return nil
	}
	list := c.NewList(c.Lookup(options.destination))
	// BY and GET may have read any key of the locked tags.
	list.StartRebuild(c.getPartialCommitFuncLocking(func(*Context) [][]byte { return nil }))
	for _, value := range stored {
		list.Push(value, tailEnd)
		if err := list.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	list.Commit()
	c.Reply.WriteInt(list.Count)
	return nil
}
