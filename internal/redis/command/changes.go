package command

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	defaultChangeCount = 1000
	// CodeFeedGap starts the error for a cursor that is followed by changes that the archive lacks.
	CodeFeedGap = "FEEDGAP"
)

func init() {
	RegisterGroup("generic", &Command{
		Name: "changes", Arity: -2, Flags: ReadOnly | NoScript, Scope: ScopeShard, Handler: runChanges, Complexity: "O(N) in the writes since the cursor",
		Note: "Not in Valkey. `CHANGES cursor [MATCH pattern]... [SLOTS slots] [COUNT count]` reads the [change feed](changes.md) of the whole cluster.",
	})
}

// ChangesRequest holds the arguments of CHANGES.
type ChangesRequest struct {
	Cursor string
	Slots  slot.Set
	Count  int
	// IsSelected filters the events that have a key.
	IsSelected func(key []byte) bool
	patterns   [][]byte
}

// ChangesPage is the reply of CHANGES. Each line is a transaction in JSON.
type ChangesPage struct {
	Cursor string
	Lines  [][]byte
}

// ChangeFeed is the optional part of a Host that answers CHANGES. The text of an error is the RESP error.
type ChangeFeed interface {
	ReadChanges(request *ChangesRequest) (ChangesPage, error)
}

// ParseChangesRequest leaves IsSelected nil.
func ParseChangesRequest(args [][]byte) (_ *ChangesRequest, err error) {
	request := &ChangesRequest{Cursor: string(args[1]), Slots: slot.NewFullSet(), Count: defaultChangeCount}
	patternBytes := 0
	for option := range slices.Chunk(args[2:], 2) {
		switch {
		case len(option) < 2:
			return nil, ErrSyntax
		case IsKeyword(option[0], "match"):
			request.patterns, patternBytes = append(request.patterns, option[1]), patternBytes+len(option[1])+1
		case IsKeyword(option[0], "slots"):
			request.Slots, err = slot.ParseSet(string(option[1]))
			if err != nil || request.Slots.IsEmpty() {
				return nil, Errorf("ERR SLOTS is %.64q, expected slots such as 0-99,200", option[1])
			}
		case IsKeyword(option[0], "count"):
			count, err := ParseInt(option[1])
			if err != nil || count <= 0 {
				return nil, Errorf("ERR COUNT is %.64q, expected a positive integer", option[1])
			}
			request.Count = int(count)
		default:
			return nil, ErrSyntax
		}
	}
	return request, CheckNamePatternSize(patternBytes)
}

func runChanges(c *Context) error {
	request, err := ParseChangesRequest(c.Args)
	if err != nil {
		return err
	}
	feed, hasFeed := c.Host.(ChangeFeed)
	if !hasFeed {
		return Error("ERR only the leader of a shard serves the change feed")
	}
	request.IsSelected = func(key []byte) bool {
		isMatch := len(request.patterns) == 0 || slices.ContainsFunc(request.patterns, func(pattern []byte) bool { return MatchGlob(pattern, key) })
		return isMatch && (c.User == nil || c.User.MayReadKey(key))
	}
	page, err := feed.ReadChanges(request)
	if err != nil {
		return err
	}
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteBulkString(page.Cursor)
	c.Reply.WriteArrayHeader(len(page.Lines))
	for _, line := range page.Lines {
		c.Reply.WriteBulk(line)
	}
	return nil
}
