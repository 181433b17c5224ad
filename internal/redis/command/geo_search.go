package command

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/slotkv/slotkv/internal/redis/geo"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func init() {
	const (
		complexity = "O(log N + M) for M members near the shape, plus the sorting of the result"
		note       = "Without ASC, DESC or COUNT, the order is that of the scores, and ANY can select other members. It also finds the members near a pole and on the map's edges that Valkey misses. A reply is limited to 64 MB; a stored result has no limit outside MULTI and scripts."
	)
	for _, row := range []struct {
		name  string
		arity int
		query geoQuery
	}{
		{"georadius", -6, geoQuery{syntax: syntaxRadius, acceptsStore: true}},
		{"georadius_ro", -6, geoQuery{syntax: syntaxRadius}},
		{"georadiusbymember", -5, geoQuery{syntax: syntaxRadiusByMember, acceptsStore: true}},
		{"georadiusbymember_ro", -5, geoQuery{syntax: syntaxRadiusByMember}},
		{"geosearch", -7, geoQuery{syntax: syntaxSearch}},
		{"geosearchstore", -8, geoQuery{syntax: syntaxSearchStore}},
	} {
		command := &Command{Name: row.name, Arity: row.arity, Flags: ReadOnly, Keys: FirstKey, Handler: newGeoSearchHandler(row.query), Complexity: complexity, Note: note}
		if row.query.acceptsStore {
			command.Flags, command.Keys.AppendExtra, command.Keys.written = Write, row.query.syntax.appendDestination, keysAfterFirst
		} else if row.query.syntax == syntaxSearchStore {
			command.Flags, command.Keys = Write, destinationAndSource
		}
		RegisterGroup(geoGroup, command)
	}
}

// errCountReached ends a search with ANY.
var errCountReached = errors.New("the search has COUNT matches")

func newGeoSearchHandler(defaults geoQuery) func(*Context) error {
	return func(c *Context) error {
		q, sourceKey := defaults, c.Args[1]
		if q.syntax == syntaxSearchStore {
			sourceKey = c.Args[2]
		}
		set, err := c.OpenSortedSet(sourceKey)
		if err != nil {
			return err
		}
		defer set.Close()
		if err := q.parse(&set, c.Args); err != nil {
			return err
		}
		var commitPart keyspace.PartialCommitFunc
		if q.hasDestination {
			commitPart = c.GetPartialCommitFunc()
		}
		matches := c.NewEntrySorter(commitPart)
		matches.MaxCount = q.count
		if err := q.findMatches(c, &set, matches); err != nil && !errors.Is(err, errCountReached) {
			return err
		}
		if !q.hasDestination {
			c.Reply.WriteArrayHeader(int(matches.Count))
			return matches.Drain(func(match ranktree.Entry) error {
				c.CountSteps(4)
				q.writeMatch(c.Reply, decodeGeoMatch(match))
				return c.CheckReplySize()
			})
		}
		return c.storeSortedSet(q.destination, func(add func(ranktree.Entry) error) error {
			return matches.Drain(func(match ranktree.Entry) error {
				entry := decodeGeoMatch(match)
				if q.storesDistance {
					entry.Score = q.measureDistance(entry)
				}
				return add(entry)
			})
		})
	}
}

// findMatches adds an entry for each match. Its score is the sort key, and its member is the match's score and member.
func (q *geoQuery) findMatches(c *Context, set *keyspace.SortedSet, matches *keyspace.EntrySorter) error {
	const verticesPerStep = 64
	if set.Count == 0 {
		return nil
	}
	// The ranks are resolved first, because a partial commit invalidates set.
	var spans []ranktree.Span
	for _, scores := range geo.ListScoreRanges(q.shape, q.center) {
		spans = append(spans, ranktree.Span{Start: set.CountBelow(ranktree.Entry{Score: scores.Start}), End: set.CountBelow(ranktree.Entry{Score: scores.End})})
	}
	polygon, _ := q.shape.(geo.Polygon)
	var encoded []byte
	return c.visitEntries(set.NewReader(), spans, func(entry ranktree.Entry) error {
		if c.CountSteps(1 + len(polygon)/verticesPerStep); !q.shape.Contains(q.center, geo.DecodeScore(entry.Score)) {
			return nil
		}
		sortKey := entry.Score
		if q.direction != 0 {
			sortKey = q.direction * q.measureDistance(entry)
		}
		// Adding zero turns -0 into 0, so that equal scores have equal bytes.
		encoded = append(binary.BigEndian.AppendUint64(encoded[:0], math.Float64bits(entry.Score+0)), entry.Member...)
		if err := matches.Add(ranktree.Entry{Score: sortKey, Member: encoded}); err != nil || !q.acceptsAny || matches.Count < q.count {
			return err
		}
		return errCountReached
	})
}

func decodeGeoMatch(match ranktree.Entry) ranktree.Entry {
	return ranktree.Entry{Score: math.Float64frombits(binary.BigEndian.Uint64(match.Member)), Member: match.Member[8:]}
}

// measureDistance returns the distance of entry from the center, in the query's unit.
func (q *geoQuery) measureDistance(entry ranktree.Entry) float64 {
	return geo.MeasureDistance(q.center, geo.DecodeScore(entry.Score)) / q.unitMeters
}

func (q *geoQuery) writeMatch(w *resp.Writer, entry ranktree.Entry) {
	elementCount := 1
	for _, isIncluded := range []bool{q.withDistance, q.withScore, q.withCoordinates} {
		if isIncluded {
			elementCount++
		}
	}
	if elementCount > 1 {
		w.WriteArrayHeader(elementCount)
	}
	if w.WriteBulk(entry.Member); q.withDistance {
		writeDistance(w, q.measureDistance(entry))
	}
	if q.withScore {
		w.WriteInt(int64(entry.Score))
	}
	if q.withCoordinates {
		writeCoordinates(w, geo.DecodeScore(entry.Score))
	}
}
