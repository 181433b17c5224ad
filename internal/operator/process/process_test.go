package process

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPauseReturnsAfterTheProcessHasStopped(t *testing.T) {
	handle, err := Start(Spec{Args: []string{"sleep", "1000"}, LogPath: filepath.Join(t.TempDir(), "log")})
	require.NoError(t, err)
	defer func() { require.NoError(t, Kill(handle)) }()
	Pause(handle)
	stat, err := readStat(handle.PID)
	require.NoError(t, err)
	require.Equal(t, "T", stat.State)
}
