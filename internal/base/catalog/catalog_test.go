package catalog

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergeAgreesInEveryOrder(t *testing.T) {
	catalogs := []Catalog{
		nil, {"a": {1, []byte("1")}}, {"a": {1, []byte("2")}}, {"a": {2, []byte("0")}, "b": {1, []byte("1")}}, {"b": {3, []byte("1")}},
	}
	for _, first := range catalogs {
		for _, second := range catalogs {
			merged := first.Merge(second)
			require.Equal(t, merged, second.Merge(first))
			require.True(t, merged.Covers(first) && merged.Covers(second))
			for _, third := range catalogs {
				require.Equal(t, merged.Merge(third), first.Merge(second.Merge(third)))
			}
		}
	}
}

func TestChangeRaisesTheVersionUnderAnyClockAndAppliesOnce(t *testing.T) {
	change := RequiredWatches.NewChange(nil, KeyPatterns{"a<"})
	first, err := Catalog{}.ApplyChange(change, time.UnixMilli(1000))
	require.NoError(t, err)
	require.EqualValues(t, 1000, first.GetVersion())
	repeated, err := first.ApplyChange(change, time.UnixMilli(2000))
	require.NoError(t, err)
	require.Equal(t, first, repeated)

	second, err := first.ApplyChange(RequiredWatches.NewChange(first, nil), time.Time{})
	require.NoError(t, err)
	require.EqualValues(t, 1001, second.GetVersion())
	require.Empty(t, RequiredWatches.DecodeValue(second))
	_, err = second.ApplyChange(change, time.UnixMilli(3000))
	require.ErrorContains(t, err, "changed concurrently")
	_, err = second.ApplyChange(Change{Section: "large", Value: make([]byte, MaxBytes)}, time.Time{})
	require.ErrorContains(t, err, "expected at most")
}

func TestInvalidPatternsAreRefused(t *testing.T) {
	for _, patterns := range []KeyPatterns{
		{""}, {"\xff"}, {strings.Repeat("a", maxPatternBytes+1)}, slices.Repeat(KeyPatterns{"a"}, maxPatternCount+1),
	} {
		require.Error(t, patterns.Validate())
	}
	require.ErrorContains(t, Change{Section: "unknown"}.Validate(), "no section")
}

func FuzzValidatedChangeIsDecodable(f *testing.F) {
	for _, value := range []string{`["a"]`, `null`, `[1]`, `{}`, ``} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		change := Change{Section: RequiredWatches.name, Value: json.RawMessage(value)}
		if change.Validate() == nil {
			changed, _ := Catalog{}.ApplyChange(change, time.Time{}) // A refusal leaves the empty catalog.
			require.NoError(t, RequiredWatches.DecodeValue(changed).Validate())
		}
	})
}
