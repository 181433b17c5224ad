package router_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// This test starts programs.
func init() { simulator.UseRealTime(TestReplacedProcessReloadsItsCredentialsAndStopsWithTheNewest) }

func TestReplacedProcessReloadsItsCredentialsAndStopsWithTheNewest(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
	hostDirectory := auth.GetHostDirectory(directory, "127.0.0.1")
	credentials, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(t, err)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	running := cluster.StartRouter("--tls-dir", hostDirectory, "--request-timeout", "1m")
	r, first := &testRouter{t: t}, cluster.GetHandle(running)
	conn, err := tls.Dial("tcp", running.ClientAddress, credentials.TLS)
	require.NoError(t, err)
	client := newTestClient(t, conn)
	client.requireExchange("SSUBSCRIBE news", "*3...")

	cluster.ReplaceRouter(running)
	second := cluster.GetHandle(running)
	cluster.ReplaceRouter(running)
	r.waitUntil("the second process has exited", func() bool { return !second.IsRunning() })
	// A missing file makes the reload visible.
	require.NoError(t, os.Rename(hostDirectory, hostDirectory+".moved"))
	clustertest.WaitUntil(t, "the first process reports a failed reload", func() error {
		output := clustertest.RunCommand(t, "status", "--seed", cluster.ListSeeds()[0])
		if !strings.Contains(output.Stdout, "reload") {
			return os.ErrNotExist
		}
		return nil
	})
	client.requireExchange("PING", "*2...")

	require.NoError(t, process.Kill(cluster.GetHandle(running)))
	r.waitUntil("the first process has exited", func() bool { return !first.IsRunning() })
}
