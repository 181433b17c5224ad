package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// writeWitnessedLog opens the log, starts its witness, appends an entry and closes it.
func writeWitnessedLog(t *testing.T, options Options) {
	l := openLog(t, options)
	appendEntries(t, l, 1, 1)
	require.NoError(t, l.StartWitness())
	appendEntries(t, l, 1, 1)
	require.NoError(t, l.Close())
}

func requireCurrency(t *testing.T, expected Currency, options Options) {
	t.Helper()
	l := openLog(t, options)
	require.Equal(t, expected, l.GetCurrency())
	require.NoError(t, l.Close())
}

// Each file system stands for the mount namespace of one container.
func TestOwnersOfTheSamePathHaveSeparateWitnesses(t *testing.T) {
	first := makeOptions(t, vfs.NewMem())
	second := first
	first.Owner, second.Owner, second.FS = "first", "second", vfs.NewMem()
	writeWitnessedLog(t, first)
	writeWitnessedLog(t, second)
	requireCurrency(t, CurrencyProven, first)
	requireCurrency(t, CurrencyProven, second)

	require.NoError(t, RemoveWitness(second.Directory, second.Owner))
	requireCurrency(t, CurrencyProven, first)
	requireCurrency(t, CurrencyUnknown, second)
}

func TestOwnerlessWitnessProvesOnlyItsOwnLogAndIsReplaced(t *testing.T) {
	ownerless := makeOptions(t, vfs.NewMem())
	writeWitnessedLog(t, ownerless)
	upgraded, other := ownerless, ownerless
	upgraded.Owner, other.Owner, other.FS = "upgraded", "other", vfs.NewMem()
	requireCurrency(t, CurrencyProven, upgraded)
	requireCurrency(t, CurrencyUnknown, other)

	writeWitnessedLog(t, upgraded)
	require.NoFileExists(t, getWitnessPath(ownerless.Directory, ""))
	requireCurrency(t, CurrencyProven, upgraded)
}
