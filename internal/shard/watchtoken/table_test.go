package watchtoken

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatKeys(number int) [][]byte { return [][]byte{fmt.Append(nil, "key", number)} }

// No token survives a write, even if the key is watched again. Without evictions there is no false conflict either.
func TestRandomHistoriesMatchTheModel(t *testing.T) {
	type watch struct {
		keyNumber, step int
		token           Token
	}
	for _, capacity := range []int{DefaultCapacity, 1} {
		table, random := NewTable(1, capacity), rand.New(rand.NewPCG(1, 2))
		watches, writtenAt, flushedAt, validCount := []watch{{0, 0, table.WatchKeys(0, formatKeys(0))}}, map[int]int{}, 0, 0
		for step := 1; step < 100_000; step++ {
			switch keyNumber, choice := random.IntN(200), random.IntN(3000); {
			case choice == 0:
				table.InvalidateSlot(0)
				flushedAt = step
			case choice < 1000:
				table.InvalidateKeys(0, formatKeys(keyNumber))
				writtenAt[keyNumber] = step
			case choice < 2000:
				watches = append(watches, watch{keyNumber, step, ParseToken(table.WatchKeys(0, formatKeys(keyNumber)).AppendBytes(nil))})
			default:
				w := watches[max(len(watches)-1-random.IntN(300), 0)]
				isExpectedValid := max(writtenAt[w.keyNumber], flushedAt) <= w.step
				if table.IsUnchanged(0, formatKeys(w.keyNumber)[0], w.token) {
					require.True(t, isExpectedValid, "step %d", step)
					validCount++
				} else if capacity == DefaultCapacity {
					require.False(t, isExpectedValid, "step %d", step)
				}
			}
		}
		require.Greater(t, validCount, 1000)
	}
}

func TestTokenOfAnotherTableOrMalformedTokenIsInvalid(t *testing.T) {
	keys, table := formatKeys(1), NewTable(2, DefaultCapacity)
	table.WatchKeys(0, keys)
	require.False(t, table.IsUnchanged(0, keys[0], NewTable(1, DefaultCapacity).WatchKeys(0, keys)))
	require.False(t, table.IsUnchanged(0, keys[0], ParseToken([]byte("short"))))
}

// Each of 12,500 operations a second watches a new key, which is never written.
func TestWatchSurvivesEightSecondsOfAbandonedWatchesAndTheTableIsBounded(t *testing.T) {
	const watchLength = 8 * 12_500
	table := NewTable(1, DefaultCapacity)
	var tokens []Token
	for number := range 4 * DefaultCapacity {
		tokens = append(tokens, table.WatchKeys(0, formatKeys(number)))
		if old := number - watchLength; old >= 0 && !table.IsUnchanged(0, formatKeys(old)[0], tokens[old]) {
			t.Fatalf("watch %d has a false conflict", old)
		}
	}
	keyCount := 0
	for index := range table.partitions {
		keyCount += len(table.partitions[index].recent) + len(table.partitions[index].older)
	}
	require.LessOrEqual(t, keyCount, 2*DefaultCapacity)
}
