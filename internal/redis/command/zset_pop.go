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
	fromFirstSet := multiPop{valueType: keyspace.TypeSortedSet, firstEnd: "min", secondEnd: "max",
		pop: func(c *Context, record keyspace.Record, count int64, isHighest bool) error {
			return c.popEntries(record, count, isHighest, pairedScores)
		}}
	RegisterGroup(sortedSetGroup,
		&Command{Name: "zpopmin", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newScorePopHandler(false), Complexity: inOutput},
		&Command{Name: "zpopmax", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newScorePopHandler(true), Complexity: inOutput},
		&Command{Name: "bzpopmin", Arity: -3, Flags: pop | Fast | Blocking, Keys: AllKeysButLast, Handler: newBlockingScorePopHandler(false), Complexity: "O(log N)"},
		&Command{Name: "bzpopmax", Arity: -3, Flags: pop | Fast | Blocking, Keys: AllKeysButLast, Handler: newBlockingScorePopHandler(true), Complexity: "O(log N)"},
		&Command{Name: "zmpop", Arity: -4, Flags: pop, Keys: KeySpec{CountIndex: 1}, Complexity: inOutput, Handler: fromFirstSet.runImmediate},
		&Command{Name: "bzmpop", Arity: -5, Flags: pop | Blocking, Keys: KeySpec{CountIndex: 2}, Complexity: inOutput, Handler: fromFirstSet.runBlocking},
	)
}

// popEntries replies with up to count entries from one end, and removes them.
func (c *Context) popEntries(record keyspace.Record, count int64, isHighest bool, format entryFormat) error {
	set := c.NewSortedSet(record)
	defer set.Close()
	span, _ := ranktree.Span{End: set.Count}.Split(count, isHighest)
	if err := c.writeRange(&set, span, isHighest, format); err != nil {
		return err
	}
	set.RemoveRange(span)
	set.Commit()
	return nil
}

func newScorePopHandler(isHighest bool) func(*Context) error {
	return func(c *Context) error {
		count, hasCount, err := parsePopCount(c.Args[2:], ErrSyntax)
		if err != nil {
			return err
		}
		record, err := c.LookupTyped(c.Args[1], keyspace.TypeSortedSet)
		if err != nil {
			return err
		}
		if hasCount {
			return c.popEntries(record, count, isHighest, c.chooseEntryFormat(true))
		}
		return c.popEntries(record, count, isHighest, flatScores)
	}
}

func newBlockingScorePopHandler(isHighest bool) func(*Context) error {
	return func(c *Context) error {
		record, err := c.findPopSource(keyspace.TypeSortedSet, c.Args[1:len(c.Args)-1], c.Args[len(c.Args)-1:])
		if err != nil || !record.Exists() {
			return err
		}
		set := c.NewSortedSet(record)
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
