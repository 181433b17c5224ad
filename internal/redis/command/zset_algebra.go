package command

import (
	"cmp"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

func init() {
	const (
		sorting   = ", plus O(M log M) for M members in the result"
		readNote  = "At most 10,000 keys. The result is sorted in memory and limited to 64 MB; the STORE form has no limit."
		storeNote = "At most 10,000 keys. Writes to its keys wait until it ends. Inside MULTI or a script, it may write at most 64 MB."
		intersect = "O(N*K) for K sets, the smallest of size N"
	)
	for _, variant := range []struct {
		name, complexity string
		operation        keyspace.SetOperation
	}{
		{"zunion", "O(N log K) for K sets of total size N", keyspace.Union},
		{"zinter", intersect, keyspace.Intersection},
		{"zdiff", "O(N*K) for K sets, the first of size N", keyspace.Difference},
	} {
		RegisterGroup(sortedSetGroup,
			&Command{Name: variant.name, Arity: -3, Flags: ReadOnly, Keys: KeySpec{CountIndex: 1}, Complexity: variant.complexity + sorting, Note: readNote,
				Handler: newScoreCombineHandler(combination{name: variant.name, operation: variant.operation, output: repliesEntries})},
			&Command{Name: variant.name + "store", Arity: -4, Flags: Write,
				Keys:       KeySpec{First: 1, Last: 1, Step: 1, CountIndex: 2, written: onlyFirstKey},
				Complexity: variant.complexity + sorting, Note: storeNote,
				Handler: newScoreCombineHandler(combination{name: variant.name + "store", operation: variant.operation, output: storesEntries})},
		)
	}
	RegisterGroup(sortedSetGroup, &Command{Name: "zintercard", Arity: -3, Flags: ReadOnly, Keys: KeySpec{CountIndex: 1}, Complexity: intersect,
		Handler: newScoreCombineHandler(combination{name: "zintercard", operation: keyspace.Intersection, output: repliesCount})})
}

// maxCombinedKeys bounds the memory of the inputs' cursors.
const maxCombinedKeys = 10_000

type combinationOutput uint8

const (
	repliesEntries combinationOutput = iota
	storesEntries
	repliesCount
)

// combination is one command of the ZUNION, ZINTER and ZDIFF families.
type combination struct {
	name      string
	operation keyspace.SetOperation
	output    combinationOutput

	inputs     []keyspace.WeightedSet
	aggregate  keyspace.Aggregate
	withScores bool
	limit      int64 // 0 is none
}

// openInputs parses "numkeys key..." and returns the options that follow.
func (m *combination) openInputs(c *Context, args [][]byte) (options [][]byte, err error) {
	keyCount, err := ParseInt(args[0])
	switch {
	case err != nil:
		return nil, err
	case keyCount < 1:
		return nil, Errorf("ERR at least 1 input key is needed for '%s' command", m.name)
	case keyCount >= int64(len(args)):
		return nil, ErrSyntax
	case keyCount > maxCombinedKeys:
		return nil, Errorf("ERR numkeys is %d, expected at most %d", keyCount, maxCombinedKeys)
	}
	for _, key := range args[1 : 1+keyCount] {
		record := c.Lookup(key)
		if record.Exists() && record.Type != keyspace.TypeSortedSet && record.Type != keyspace.TypeSet {
			return nil, ErrWrongType
		}
		c.Txn.ChargeScratch(keyspace.EstimateCursorBytes(&record))
		m.inputs = append(m.inputs, keyspace.WeightedSet{Record: record, Weight: 1})
	}
	return args[1+keyCount:], nil
}

func (m *combination) parseOptions(options [][]byte) (err error) {
	isWeighted := m.operation != keyspace.Difference && m.output != repliesCount
	for len(options) > 0 && err == nil {
		name, values := options[0], options[1:]
		switch {
		case isWeighted && len(values) >= len(m.inputs) && IsKeyword(name, "weights"):
			err, options = m.parseWeights(values), values[len(m.inputs):]
		case isWeighted && len(values) > 0 && IsKeyword(name, "aggregate"):
			m.aggregate, err = parseKeyword[keyspace.Aggregate](values[0], ErrSyntax, "sum", "min", "max")
			options = values[1:]
		case m.output == repliesEntries && IsKeyword(name, "withscores"):
			m.withScores, options = true, values
		case m.output == repliesCount && len(values) > 0 && IsKeyword(name, "limit"):
			m.limit, err = ParseIntAtLeast(values[0], 0, Error("ERR LIMIT can't be negative"))
			options = values[1:]
		default:
			err = ErrSyntax
		}
	}
	return err
}

func (m *combination) parseWeights(values [][]byte) (err error) {
	for index := range m.inputs {
		if m.inputs[index].Weight, err = ParseFloat(values[index]); err != nil {
			return Error("ERR weight value is not a float")
		}
	}
	return nil
}

func newScoreCombineHandler(defaults combination) func(*Context) error {
	return func(c *Context) error {
		m, args := defaults, c.Args[1:]
		var commitPart keyspace.PartialCommitFunc
		if m.output == storesEntries {
			args, commitPart = args[1:], c.GetPartialCommitFunc()
		}
		options, err := m.openInputs(c, args)
		if err != nil {
			return err
		}
		if err := m.parseOptions(options); err != nil {
			return err
		}
		result := c.NewSetCombiner(m.operation, m.inputs, commitPart)
		defer result.Close()
		if result.Aggregate = m.aggregate; m.output == repliesCount {
			c.Reply.WriteInt(result.CountMembers(c.Txn, m.limit))
			return nil
		}
		sorter := c.NewEntrySorter(commitPart)
		for err == nil && result.Next(c.Txn) {
			err = sorter.Add(result.GetEntry())
		}
		if err := cmp.Or(err, result.GetError()); err != nil {
			return err
		}
		if m.output == storesEntries {
			return c.storeSortedSet(c.Args[1], sorter.Drain)
		}
		format := c.chooseEntryFormat(m.withScores)
		format.writeHeader(c.Reply, sorter.Count)
		return sorter.Drain(func(entry ranktree.Entry) error {
			format.writeEntry(c.Reply, entry)
			return nil
		})
	}
}
