package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestStandbyDoesNotStageTheStagingOfAnother(t *testing.T) {
	const standbyID = 7
	transaction := beginTestTransaction(t)
	require.NoError(t, transaction.DemoteSlot(standbyID))
	changes := StagedChanges{}.AppendChange(1, effects.AppendPut(nil, 0, standbyKey, []byte("staged")))
	require.NoError(t, transaction.CopyChanges(standbyID, 0, changes))
	require.Empty(t, transaction.readSlotCopy().staged)

	changes = StagedChanges{}.AppendChange(2, effects.AppendPut(nil, 0, spillKey, []byte("spill")))
	require.NoError(t, transaction.CopyChanges(standbyID, 0, changes))
	require.Equal(t, changes, transaction.readSlotCopy().staged)
}
