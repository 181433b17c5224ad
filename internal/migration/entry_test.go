package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/api"
	"github.com/slotkv/slotkv/internal/slot"
)

func TestDecodeEntryRejectsMalformedInput(t *testing.T) {
	for expected, data := range map[string][]byte{
		"format version 1":     {FormatVersion + 1, 0, 0, 0, 2, '{', '}'},
		"exceeds":              {FormatVersion, 0, 0, 0, 9, '{', '}'},
		"invalid":              {FormatVersion, 0, 0, 0, 1, '{'},
		"unknown":              (&Entry{Kind: "resize"}).Append(nil),
		"has no slots":         (&Entry{Kind: KindActivate}).Append(nil),
		"has no specification": (&Entry{Kind: KindBeginImport, Epoch: 2, Spec: &api.MigrationSpec{ID: 3, Slots: slot.NewSet(1)}}).Append(nil),
	} {
		_, err := DecodeEntry(data)
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadStateRejectsAnotherFormatVersion(t *testing.T) {
	store := newMemoryStore()
	store.PutRecord("v2/owned", nil)
	_, _, err := store.recoverState()
	require.ErrorContains(t, err, "format version 1 has no such record")
}

func TestExportOfUnownedSlotsFailsWithAReason(t *testing.T) {
	state := NewState(newMemoryStore())
	state.Apply(1, &Entry{Kind: KindInitialize, Slots: new(slot.NewRangeSet(0, 9))})
	state.Apply(2, &Entry{Kind: KindBeginExport, Epoch: 2, Spec: &api.MigrationSpec{ID: 2, Slots: slot.NewRangeSet(5, 12)}})
	status, _ := state.GetMigration(2)
	require.Equal(t, api.MigrationFailed, status.State)
	require.Equal(t, "the source does not own slots 10-12", status.Message)
}

func TestHistoryIsBounded(t *testing.T) {
	store := newMemoryStore()
	state := NewState(store)
	const lastEpoch = 2 * maxHistoryLength
	for epoch := api.Epoch(2); epoch <= lastEpoch; epoch++ {
		state.Apply(0, &Entry{Kind: KindAbort, Epoch: epoch, Spec: &api.MigrationSpec{ID: epoch, Slots: slot.NewSet(1)}})
		state.Apply(0, &Entry{Kind: KindPurge, Epoch: epoch})
	}
	_, recovered, err := store.recoverState()
	require.NoError(t, err)
	require.Len(t, recovered.ListMigrations(), maxHistoryLength)
	require.EqualValues(t, lastEpoch, recovered.ListMigrations()[0].ID)
}
