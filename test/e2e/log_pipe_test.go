package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// replaceLogByPipe makes a named pipe the log of the next start of node, and returns its only reader.
func replaceLogByPipe(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Process) *os.File {
	path := cluster.GetLogPath(node)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = pipe.Close()
		require.NoError(t, os.Remove(path))
	})
	return pipe
}

func TestNodesMigrateAndFailOverWithoutAReaderOfTheirLogs(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(*testing.T, *os.File){
		"closed": func(t *testing.T, pipe *os.File) { require.NoError(t, pipe.Close()) },
		"full": func(t *testing.T, pipe *os.File) {
			require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, err := pipe.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2})
			var pipes []*os.File
			for _, node := range cluster.ListNodes() {
				pipes = append(pipes, replaceLogByPipe(t, cluster, node))
			}
			cluster.StartAll()
			for _, pipe := range pipes {
				breakPipe(t, pipe)
			}

			cluster.Migrate("0-99", 1)
			leader := cluster.FindLeader(1)
			cluster.Kill(leader)
			require.Equal(t, 1, cluster.FindOwner(0).Shard)
			require.Equal(t, []*clustertest.Process{leader}, cluster.ListStopped())
		})
	}
}
