package changelog

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestUnreadableLastSegmentBlocksNoEarlierTime(t *testing.T) {
	root, directory := openTestRoot(t)
	states := writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
	span := api.SpanID{Start: makeTimestamp(0)}
	path := filepath.Join(directory, formatSegmentPath(span, api.Segment{Start: makeTimestamp(90), End: makeTimestamp(91)}))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.Symlink(path, path)) // Each read fails with ELOOP, also for root.

	reader := NewReader(root)
	require.NoError(t, reader.Refresh(t.Context()))
	require.Equal(t, makeTimestamp(91), reader.listedSpans[0].end)
	require.Equal(t, states[80], readState(t, reader, makeTimestamp(80), maxWindowBytes))
}

func TestEarlierBaseReplacesAnIncompleteOneWithoutAFileCount(t *testing.T) {
	for _, pattern := range []string{"*.pack", manifestName} {
		root, directory := openTestRoot(t)
		states := writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
		base := &Base{Timeline: makeTimestamp(0), Timestamp: makeTimestamp(70), Slots: testSlots}
		require.NoError(t, writeRecord(t.Context(), root, base.GetDirectory()+recordSuffix, base))
		paths, err := filepath.Glob(filepath.Join(directory, base.GetDirectory(), pattern))
		require.NoError(t, err)
		require.NoError(t, os.Remove(slices.Max(paths)))

		reader := NewReader(root)
		require.NoError(t, reader.Refresh(t.Context()))
		plan, err := reader.PlanRestore(t.Context(), makeTimestamp(80), testSlots)
		for index := 0; err == nil && index < len(plan.Parts); index++ {
			_, err = CheckPart(t.Context(), root, plan.Parts[index], testSlots, func(int) {})
		}
		damage, isDamaged := errors.AsType[*DamagedBaseError](err)
		require.True(t, isDamaged, "without %s, the error is %v", pattern, err)
		reader.DamagedBases = []string{damage.Name}
		require.NoError(t, reader.Refresh(t.Context()))
		require.Equal(t, states[80], readState(t, reader, makeTimestamp(80), maxWindowBytes))
	}
}
