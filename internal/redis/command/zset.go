package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const sortedSetGroup = "sorted-set"

func init() {
	const perMember = "O(log N) per member given"
	RegisterGroup(sortedSetGroup,
		&Command{Name: "zadd", Arity: -4, Flags: Write | Fast, Keys: FirstKey, Handler: func(c *Context) error { return c.addEntries(addOptions{}) }, Complexity: perMember,
			Note: "As in Valkey, a score of -0 is stored as 0 in a set of at most 128 members of at most 64 bytes."},
		&Command{Name: "zincrby", Arity: 4, Flags: Write | Fast, Keys: FirstKey, Handler: func(c *Context) error { return c.addEntries(addOptions{increments: true}) }, Complexity: "O(log N)"},
		&Command{Name: "zrem", Arity: -3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runZRem, Complexity: perMember},
		&Command{Name: "zcard", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newLengthHandler(keyspace.TypeSortedSet), Complexity: "O(1)"},
		&Command{Name: "zscore", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: func(c *Context) error { return c.writeScores(false) }, Complexity: "O(1)"},
		&Command{Name: "zmscore", Arity: -3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: func(c *Context) error { return c.writeScores(true) }, Complexity: "O(1) per member given"},
		&Command{Name: "zrank", Arity: -3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newRankHandler("zrank", false), Complexity: "O(log N)"},
		&Command{Name: "zrevrank", Arity: -3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newRankHandler("zrevrank", true), Complexity: "O(log N)"},
		&Command{Name: "zscan", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: runZScan, Complexity: "O(N) in COUNT"},
	)
}

// addOptions are the flags of ZADD.
type addOptions struct {
	onlyAdds, onlyUpdates, onlyRaises, onlyLowers bool // NX, XX, GT, LT
	countsUpdates, increments                     bool // CH, INCR
}

// parse consumes the flags, and returns the score and member pairs that follow.
func (o *addOptions) parse(args [][]byte) (pairs [][]byte, err error) {
	for pairs = args; len(pairs) > 0 && o.setFlag(pairs[0]); {
		pairs = pairs[1:]
	}
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return nil, ErrSyntax
	case o.onlyAdds && o.onlyUpdates:
		return nil, Error("ERR XX and NX options at the same time are not compatible")
	case (o.onlyAdds && (o.onlyRaises || o.onlyLowers)) || (o.onlyRaises && o.onlyLowers):
		return nil, Error("ERR GT, LT, and/or NX options at the same time are not compatible")
	case o.increments && len(pairs) > 2:
		return nil, Error("ERR INCR option supports a single increment-element pair")
	}
	return pairs, nil
}

func (o *addOptions) setFlag(argument []byte) (isFlag bool) {
	switch {
	case IsKeyword(argument, "nx"):
		o.onlyAdds = true
	case IsKeyword(argument, "xx"):
		o.onlyUpdates = true
	case IsKeyword(argument, "gt"):
		o.onlyRaises = true
	case IsKeyword(argument, "lt"):
		o.onlyLowers = true
	case IsKeyword(argument, "ch"):
		o.countsUpdates = true
	case IsKeyword(argument, "incr"):
		o.increments = true
	default:
		return false
	}
	return true
}

// addOutcome is what ZADD did with one member.
type addOutcome uint8

const (
	entrySkipped addOutcome = iota
	entryUnchanged
	entryUpdated
	entryAdded
)

func (o *addOptions) apply(set *keyspace.SortedSet, entry ranktree.Entry) (score float64, outcome addOutcome, err error) {
	oldScore, exists := set.FindScore(entry.Member)
	switch {
	case exists && o.onlyAdds, !exists && o.onlyUpdates:
		return 0, entrySkipped, nil
	case !exists:
		set.Insert(entry)
		return entry.Score, entryAdded, nil
	}
	if score = entry.Score; o.increments {
		score += oldScore
	}
	switch {
	case math.IsNaN(score):
		return 0, entrySkipped, Error("ERR resulting score is not a number (NaN)")
	case o.onlyRaises && score <= oldScore, o.onlyLowers && score >= oldScore:
		return 0, entrySkipped, nil
	case score == oldScore:
		return score, entryUnchanged, nil
	}
	set.ChangeScore(ranktree.Entry{Score: oldScore, Member: entry.Member}, score)
	return score, entryUpdated, nil
}

