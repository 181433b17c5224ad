package fairshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictionsEndAtEqualShares(t *testing.T) {
	var table Table[int]
	for item := range 5 {
		table.Add("first", item)
	}
	for expected := range 2 {
		oldest, isFair := table.FindEvictable("second")
		require.True(t, isFair)
		require.Equal(t, expected, oldest)
		table.Remove(oldest)
		table.Add("second", 10+oldest)
	}
	for _, owner := range []string{"first", "second"} {
		_, isFair := table.FindEvictable(owner)
		require.False(t, isFair, owner)
	}
}
