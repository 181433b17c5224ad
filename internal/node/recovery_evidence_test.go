package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestRepeatedRecoveryKeepsTheMigratingSlotsOfAFailedAttempt(t *testing.T) {
	path := filepath.Join(t.TempDir(), recoveryEvidenceFile)
	require.NoError(t, fsutil.WriteStateFile(path, recoveryEvidenceFormat, recoveryEvidence{MigratingSlots: slot.NewSet(7), Generation: 1}))
	for generation, expected := range map[uint64]slot.Set{1: slot.NewSet(7, 8), 2: slot.NewSet(8)} {
		evidence := recoveryEvidence{MigratingSlots: slot.NewSet(8), Generation: generation}
		evidence.keepEarlierAttempt(path)
		require.Equal(t, expected, evidence.MigratingSlots)
	}
}
