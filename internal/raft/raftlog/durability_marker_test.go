package raftlog

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeMarkedLog opens the log, starts its durability marker, appends an entry and closes it.
func writeMarkedLog(t *testing.T, options Options) {
	l := openLog(t, options)
	appendEntries(t, l, 1, 1)
	require.NoError(t, l.StartDurabilityMarker())
	appendEntries(t, l, 1, 1)
	require.NoError(t, l.Close())
}

func requireFreshness(t *testing.T, expected Freshness, options Options) {
	t.Helper()
	l := openLog(t, options)
	require.Equal(t, expected, l.GetFreshness())
	require.NoError(t, l.Close())
}

// Each file system stands for the mount namespace of one container.
func TestOwnersOfTheSamePathHaveSeparateDurabilityMarkers(t *testing.T) {
	first := makeOptions(t, vfs.NewMem())
	second := first
	first.Owner, second.Owner, second.FS = "first", "second", vfs.NewMem()
	writeMarkedLog(t, first)
	writeMarkedLog(t, second)
	requireFreshness(t, FreshnessProven, first)
	requireFreshness(t, FreshnessProven, second)

	require.NoError(t, RemoveDurabilityMarker(second.Directory, second.Owner))
	requireFreshness(t, FreshnessProven, first)
	requireFreshness(t, FreshnessUnknown, second)
}

func TestOwnerlessDurabilityMarkerProvesOnlyItsOwnLogAndIsReplaced(t *testing.T) {
	ownerless := makeOptions(t, vfs.NewMem())
	writeMarkedLog(t, ownerless)
	upgraded, other := ownerless, ownerless
	upgraded.Owner, other.Owner, other.FS = "upgraded", "other", vfs.NewMem()
	requireFreshness(t, FreshnessProven, upgraded)
	requireFreshness(t, FreshnessUnknown, other)

	writeMarkedLog(t, upgraded)
	require.NoFileExists(t, getDurabilityMarkerPath(ownerless.Directory, ""))
	requireFreshness(t, FreshnessProven, upgraded)
}

func TestUpgradeAfterDowngradeIgnoresTheOutdatedDurabilityMarker(t *testing.T) {
	upgraded := makeOptions(t, vfs.NewMem())
	upgraded.Owner = "upgraded"
	writeMarkedLog(t, upgraded)
	// A new file system stands for a log whose segments the earlier version has all replaced.
	upgraded.FS = vfs.NewMem()
	downgraded := upgraded
	downgraded.Owner = ""
	writeMarkedLog(t, downgraded)
	requireFreshness(t, FreshnessProven, upgraded)
}

// The log runs on another host, or without a marker after a restart of its container, and then returns.
func TestOutdatedDurabilityMarkerNeitherCondemnsNorProvesALog(t *testing.T) {
	for name, test := range map[string]struct {
		continueLog func(t *testing.T, l *Log)
		expected    Freshness
	}{
		"one batch, as after a crash": {func(t *testing.T, l *Log) { appendEntries(t, l, 1, 1) }, FreshnessProven},
		"two batches": {func(t *testing.T, l *Log) {
			appendEntries(t, l, 1, 1)
			appendEntries(t, l, 1, 1)
		}, FreshnessUnknown},
		"truncation of the marked segment": {func(t *testing.T, l *Log) {
			for len(l.segments) < 4 {
				appendAndPrepare(t, l)
			}
			require.NoError(t, l.Truncate(l.segments[2].header.base.Index, 0))
		}, FreshnessUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			options := makeOptions(t, vfs.NewMem())
			writeMarkedLog(t, options)
			l := openLog(t, options)
			test.continueLog(t, l)
			require.NoError(t, l.Close())
			requireFreshness(t, test.expected, options)
		})
	}
}

func makeGroupOptions(t *testing.T) Options {
	options := makeOptions(t, vfs.Default)
	options.Owner, options.DecodeGroupID = options.Directory, func([]byte) uint64 { return 7 }
	return options
}

// copyLog returns the options of a copy at another path.
func copyLog(t *testing.T, options Options) Options {
	copied := options
	copied.Directory = makeOptions(t, vfs.Default).Directory
	require.NoError(t, os.CopyFS(copied.Directory, os.DirFS(options.Directory)))
	return copied
}

