package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

func init() {
	const (
		pop      = Write | FreesSpace
		inOutput = "O(M log N) for M members popped; O(log N + M) above 128"
	)
	RegisterGroup(sortedSetGroup,
		&Command{Name: "zpopmin", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newScorePopHandler(false), Complexity: inOutput},
		&Command{Name: "zpopmax", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newScorePopHandler(true), Complexity: inOutput},
		&Command{Name: "bzpopmin", Arity: -3, Flags: pop | Fast | Blocking, Keys: AllKeysButLast, Handler: newBlockingScorePopHandler(false), Complexity: "O(log N)"},
		&Command{Name: "bzpopmax", Arity: -3, Flags: pop | Fast | Blocking, Keys: AllKeysButLast, Handler: newBlockingScorePopHandler(true), Complexity: "O(log N)"},
		&Command{Name: "zmpop", Arity: -4, Flags: pop, Keys: KeySpec{CountIndex: 1}, Complexity: inOutput,
			Handler: func(c *Context) error { return c.popFromFirstSortedSet(c.Args[1:], nil) }},
		&Command{Name: "bzmpop", Arity: -5, Flags: pop | Blocking, Keys: KeySpec{CountIndex: 2}, Complexity: inOutput,
			Handler: func(c *Context) error { return c.popFromFirstSortedSet(c.Args[2:], c.Args[1:2]) }},
	)
}

// popEntries replies with up to count entries from one end, and removes them.
func (c *Context) popEntries(set *keyspace.SortedSet, count int64, isHighest bool, format entryFormat) error {
	span, _ := ranktree.Span{End: set.Count}.Split(count, isHighest)
	if err := c.writeRange(set, span, isHighest, format); err != nil {
		return err
	}
	set.RemoveRange(span)
	set.Commit()
	return nil
}

func newScorePopHandler(isHighest bool) func(*Context) error {
	return func(c *Context) (err error) {
		count, format := int64(1), flatScores
		if len(c.Args) > 3 {
			return ErrSyntax
		} else if len(c.Args) == 3 {
			if count, err = ParseIntAtLeast(c.Args[2], 0, ErrNotPositive); err != nil {
				return err
			}
			format = c.chooseEntryFormat(true)
		}
		set, err := c.OpenSortedSet(c.Args[1])
		if err != nil {
			return err
		}
		defer set.Close()
		return c.popEntries(&set, count, isHighest, format)
	}
}

// openFirstSortedSet opens the first of keys that exists, or else the last.
func (c *Context) openFirstSortedSet(keys [][]byte) (set keyspace.SortedSet, err error) {
	for _, key := range keys {
		if set, err = c.OpenSortedSet(key); err != nil || set.Exists() {
			break
		}
	}
	return set, err
}

func newBlockingScorePopHandler(isHighest bool) func(*Context) error {
	return func(c *Context) error {
		keys := c.Args[1 : len(c.Args)-1]
		timeout, err := ParseTimeout(c.Args[len(c.Args)-1])
		if err != nil {
			return err
		}
		set, err := c.openFirstSortedSet(keys)
		if err != nil {
			return err
		} else if !set.Exists() {
			return c.blockOnKeys(keyspace.TypeSortedSet, keys, timeout)
		}
		defer set.Close()
		c.Reply.WriteArrayHeader(3)
		c.Reply.WriteBulk(set.Key)
		span, _ := ranktree.Span{End: set.Count}.Split(1, isHighest)
		set.Scan(span, false, func(entry ranktree.Entry) bool {
			flatScores.writeEntry(c.Reply, entry)
			return true
		})
		set.RemoveRange(span)
		set.Commit()
		return nil
	}
}

// popFromFirstSortedSet is ZMPOP, or BZMPOP if timeoutArgs is not empty.
func (c *Context) popFromFirstSortedSet(args, timeoutArgs [][]byte) error {
	pop, err := ParseMultiPop(args, "min", "max")
	if err != nil {
		return err
	}
	timeout, err := parseOptionalTimeout(timeoutArgs)
	if err != nil {
		return err
	}
	set, err := c.openFirstSortedSet(pop.Keys)
	switch {
	case err != nil:
		return err
	case !set.Exists() && len(timeoutArgs) > 0:
		return c.blockOnKeys(keyspace.TypeSortedSet, pop.Keys, timeout)
	case !set.Exists():
		c.Reply.WriteNullArray()
		return nil
	}
	defer set.Close()
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteBulk(set.Key)
	return c.popEntries(&set, pop.Count, pop.IsSecondEnd, pairedScores)
}
