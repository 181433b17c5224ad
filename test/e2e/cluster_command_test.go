package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func reserveBasePort(t *testing.T) int {
	ports, err := localcluster.ReserveBasePort(6)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.BasePort
}

// newClusterDirectory returns a path that does not exist, and kills what is later started there.
func newClusterDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "cluster")
	t.Cleanup(func() {
		if cluster, err := localcluster.Open(directory); err == nil {
			require.NoError(t, cluster.Kill(cluster.Processes...))
			require.NoError(t, replica.RemoveDurabilityMarkers(directory))
		}
	})
	return directory
}

func TestClusterUpRestartsAnExistingDirectory(t *testing.T) {
	t.Parallel()
	directory, basePort := newClusterDirectory(t), reserveBasePort(t)
	up := []string{"cluster", "up", "--shards", "2", "--dir", directory, "--base-port", strconv.Itoa(basePort), "--detach"}
	require.Contains(t, clustertest.RequireSuccess(t, up...), "ready")
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{fmt.Sprint("127.0.0.1:", basePort+5)}})
	defer client.Close()
	require.NoError(t, client.Set(t.Context(), "key", "value", 0).Err())
	clustertest.RequireFailure(t, "already running", up...)

	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	startNode := []string{"cluster", "start-node", "--dir", directory, "--port", strconv.Itoa(basePort + 1)}
	clustertest.RequireFailure(t, "already running", startNode...)
	clustertest.RequireFailure(t, "client port 1", "cluster", "start-node", "--dir", directory, "--port", "1")
	require.NoError(t, cluster.Kill(cluster.ListNodes()[1]))
	clustertest.RequireSuccess(t, startNode...)
	require.Empty(t, cluster.ListStopped())

	clustertest.RequireSuccess(t, "cluster", "down", "--dir", directory)
	require.Empty(t, cluster.ListRunning())
	clustertest.RequireFailure(t, "was created with 2", "cluster", "up", "--shards", "3", "--dir", directory, "--detach")
	require.Empty(t, cluster.ListRunning())
	clustertest.RequireSuccess(t, up...)
	restarted := redis.NewClusterClient(client.Options())
	defer restarted.Close()
	require.Equal(t, "value", restarted.Get(t.Context(), "key").Val())
}

func TestClusterUpCreatesNothingOnBadInput(t *testing.T) {
	t.Parallel()
	directory, basePort := newClusterDirectory(t), reserveBasePort(t)
	occupied, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+2))
	require.NoError(t, err)
	defer occupied.Close()
	for flags, expectedMessage := range map[string]string{
		"--shards 1":                   "address already in use",
		"--shards 0":                   "shard count is 0",
		"--shards 400":                 "limit of 1000 nodes",
		"--shards 1 --base-port 64000": "base port is 64000",
		"--shards 1 --memory lots":     "expected a size",
	} {
		args := []string{"cluster", "up", "--detach", "--dir", directory, "--base-port", strconv.Itoa(basePort)}
		clustertest.RequireFailure(t, expectedMessage, append(args, strings.Fields(flags)...)...)
		require.NoDirExists(t, directory)
	}
	clustertest.RequireFailure(t, "holds no cluster", "cluster", "down", "--dir", directory)
	clustertest.RequireFailure(t, "unknown command", "cluster", "sideways")

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "photos"), 0o700))
	clustertest.RequireFailure(t, "is not empty", "cluster", "up", "--detach", "--dir", directory, "--base-port", strconv.Itoa(basePort))
}

func TestRestartedMachineKeepsRunningDuringAnOutage(t *testing.T) {
	t.Parallel()
	basePort, path := reserveBasePort(t), filepath.Join(t.TempDir(), "topology.toml")
	topology := fmt.Appendf(nil, "shards = 1\nbase_port = %d\n[[machines]]\nhosts = ['127.0.0.{1..3}']\nnodes = 1\ncontroller = true\n", basePort)
	require.NoError(t, os.WriteFile(path, topology, 0o600))
	up := []string{"cluster", "up", "--topology", path, "--machine", "127.0.0.1", "--dir", newClusterDirectory(t), "--detach", "--timeout", "1s"}
	clustertest.RequireFailure(t, "is not ready", up...) // The first start stops its processes.
	clustertest.RequireFailure(t, "its processes keep running", up...)
	clustertest.RequireFailure(t, "is already running", up...)
}

func TestTopologyStartsEachMachinesShare(t *testing.T) {
	t.Parallel()
	basePort, path := reserveBasePort(t), filepath.Join(t.TempDir(), "topology.toml")
	topology := fmt.Appendf(nil, "shards = 2\nbase_port = %d\n[[machines]]\nhosts = ['127.0.0.{1..3}']\nnodes = 2\ncontroller = true\n", basePort)
	require.NoError(t, os.WriteFile(path, topology, 0o600))
	var machines errgroup.Group
	for _, host := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
		command := exec.Command(clustertest.GetBinary(t),
			"cluster", "up", "--topology", path, "--machine", host, "--dir", newClusterDirectory(t), "--detach")
		machines.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("machine %s: %w: %s", host, err, output)
			}
			return nil
		})
	}
	require.NoError(t, machines.Wait())
	output := clustertest.RequireSuccess(t, "status", "--json", "--seed", fmt.Sprint("127.0.0.3:", basePort))
	status := decodeJSON[api.ClusterStatus](t, output)
	require.Len(t, status.Shards, 2)
	for _, shard := range status.Shards {
		var labels []string
		for _, node := range shard.Replicas {
			labels = append(labels, node.Machine)
		}
		require.ElementsMatch(t, []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, labels)
	}

	// The grown topology assigns the new machine to shards that are complete.
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%s[[machines]]\nhosts = ['127.0.0.4']\nnodes = 2\n", topology), 0o600))
	clustertest.RequireSuccess(t, "cluster", "up", "--topology", path, "--machine", "127.0.0.4", "--dir", newClusterDirectory(t), "--detach")
	clustertest.WaitUntil(t, "the new nodes are spares", func() error {
		result := clustertest.RunCommand(t, "status", "--json", "--seed", fmt.Sprint("127.0.0.3:", basePort))
		if result.ExitCode != 0 || len(decodeJSON[api.ClusterStatus](t, result.Stdout).Spares) != 2 {
			return fmt.Errorf("the status is %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
}
