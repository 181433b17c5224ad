package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedReloadIsRepeatedUntilItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "users.toml")
		watch, signals := NewFileWatch(ServerOptions{UsersFile: path}), make(chan os.Signal)
		go watch.Run(t.Context(), signals)
		receiveSignal := func() bool {
			select {
			case <-signals:
				return true
			case <-time.After(time.Minute):
				return false
			}
		}
		require.NoError(t, os.WriteFile(path, []byte("changed"), 0o600))
		for _, result := range []error{errors.New("not yet valid"), errors.New("too many open files"), nil} {
			require.True(t, receiveSignal())
			watch.RecordReload(result)
		}
		require.False(t, receiveSignal())
	})
}
