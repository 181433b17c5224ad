package command

import (
	"bytes"
	"errors"
	"math"
	"strconv"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

func init() {
	const (
		inOutput  = "O(log N + M) for M members returned"
		lexNote   = "As in Valkey, the result is unspecified unless all scores are equal."
		storeNote = "Inside MULTI or a script, it may write at most 64 MB."
	)
	for _, row := range []struct {
		name  string
		query rangeQuery
	}{
		{"zrange", rangeQuery{acceptsKeywords: true}},
		{"zrevrange", rangeQuery{isReverse: true}},
		{"zrangebyscore", rangeQuery{kind: byScore}},
		{"zrevrangebyscore", rangeQuery{kind: byScore, isReverse: true}},
		{"zrangebylex", rangeQuery{kind: byMember}},
		{"zrevrangebylex", rangeQuery{kind: byMember, isReverse: true}},
	} {
		command := &Command{Name: row.name, Arity: -4, Flags: ReadOnly, Keys: FirstKey, Handler: newRangeHandler(row.query), Complexity: inOutput}
		if row.query.kind == byMember {
			command.Note = lexNote
		} else if row.query.kind == byScore || row.query.acceptsKeywords {
			command.Note = "As in Valkey, a negative LIMIT offset counts from the end only in a set with over 128 members, or one of over 64 bytes."
		}
		RegisterGroup(sortedSetGroup, command)
	}
	const removal = "O(log N); the space of a long range is reclaimed in the background"
	RegisterGroup(sortedSetGroup,
		&Command{Name: "zrangestore", Arity: -5, Flags: Write, Keys: destinationAndSource, Handler: runZRangeStore,
			Complexity: "O(log N + M log M) for M members stored", Note: storeNote},
		&Command{Name: "zcount", Arity: 4, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newCountHandler(byScore, false), Complexity: "O(log N)"},
		&Command{Name: "zlexcount", Arity: 4, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newCountHandler(byMember, false), Complexity: "O(log N)", Note: lexNote},
		&Command{Name: "zremrangebyrank", Arity: 4, Flags: Write | FreesSpace, Keys: FirstKey, Handler: newCountHandler(byRank, true), Complexity: removal},
		&Command{Name: "zremrangebyscore", Arity: 4, Flags: Write | FreesSpace, Keys: FirstKey, Handler: newCountHandler(byScore, true), Complexity: removal},
		&Command{Name: "zremrangebylex", Arity: 4, Flags: Write | FreesSpace, Keys: FirstKey, Handler: newCountHandler(byMember, true), Complexity: removal, Note: lexNote},
	)
}

type rangeKind uint8

const (
	byRank rangeKind = iota
	byScore
	byMember
)

// rangeBound is one end of a range; the range's kind says which field it uses.
type rangeBound struct {
	rank        int64
	score       float64
	member      []byte
	infinity    int8 // -1 for the member bound "-", and 1 for "+"
	isExclusive bool
}

// rangeQuery selects entries. Every kind resolves to one span of ranks.
type rangeQuery struct {
	kind      rangeKind
	isReverse bool
	// acceptsKeywords allows REV, BYSCORE and BYLEX.
	acceptsKeywords bool
	withScores      bool
	offset, limit   int64 // a negative limit is none
	lower, upper    rangeBound
}

// parse parses "start stop [option...]".
func (q *rangeQuery) parse(args [][]byte, acceptsWithScores bool) (err error) {
	q.limit = -1
	for options := args[2:]; len(options) > 0; options = options[1:] {
		switch name := options[0]; {
		case acceptsWithScores && IsKeyword(name, "withscores"):
			q.withScores = true
		case IsKeyword(name, "limit") && len(options) >= 3:
			if q.offset, q.limit, err = ParseIntPair(options[1], options[2]); err != nil {
				return err
			}
			options = options[2:]
		case q.acceptsKeywords && !q.isReverse && IsKeyword(name, "rev"):
			q.isReverse = true
		case q.acceptsKeywords && q.kind == byRank && IsKeyword(name, "byscore"):
			q.kind = byScore
		case q.acceptsKeywords && q.kind == byRank && IsKeyword(name, "bylex"):
			q.kind = byMember
		default:
			return ErrSyntax
		}
	}
	switch {
	case q.kind == byRank && q.limit != -1:
		return Error("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case q.kind == byMember && q.withScores:
		return Error("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	case q.kind != byRank && q.isReverse:
		return q.parseBounds(args[1], args[0])
	}
	return q.parseBounds(args[0], args[1])
}

func (q *rangeQuery) parseBounds(lower, upper []byte) (err error) {
	if q.lower, err = q.kind.parseBound(lower); err == nil {
		q.upper, err = q.kind.parseBound(upper)
	}
	return err
}

func (k rangeKind) parseBound(argument []byte) (bound rangeBound, err error) {
	if k == byRank {
		bound.rank, err = ParseInt(argument)
		return bound, err
	}
	value, isExclusive := bytes.CutPrefix(argument, []byte("("))
	bound.isExclusive = isExclusive
	switch {
	case k == byScore:
		bound.score, err = parseScoreBound(value)
	case string(argument) == "-":
		bound.infinity = -1
	case string(argument) == "+":
		bound.infinity = 1
	case isExclusive || bytes.HasPrefix(argument, []byte("[")):
		bound.member = argument[1:]
	default:
		err = Error("ERR min or max not valid string range item")
	}
	return bound, err
}

// parseScoreBound is more lenient than ParseFloat, as in Valkey: the empty
// string is 0, and overflow and underflow are accepted.
func parseScoreBound(text []byte) (float64, error) {
	if len(text) == 0 {
		return 0, nil
	}
	score, err := strconv.ParseFloat(string(text), 64)
	if (err != nil && !errors.Is(err, strconv.ErrRange)) || math.IsNaN(score) || bytes.IndexByte(text, '_') >= 0 {
		return 0, Error("ERR min or max is not a float")
	}
	return score, nil
}

func (q *rangeQuery) resolve(set *keyspace.SortedSet) ranktree.Span {
	if q.kind == byRank {
		first, count := ClampRange(q.lower.rank, q.upper.rank, set.Count)
		if q.isReverse {
			first = set.Count - first - count
		}
		return ranktree.Span{Start: first, End: first + count}
	}
	if set.Count == 0 || q.offset < 0 && set.FitsListpack() {
		return ranktree.Span{}
	}
	span := ranktree.Span{Start: q.findRank(set, q.lower, q.lower.isExclusive), End: q.findRank(set, q.upper, !q.upper.isExclusive)}
	offset := q.offset
	if offset < 0 {
		if offset += span.Len(); offset < 0 {
			return ranktree.Span{}
		}
	}
	if _, span = span.Split(offset, q.isReverse); q.limit >= 0 {
		span, _ = span.Split(q.limit, q.isReverse)
	}
	return span
}

// findRank counts the entries below bound, and those equal to it if countsEqual.
func (q *rangeQuery) findRank(set *keyspace.SortedSet, bound rangeBound, countsEqual bool) int64 {
	target := ranktree.Entry{Score: bound.score, Member: bound.member}
	switch {
	case bound.infinity < 0:
		return 0
	case bound.infinity > 0, countsEqual && math.IsInf(bound.score, 1):
		return set.Count
	case q.kind == byMember:
		set.Scan(ranktree.Span{End: 1}, false, func(first ranktree.Entry) bool {
			target.Score = first.Score
			return false
		})
		if countsEqual {
			target.Member = append(bytes.Clone(target.Member), 0)
		}
	case countsEqual:
		target.Score = math.Nextafter(target.Score, math.Inf(1))
	}
	return set.CountBelow(target)
}

func newRangeHandler(defaults rangeQuery) func(*Context) error {
	return func(c *Context) error {
		query := defaults
		if err := query.parse(c.Args[2:], true); err != nil {
			return err
		}
		set, err := c.OpenSortedSet(c.Args[1])
		if err != nil {
			return err
		}
		defer set.Close()
		return c.writeRange(&set, query.resolve(&set), query.isReverse, c.chooseEntryFormat(query.withScores))
	}
}

// newCountHandler replies with the length of a range, and optionally removes it.
func newCountHandler(kind rangeKind, removes bool) func(*Context) error {
	return func(c *Context) error {
		query := rangeQuery{kind: kind}
		if err := query.parse(c.Args[2:], false); err != nil {
			return err
		}
		set, err := c.OpenSortedSet(c.Args[1])
		if err != nil {
			return err
		}
		defer set.Close()
		span := query.resolve(&set)
		if removes {
			set.RemoveRange(span)
			set.Commit()
		}
		c.Reply.WriteInt(span.Len())
		return nil
	}
}

func runZRangeStore(c *Context) error {
	query := rangeQuery{acceptsKeywords: true}
	if err := query.parse(c.Args[3:], false); err != nil {
		return err
	}
	source, err := c.OpenSortedSet(c.Args[2])
	if err != nil {
		return err
	}
	defer source.Close()
	spans, reader := []ranktree.Span{query.resolve(&source)}, source.NewReader()
	return c.storeSortedSet(c.Args[1], func(add func(ranktree.Entry) error) error { return c.visitEntries(reader, spans, add) })
}

// visitEntries copies the entries of spans in batches, because visit may commit a part, which invalidates pages.
func (c *Context) visitEntries(reader *keyspace.SortedSetReader, spans []ranktree.Span, visit func(ranktree.Entry) error) error {
	var batch ranktree.Leaf
	for _, span := range spans {
		for span.Len() > 0 {
			batch = batch[:0]
			reader.Scan(c.Txn, span, false, func(entry ranktree.Entry) bool {
				batch = ranktree.AppendEntry(batch, entry)
				span.Start++
				return len(batch) < replyPartBytes
			})
			for entry := range batch.All() {
				if err := visit(entry); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// storeSortedSet replaces key by the entries that produce passes to add, and replies
// with their number. Ascending order is the fastest.
func (c *Context) storeSortedSet(key []byte, produce func(add func(ranktree.Entry) error) error) error {
	destination := c.NewSortedSet(c.Lookup(key))
	defer destination.Close()
	destination.StartRebuild(c.GetPartialCommitFunc())
	err := produce(func(entry ranktree.Entry) error {
		destination.Insert(entry)
		return destination.CommitPartIfNeeded()
	})
	if err != nil {
		return err
	}
	c.Reply.WriteInt(destination.Count)
	destination.Commit()
	return nil
}
