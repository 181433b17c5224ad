package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
