package changelog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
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

func TestLatestIntactFileOfATimelineHasItsInexactMarkers(t *testing.T) {
	root, directory := openTestRoot(t)
	writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
	span, put := api.SpanID{Start: makeTimestamp(0)}, effects.AppendPut(nil, 1, []byte("key"), []byte("value"))
	open := InexactMarker{InexactInterval: hlc.InexactInterval{ID: makeTimestamp(91), First: makeTimestamp(30)}, Timeline: span.Start}
	closed := open
	closed.Last = makeTimestamp(92)
	writeSegment := func(start, end int, entry effects.Effects, markers ...InexactMarker) {
		var builder SegmentBuilder
		builder.Reset(makeTimestamp(start))
		builder.SetInexactMarkers(markers)
		builder.AddEntry(makeTimestamp(end), entry)
		_, _, err := WriteSegment(t.Context(), root, span, &builder, false)
		require.NoError(t, err)
	}
	requireMarkers := func(expected ...InexactMarker) {
		t.Helper()
		reader := NewReader(root)
		require.NoError(t, reader.Refresh(t.Context()))
		require.Equal(t, expected, reader.inexactMarkers)
	}
	writeSegment(90, 91, nil, open)
	requireMarkers(open)
	writeSegment(90, 93, put, closed)
	requireMarkers(closed)
	writeSegment(93, 94, put)
	requireMarkers()
	last := formatSegmentPath(span, api.Segment{Start: makeTimestamp(93), End: makeTimestamp(94)})
	require.NoError(t, os.Truncate(filepath.Join(directory, last), 1))
	requireMarkers(closed)
}
