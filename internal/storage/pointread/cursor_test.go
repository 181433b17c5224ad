package pointread

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

// compareCursorWithPebble reads a random range with steps and seeks, and reports whether a Cursor has served it.
func (f *fixture) compareCursorWithPebble(random *rand.Rand) (isOpen bool) {
	first := random.IntN(keyCount)
	length := 1 + random.IntN(1<<random.IntN(9))
	lower, upper := makeKey(first), makeKey(first+length)
	var cursor Cursor
	isOpen, err := f.reader.OpenCursor(f.database, &cursor, lower, upper)
	require.NoError(f.t, err)
	defer cursor.Close()
	if !isOpen {
		return false
	}
	expected, err := f.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, expected.Close()) }()
	for _, target := range [][]byte{makeKey(first + random.IntN(length+2)), lower} {
		key, err := cursor.SeekGE(target)
		for expected.SeekGE(target); expected.Valid() && err == nil; expected.Next() {
			require.Equal(f.t, string(expected.Key()), string(key))
			require.Equal(f.t, string(expected.Value()), string(cursor.GetValue()))
			key, err = cursor.Next()
		}
		require.NoError(f.t, err)
		require.Nil(f.t, key)
	}
	return true
}

func TestCursorEqualsPebblesIterator(t *testing.T) {
	openCount, declinedCount := 0, 0
	for seed := range uint64(6) {
		f, random := newFixture(t, 1<<20, 1000), rand.New(rand.NewPCG(2, seed))
		for step := range 30 {
			f.changeRandomly(random, step)
			for range 20 {
				if f.compareCursorWithPebble(random) {
					openCount++
				} else {
					declinedCount++
				}
			}
		}
	}
	require.Greater(t, min(openCount, declinedCount), 500)
}

func TestCursorSkipsOlderEntriesOfAKeyInLaterBlocks(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	for version := range 30 {
		// Consecutive values of a key would go to value blocks.
		require.NoError(t, f.database.Delete(makeKey(1), nil))
		defer f.database.NewSnapshot().Close()
		require.NoError(t, f.database.Set(makeKey(1), makeKey(version), nil))
		defer f.database.NewSnapshot().Close()
	}
	require.NoError(t, errors.Join(f.database.Set(makeKey(2), nil, nil), f.database.Flush()))
	var cursor Cursor
	defer cursor.Close()
	_, openErr := f.reader.OpenCursor(f.database, &cursor, makeKey(0), makeKey(9))
	_, seekErr := cursor.SeekGE(makeKey(0))
	require.Equal(t, makeKey(29), cursor.GetValue())
	key, err := cursor.Next()
	require.NoError(t, errors.Join(openErr, seekErr, err))
	require.Equal(t, makeKey(2), key)
}

func TestCursorDeclinesOnlyRangesThatOverlapARangeDelete(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.ingestValues(0, 1, "value")
	f.ingestTable(func(writer *sstable.Writer) error {
		return errors.Join(writer.DeleteRange(makeKey(10), makeKey(20)), writer.DeleteRange(makeKey(30), makeKey(40)))
	})
	for bounds, isExpected := range map[[2]int]bool{{0, 10}: true, {0, 11}: false, {19, 30}: false, {20, 30}: true, {20, 50}: false, {40, 50}: true} {
		var cursor Cursor
		isOpen, err := f.reader.OpenCursor(f.database, &cursor, makeKey(bounds[0]), makeKey(bounds[1]))
		cursor.Close()
		require.NoError(t, err)
		require.Equal(t, isExpected, isOpen, "bounds %v", bounds)
	}
}
