package changefeed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzCursor(f *testing.F) {
	for _, text := range []string{
		"$", "1799513602350497-00005-000002-EVLZGFSR", "2027-01-09T14:00:00+01:00", "0001-01-01T00:00:00Z",
		"1799513602350497-65541-000000-EVLZGFSR", "5-5-5",
	} {
		f.Add(text)
	}
	earlier := Cursor{Position{1799513602350497, 5, 1}, "EVLZGFSR"}
	f.Fuzz(func(t *testing.T, text string) {
		position, err := ParseCursor(text)
		if err != nil || text == PresentCursor {
			return
		}
		position.ClusterPrefix = earlier.ClusterPrefix
		again, err := ParseCursor(position.String())
		require.NoError(t, err)
		require.Equal(t, position, again)
		if len(position.String()) == len(earlier.String()) {
			require.Equal(t, position.Compare(earlier.Position), strings.Compare(position.String(), earlier.String()))
		}
	})
}
