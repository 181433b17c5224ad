package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestErasureLeavesNoEntryInAReusedFile(t *testing.T) {
	options := makeOptions(t, vfs.Default)
	l := openLog(t, options)
	hasOldEntry := func() bool {
		paths, err := filepath.Glob(options.Directory + "/*")
		require.NoError(t, err)
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("0;1/")) {
				return true
			}
		}
		return false
	}
	for range 300 {
		appendAndPrepare(t, l)
		_, last := l.GetBounds()
		require.NoError(t, l.Truncate(last.Index, 3*testSegmentBytes))
	}
	require.True(t, l.files.hasRecycledFiles() || hasOldEntry())
	require.NoError(t, l.StartErasure())
	for !l.FinishErasure() {
		boundary, isFound, err := l.AdvanceErasure()
		require.NoError(t, err)
		if isFound {
			require.NoError(t, l.Truncate(boundary, 0))
		}
	}
	require.False(t, hasOldEntry())
	require.NoError(t, l.Close())
	l = openLog(t, options)
	_, last := l.GetBounds()
	require.Equal(t, Position{1, 300}, last)
	require.NoError(t, l.Close())
}