func TestPathMarkerOfAnEarlierReleaseProvesALogUntilACopyHasRun(t *testing.T) {
	upgraded := makeGroupOptions(t)
	earlier := upgraded
	earlier.DecodeGroupID = nil
	writeMarkedLog(t, earlier)
	requireFreshness(t, FreshnessProven, upgraded)
	writeMarkedLog(t, copyLog(t, upgraded))
	requireFreshness(t, FreshnessStale, upgraded)
}

func TestMarkerThatALogHasOutgrownProvesNoOlderCopy(t *testing.T) {
	options := makeGroupOptions(t)
	writeMarkedLog(t, options)
	older := copyLog(t, options)
	l := openLog(t, options)
	appendEntries(t, l, 1, 2)
	require.NoError(t, l.Close())
	requireFreshness(t, FreshnessUnknown, options)
	requireFreshness(t, FreshnessUnknown, older)
}

func TestUnlinkedDurabilityMarkerIsCreatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, vfs.NewMem())
		path := getDurabilityMarkerPath(options.Directory, options.Owner)
		l := openLog(t, options)
		require.NoError(t, l.StartDurabilityMarker())
		appendEntries(t, l, 1, 1)
		require.NoError(t, os.Remove(path))
		time.Sleep(3 * markerCheckInterval)
		appendEntries(t, l, 1, 1)
		marked, _ := readDurabilityMarker(path)
		assert.Equal(t, l.getEndMark(), marked.end)

		assert.NoError(t, os.Remove(path))
		require.NoError(t, l.Close())
		requireFreshness(t, FreshnessProven, options)
	})
}

func TestOnlyATmpfsHoldsDurabilityMarkers(t *testing.T) {
	require.NoError(t, checkTmpfs(tmpfsDirectory))
	require.ErrorContains(t, checkTmpfs("/proc"), "expected a tmpfs")
}

// copyToContainer returns the options of a copy of the log, in another container with the same /dev/shm.
func copyToContainer(t *testing.T, options Options) Options {
	copied := options
	copied.FS = vfs.NewMem()
	_, err := vfs.Clone(options.FS, copied.FS, options.Directory, options.Directory)
	require.NoError(t, err)
	return copied
}

func TestDurabilityMarkerOfAnOpenLogProvesNoCopy(t *testing.T) {
	for _, startsMarker := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			options := makeOptions(t, vfs.NewMem())
			writeMarkedLog(t, options)
			original := openLog(t, options)
			defer func() { require.NoError(t, original.Close()) }()
			if startsMarker {
				require.NoError(t, original.StartDurabilityMarker())
			}
			copied := copyToContainer(t, options)
			second := openLog(t, copied)
			require.Equal(t, FreshnessUnknown, second.GetFreshness())

			time.Sleep(2 * markerCheckInterval) // A started marker is created again.
			require.NoError(t, second.StartDurabilityMarker())
			appendEntries(t, second, 1, 1)
			appendEntries(t, original, 1, 1)
			require.NoError(t, second.Close())
			third := openLog(t, copied)
			defer func() { require.NoError(t, third.Close()) }()
			require.Equal(t, FreshnessProven, third.GetFreshness())
			requireFreshness(t, FreshnessUnknown, copyToContainer(t, copied))
		})
	}
}

func TestOpenWaitsForTheExitOfThePreviousProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, vfs.NewMem())
		writeMarkedLog(t, options)
		previous := openLog(t, options)
		time.AfterFunc(lockTimeout/2, func() { assert.NoError(t, previous.Close()) })
		requireFreshness(t, FreshnessProven, options)
	})
}

func TestOpenLogsNeverShareAnIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(t, vfs.NewMem())
		writeMarkedLog(t, options)
		require.NoError(t, RemoveDurabilityMarkers(options.Directory))
		copied := copyToContainer(t, options)
		original, second := openLog(t, options), openLog(t, copied)
		require.EqualValues(t, 1, original.KeepIncarnation(1))
		require.EqualValues(t, 2, second.KeepIncarnation(2))
		require.NoError(t, second.Close())

		third, fourth := openLog(t, copied), openLog(t, copyToContainer(t, options))
		require.EqualValues(t, 2, third.KeepIncarnation(3))
		require.EqualValues(t, 4, fourth.KeepIncarnation(4))
		for _, l := range []*Log{original, third, fourth} {
			require.NoError(t, l.Close())
		}
	})
}
