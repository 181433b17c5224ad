package pointread

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateEqualsThatOfPebble(t *testing.T) {
	f := newFixture(t, 1<<20, 100)
	f.ingestValues(0, 1, strings.Repeat("a", 40))
	f.ingestValues(100, 3, strings.Repeat("b", 90))
	for first := 0; first <= keyCount+20; first += 7 {
		for last := first; last <= keyCount+20; last += 11 {
			expected, err := f.database.EstimateDiskUsage(makeKey(first), makeKey(last))
			require.NoError(t, err)
			actual, err := f.reader.EstimateBytes(f.database, makeKey(first), makeKey(last))
			require.NoError(t, err)
			require.EqualValues(t, expected, actual, "keys %d to %d", first, last)
		}
	}
}
