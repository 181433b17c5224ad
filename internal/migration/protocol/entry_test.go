package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestDecodeEntryRejectsMalformedInput(t *testing.T) {
	for expected, data := range map[string][]byte{
		"format version 1":     {stagedFormatVersion + 1, 0, 0, 0, 2, '{', '}'},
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

// A deposed leader's ImportChanges can move the stream cursor into the final changes or past them,
// which the simulation's schedules do not reach.
func TestActivateAppliesFinalChangesFromEveryStreamCursor(t *testing.T) {
	const epoch, snapshotIndex, startIndex, finalIndex = 2, 10, 11, 15
	// effects[i] has source log index snapshotIndex+1+i.
	effects := []operation{{1, 1, 1}, {1, 2, 2}, {1, wholeSlot, 0}, {1, 3, 3}, {1, 4, 4}}
	encodeChanges := func(start, end uint64) Payload {
		return encodePayload(coalesceOperations(effects[start-snapshotIndex : min(end, finalIndex)-snapshotIndex]))
	}
	spec, final := &api.MigrationSpec{ID: epoch, Slots: slot.NewSet(1)}, encodeChanges(startIndex, finalIndex)
	for cursor := uint64(snapshotIndex); cursor <= finalIndex+1; cursor++ {
		store, sent := newMemoryStore(), Progress{}
		state := NewState(store)
		for _, entry := range []*Entry{
			{Kind: KindBeginImport, Spec: spec},
			sent.AddChunk(Chunk{Payload: encodePayload(nil), Snapshot: Position{Index: snapshotIndex}, IsLast: true}),
			sent.addChanges(Changes{Payload: encodeChanges(snapshotIndex, cursor), End: Position{Index: cursor}}),
		} {
			entry.Epoch = epoch
			require.Empty(t, state.Apply(0, entry).Rejection)
		}
		ack := state.Apply(0, &Entry{
			Kind: KindActivate, Epoch: epoch, Slots: &spec.Slots, Index: finalIndex,
			FinalChangesStart: startIndex, Payload: final.Data, Digest: Digest{}.extend(final),
		})
		if cursor < startIndex {
			require.Contains(t, ack.Rejection, "has not reached index 11")
			require.False(t, state.owned.Contains(1))
			continue
		}
		require.Empty(t, ack.Rejection, "stream cursor %d", cursor)
		require.True(t, state.owned.Contains(1), "stream cursor %d", cursor)
		require.Equal(t, dataset{{1, 3}: 3, {1, 4}: 4}, store.data, "stream cursor %d", cursor)
	}
}
