package changelog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

func TestInexactTimeStaysRefusedWithoutTheMarkersOfOneDirectory(t *testing.T) {
	for _, markerDirectory := range []string{inexactDirectory, spanDirectory} {
		root, directory := openTestRoot(t)
		writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
		inexact := hlc.InexactInterval{ID: makeTimestamp(30), First: makeTimestamp(30), Last: makeTimestamp(40)}
		marker := InexactMarker{InexactInterval: inexact, Timeline: makeTimestamp(0)}
		require.NoError(t, WriteInexactMarker(t.Context(), root, marker))
		require.NoError(t, os.Remove(filepath.Join(directory, markerDirectory, marker.formatName())))

		reader := NewReader(root)
		require.NoError(t, reader.Refresh(t.Context()))
		_, err := reader.PlanRestore(t.Context(), makeTimestamp(35), testSlots)
		require.ErrorContains(t, err, "is inexact")

		require.NoError(t, reader.deleteInexactMarkers(t.Context(), makeTimestamp(41)))
		require.NoError(t, reader.Refresh(t.Context()))
		require.Empty(t, reader.inexactMarkers)
	}
}