func (c *Context) addEntries(options addOptions) error {
	pairs, err := options.parse(c.Args[2:])
	if err != nil {
		return err
	}
	scores := make([]float64, 0, 8)
	for index := 0; index < len(pairs); index += 2 {
		score, err := ParseFloat(pairs[index])
		if err != nil {
			return err
		}
		scores = append(scores, score)
	}
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	getEntry := func(index int) ranktree.Entry { return ranktree.Entry{Score: scores[index], Member: pairs[2*index+1]} }
	set.StartBatch(len(scores), getEntry)
	set.LoadNames(pairs[1:], 2)
	var changedCount int64
	var outcome addOutcome
	for index := range scores {
		if scores[index], outcome, err = options.apply(&set, getEntry(index)); err != nil {
			return err
		}
		if outcome == entryAdded || (outcome == entryUpdated && options.countsUpdates) {
			changedCount++
		}
		if err := set.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	set.Commit()
	if options.increments {
		c.writeOptionalScore(scores[0], outcome != entrySkipped)
	} else {
		c.Reply.WriteInt(changedCount)
	}
	return nil
}

func runZRem(c *Context) error {
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	set.LoadNames(c.Args[2:], 1)
	initialCount := set.Count
	for _, member := range c.Args[2:] {
		if score, exists := set.FindScore(member); exists {
			set.Remove(ranktree.Entry{Score: score, Member: member})
		}
		if err := set.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	c.Reply.WriteInt(initialCount - set.Count)
	set.Commit()
	return nil
}

func (c *Context) writeScores(asArray bool) error {
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	if asArray {
		set.LoadNames(c.Args[2:], 1)
		c.Reply.WriteArrayHeader(len(c.Args) - 2)
	}
	for _, member := range c.Args[2:] {
		c.writeOptionalScore(set.FindScore(member))
	}
	return nil
}

func (c *Context) writeOptionalScore(score float64, exists bool) {
	if exists {
		c.Reply.WriteDouble(score)
	} else {
		c.Reply.WriteNull()
	}
}

func newRankHandler(name string, isReverse bool) func(*Context) error {
	return func(c *Context) error {
		withScore := len(c.Args) == 4
		if len(c.Args) > 4 {
			return NewArityError(name)
		} else if withScore && !IsKeyword(c.Args[3], "withscore") {
			return ErrSyntax
		}
		set, err := c.OpenSortedSet(c.Args[1])
		if err != nil {
			return err
		}
		defer set.Close()
		score, exists := set.FindScore(c.Args[2])
		if !exists {
			if withScore {
				c.Reply.WriteNullArray()
			} else {
				c.Reply.WriteNull()
			}
			return nil
		}
		rank := set.CountBelow(ranktree.Entry{Score: score, Member: c.Args[2]})
		if isReverse {
			rank = set.Count - 1 - rank
		}
		if !withScore {
			c.Reply.WriteInt(rank)
			return nil
		}
		c.Reply.WriteArrayHeader(2)
		c.Reply.WriteInt(rank)
		c.Reply.WriteDouble(score)
		return nil
	}
}

func runZScan(c *Context) error {
	cursor, err := ParseCursor(c.Args[2])
	if err != nil {
		return err
	}
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	options, err := ParseScanOptions(c.Args[3:], keyspace.TypeSortedSet)
	if err != nil && set.Exists() {
		return err
	}
	page := ScanPage{elements: c.newScratchWriter()}
	cursor = set.ScanByCursor(cursor, options.Count, func(entry ranktree.Entry) {
		if !options.Matches(c, entry.Member) {
			return
		}
		if page.Add(entry.Member); !options.OmitsValues {
			page.Add(resp.AppendFloat(c.numberBuffer[:0], entry.Score))
		}
	})
	page.WriteReply(c.Reply, cursor)
	return nil
}
