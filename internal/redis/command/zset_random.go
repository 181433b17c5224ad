package command

import (
	"math/bits"
	"math/rand/v2"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

func init() {
	RegisterGroup(sortedSetGroup,
		&Command{Name: "zrandmember", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: runZRandMember, Complexity: "O(log N) per member returned"})
}

func runZRandMember(c *Context) (err error) {
	count, withScores, hasCount := int64(-1), false, len(c.Args) > 2
	if hasCount {
		if count, withScores, err = ParseSampleArguments(c.Args[2:], "withscores"); err != nil {
			return err
		}
	}
	set, err := c.OpenSortedSet(c.Args[1])
	if err != nil {
		return err
	}
	defer set.Close()
	format, memberCount := c.chooseEntryFormat(withScores), set.Count
	switch {
	case memberCount == 0 && !hasCount:
		c.Reply.WriteNull()
		return nil
	case memberCount == 0 || count >= memberCount:
		return c.writeRange(&set, ranktree.Span{End: memberCount}, false, format)
	}
	pickRank := func(int64) int64 { return rand.Int64N(memberCount) }
	if count >= 0 {
		pickRank = newRandomPermutation(memberCount)
	}
	remainingCount, entries := max(count, -count), set.NewReader()
	if hasCount {
		format.writeHeader(c.Reply, remainingCount)
	}
	return c.writeElementsWithin(func(reader storage.Reader, w *resp.Writer) (more bool) {
		if remainingCount == 0 {
			return false
		}
		remainingCount--
		rank := pickRank(remainingCount)
		entries.Scan(reader, ranktree.Span{Start: rank, End: rank + 1}, false, func(entry ranktree.Entry) bool {
			format.writeEntry(w, entry)
			return true
		})
		return true
	}, entries.GetBounds)
}

// newRandomPermutation returns a random bijection of [0, size) that takes
// constant memory: a Feistel network, reapplied until its result is in range.
// The final rotation makes each single result exactly uniform.
func newRandomPermutation(size int64) func(index int64) int64 {
	const roundCount = 8
	halfBits := (bits.Len64(uint64(size)) + 1) / 2
	mask, seed, rotation := uint64(1)<<halfBits-1, rand.Uint64(), rand.Int64N(size)
	return func(index int64) int64 {
		for value := uint64(index); ; {
			left, right := value>>halfBits, value&mask
			for round := range uint64(roundCount) {
				left, right = right, left^rand.NewPCG(seed+round, right).Uint64()&mask
			}
			if value = left<<halfBits | right; value < uint64(size) {
				return (int64(value) + rotation) % size
			}
		}
	}
}
