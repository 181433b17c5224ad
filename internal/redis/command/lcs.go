package command

import (
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// maxLCSCells bounds the time and the memory (one bit per cell) of LCS.
const maxLCSCells = 128 << 20

func init() {
	RegisterGroup("string", &Command{Name: "lcs", Arity: -3, Flags: ReadOnly, Keys: FirstTwoKeys, Handler: runLCS,
		Complexity: "O(N*M) in the lengths of the values", Note: "N*M is limited to 2^27."})
}

type lcsOptions struct {
	repliesWithLength, repliesWithIndexes, includesMatchLength bool
	minMatchLength                                             int64
}

func parseLCSOptions(args [][]byte) (options lcsOptions, err error) {
	for ; len(args) > 0 && err == nil; args = args[1:] {
		switch {
		case IsKeyword(args[0], "len"):
			options.repliesWithLength = true
		case IsKeyword(args[0], "idx"):
			options.repliesWithIndexes = true
		case IsKeyword(args[0], "withmatchlen"):
			options.includesMatchLength = true
		case IsKeyword(args[0], "minmatchlen") && len(args) > 1:
			args = args[1:]
			options.minMatchLength, err = ParseInt(args[0])
		default:
			err = ErrSyntax
		}
	}
	if err == nil && options.repliesWithLength && options.repliesWithIndexes {
		err = Error("ERR If you want both the length and indexes, please just use IDX.")
	}
	return options, err
}

func runLCS(c *Context) error {
	first, firstErr := c.LookupTyped(c.Args[1], keyspace.TypeString)
	second, secondErr := c.LookupTyped(c.Args[2], keyspace.TypeString)
	if firstErr != nil || secondErr != nil {
		return Error("ERR The specified keys must contain string values")
	}
	options, err := parseLCSOptions(c.Args[3:])
	if err != nil {
		return err
	}
	if (first.Count+1)*(second.Count+1) > maxLCSCells || max(first.Count, second.Count) > MaxArgumentBytes {
		return Error("ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len")
	}
	firstValue := c.ReadStringRange(&first, 0, first.Count)
	matches, length := c.findCommonRuns(firstValue, c.ReadStringRange(&second, 0, second.Count))
	switch {
	case options.repliesWithLength:
		c.Reply.WriteInt(int64(length))
	case options.repliesWithIndexes:
		c.writeCommonRuns(matches, length, options)
	default:
		subsequence := make([]byte, 0, length)
		for index := len(matches) - 1; index >= 0; index-- {
			subsequence = append(subsequence, firstValue[matches[index].firstStart:][:matches[index].length]...)
		}
		c.Reply.WriteBulk(subsequence)
	}
	return nil
}

const lcsCellsPerStep = 128

// commonRun is a part of the subsequence that is contiguous in both strings.
type commonRun struct{ firstStart, secondStart, length int }

// findCommonRuns returns a longest common subsequence, last run first. Among
// several it chooses the one that Valkey does.
func (c *Context) findCommonRuns(first, second []byte) (runs []commonRun, length int) {
	// skipsFirst has a bit for each pair of prefixes: whether dropping the last
	// byte of first leaves a longer subsequence than dropping that of second.
	const runBytes = 48
	c.Txn.ChargeScratch(len(first)*len(second)/8 + 2*len(second) + runBytes*min(len(first), len(second)))
	skipsFirst := make([]uint64, (len(first)*len(second)+63)/64)
	lengths := make([]uint16, len(second)) // maxLCSCells bounds the shorter string to 11,585 bytes
	for row, firstByte := range first {
		c.CountSteps(1 + len(second)/lcsCellsPerStep)
		var diagonal, left uint16
		for column, secondByte := range second {
			above := lengths[column]
			if firstByte == secondByte {
				left = diagonal + 1
			} else if above > left {
				cell := row*len(second) + column
				skipsFirst[cell/64] |= 1 << (cell % 64)
				left = above
			}
			lengths[column], diagonal = left, above
		}
	}
	for row, column := len(first)-1, len(second)-1; row >= 0 && column >= 0; {
		switch cell := row*len(second) + column; {
		case first[row] == second[column]:
			run := commonRun{firstStart: row, secondStart: column, length: 1}
			if last := len(runs) - 1; last >= 0 && runs[last].firstStart == row+1 && runs[last].secondStart == column+1 {
				run.length, runs = runs[last].length+1, runs[:last]
			}
			runs = append(runs, run)
			row, column, length = row-1, column-1, length+1
		case skipsFirst[cell/64]>>(cell%64)&1 == 1:
			row--
		default:
			column--
		}
	}
	return runs, length
}

func (c *Context) writeCommonRuns(runs []commonRun, length int, options lcsOptions) {
	selected := slices.DeleteFunc(runs, func(run commonRun) bool { return int64(run.length) < options.minMatchLength })
	c.Reply.WriteMapHeader(2)
	c.Reply.WriteBulkString("matches")
	c.Reply.WriteArrayHeader(len(selected))
	for _, run := range selected {
		if options.includesMatchLength {
			c.Reply.WriteArrayHeader(3)
		} else {
			c.Reply.WriteArrayHeader(2)
		}
		for _, start := range []int{run.firstStart, run.secondStart} {
			c.Reply.WriteArrayHeader(2)
			c.Reply.WriteInt(int64(start))
			c.Reply.WriteInt(int64(start + run.length - 1))
		}
		if options.includesMatchLength {
			c.Reply.WriteInt(int64(run.length))
		}
	}
	c.Reply.WriteBulkString("len")
	c.Reply.WriteInt(int64(length))
}
