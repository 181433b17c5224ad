//go:build extended

package importexport

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var serverPath = flag.String("server", "valkey-server", "executable of Valkey or Redis")

func getExportFormat() string {
	if strings.Contains(filepath.Base(*serverPath), "redis") {
		return "redis"
	}
	return "valkey"
}

// server is a Valkey or Redis process.
type server struct {
	*redis.Client
	address, directory string
	port               int
	process            *exec.Cmd
}

// startServer loads dump.rdb if directory has one.
func startServer(t *testing.T, directory string, args ...string) *server {
	return startServerExecutable(t, *serverPath, directory, args...)
}

func startServerExecutable(t *testing.T, executablePath, directory string, args ...string) *server {
	ports, err := localcluster.ReserveBasePort(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	s := &server{address: fmt.Sprint("127.0.0.1:", ports.BasePort), directory: directory, port: ports.BasePort}
	s.process = exec.Command(executablePath, append([]string{
		"--bind", "127.0.0.1", "--port", strconv.Itoa(s.port), "--cluster-port", strconv.Itoa(s.port + 1), "--dir", directory, "--save", "",
		"--repl-diskless-sync-delay", "0", "--repl-backlog-size", "256mb", "--enable-debug-command", "yes",
	}, args...)...)
	require.NoError(t, s.process.Start())
	s.Client = redis.NewClient(&redis.Options{Addr: s.address, MaxRetries: -1, ReadTimeout: clustertest.WaitTimeout})
	t.Cleanup(func() {
		s.kill()
		_ = s.Close()
	})
	clustertest.WaitUntil(t, "the server has started", func() error { return s.DBSize(t.Context()).Err() })
	return s
}

func (s *server) kill() {
	_ = s.process.Process.Kill()
	_ = s.process.Wait()
}

func (s *server) run(t *testing.T, args ...any) any {
	t.Helper()
	reply, err := s.Do(t.Context(), args...).Result()
	require.NoError(t, err, args)
	return reply
}

func (s *server) saveFile(t *testing.T) string {
	s.run(t, "save")
	return filepath.Join(s.directory, "dump.rdb")
}

func (s *server) waitForText(t *testing.T, expected string, args ...any) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprint(args, " has ", expected), func() error {
		if reply := fmt.Sprint(s.Do(t.Context(), args...).Val()); !strings.Contains(reply, expected) {
			return errors.New(reply)
		}
		return nil
	})
}

func (s *server) meet(t *testing.T, other *server) {
	s.run(t, "cluster", "meet", "127.0.0.1", other.port, other.port+1)
	s.waitForText(t, other.run(t, "cluster", "myid").(string), "cluster", "nodes")
}

// promoteReplica does the steps of CLUSTER FAILOVER, which gives up after 5 s on a busy machine.
func promoteReplica(t *testing.T, primary, replica *server) {
	// A PING after the takeover would reach only the importer, which would then be ahead of the new primary.
	primary.run(t, "config", "set", "repl-ping-replica-period", 3600)
	primary.run(t, "client", "pause", clustertest.WaitTimeout.Milliseconds(), "write")
	offset := primary.InfoMap(t.Context(), "replication").Item("Replication", "master_repl_offset")
	replica.waitForText(t, "slave_repl_offset:"+offset+"\r", "info", "replication")
	replica.run(t, "cluster", "failover", "takeover")
	primary.waitForText(t, "role:slave", "info", "replication")
	primary.run(t, "client", "unpause")
}

func startClusterNode(t *testing.T) *server {
	return startServer(t, t.TempDir(), "--cluster-enabled", "yes")
}

// startSourceCluster returns the primaries in slot order.
func startSourceCluster(t *testing.T, shardCount int) (primaries []*server, client *redis.ClusterClient) {
	for index := range shardCount {
		node := startClusterNode(t)
		node.run(t, "cluster", "set-config-epoch", index+1)
		node.run(t, "cluster", "addslotsrange", index*slot.Count/shardCount, (index+1)*slot.Count/shardCount-1)
		for _, other := range primaries {
			node.meet(t, other)
		}
		primaries = append(primaries, node)
	}
	for _, node := range primaries {
		node.waitForText(t, "cluster_state:ok", "cluster", "info")
	}
	client = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{primaries[0].address}, ReadTimeout: clustertest.WaitTimeout})
	t.Cleanup(func() { _ = client.Close() })
	return primaries, client
}
