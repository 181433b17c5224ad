package fsutil

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCreatedDirectorySurvivesAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectory(fileSystem, "/data/node", 0o700))
	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/data/node")
	require.NoError(t, err)
}
