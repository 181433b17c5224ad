package e2e

import (
	"fmt"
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
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

const routerPortOffset = 3020

func TestCommandsAcceptTheRoutersOfClusterUpAsSeeds(t *testing.T) {
	t.Parallel()
	directory, basePort := newClusterDirectory(t), reserveBasePort(t)
	first, second := fmt.Sprint("127.0.0.1:", basePort+routerPortOffset), fmt.Sprint("127.0.0.1:", basePort+routerPortOffset+1)
	up := []string{"cluster", "up", "--shards", "2", "--dir", directory, "--base-port", strconv.Itoa(basePort), "--detach"}
	clustertest.RequireFailure(t, "router count is 11", append(up, "--routers", "11")...)
	require.Contains(t, clustertest.RequireSuccess(t, up...), "router: "+first)
	require.Contains(t, clustertest.RequireSuccess(t, append(up, "--routers", "2")...), "router: "+second)
	clustertest.RequireFailure(t, "running router", append(up, "--routers", "1")...)
	require.Len(t, decodeJSON[api.ClusterStatus](t, clustertest.RequireSuccess(t, "status", "--json", "--seed", first)).Shards, 2)
	clustertest.RequireFailure(t, "is a router", "force-recovery", "--accept-data-loss", "--seed", first)

	report := decodeJSON[bench.Report](t, clustertest.RequireSuccess(t, "bench", "--json", "--seed", first+","+second,
		"--client", "go-redis", "--players", "200", "--rate", "300", "--warmup", "0s", "--duration", "1s", "--cutovers", "1", "--tolerate-faults"))
	require.Equal(t, 2, report.ShardCount)
	require.Equal(t, report.FailedCount+report.SlowCount, *report.BadCount)
	require.Zero(t, report.Retries["MOVED"])
	require.Positive(t, report.Phases[0].RouterCPUSeconds[second])

	clustertest.RequireSuccess(t, "cluster", "down", "--dir", directory)
	require.Contains(t, clustertest.RequireSuccess(t, up...), "router: "+second)
	clustertest.RequireSuccess(t, "verify", "--seed", second)
}

func TestTopologyGivesRoutersItsCredentialsAndZones(t *testing.T) {
	t.Parallel()
	basePort, secrets := reserveBasePort(t), t.TempDir()
	hosts, path := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"}, filepath.Join(secrets, "topology.toml")
	options := auth.ClientOptions{
		User: "admin", PasswordFile: filepath.Join(secrets, "password"), AuthorityFile: filepath.Join(secrets, "certs", auth.AuthorityFileName),
	}
	clustertest.RequireSuccess(t, "certs", "--dir", filepath.Join(secrets, "certs"), "--hosts", strings.Join(hosts, ","))
	clustertest.RequireSuccess(t, "users", "set", "admin", "--role", "operator",
		"--users-file", filepath.Join(secrets, "users.toml"), "--password-file", options.PasswordFile)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `shards = 1
base_port = %d
certificate_dir = "certs"
users_file = "users.toml"
machines = [
  {hosts = ["127.0.0.{1..3}"], nodes = 1, controller = true, zone = "east"},
  {hosts = ["127.0.0.4"], routers = 1, zone = "east"},
]`, basePort), 0o600))
	var machines errgroup.Group
	var directory string
	for _, host := range hosts {
		directory = newClusterDirectory(t)
		command := exec.Command(clustertest.GetBinary(t), "cluster", "up", "--topology", path, "--machine", host, "--dir", directory, "--detach",
			"--tls-ca", options.AuthorityFile, "--user", options.User, "--password-file", options.PasswordFile)
		machines.Go(func() error {
			output, err := command.CombinedOutput()
			if err != nil {
				return fmt.Errorf("machine %s: %w: %s", host, err, output)
			}
			return nil
		})
	}
	require.NoError(t, machines.Wait())
	routerMachine, err := localcluster.Open(directory)
	require.NoError(t, err)
	require.Subset(t, routerMachine.GetArgs(routerMachine.Processes[0]), []string{"router", "--zone", "east"})

	credentials, err := options.Load()
	require.NoError(t, err)
	for index, host := range hosts {
		address := fmt.Sprint(host, ":", basePort+routerPortOffset)
		anonymous := redis.NewClient(&redis.Options{Addr: address, TLSConfig: credentials.TLS})
		client := redis.NewClient(&redis.Options{Addr: address, TLSConfig: credentials.TLS, Username: "admin", Password: credentials.Password})
		t.Cleanup(func() { _, _ = anonymous.Close(), client.Close() })
		require.ErrorContains(t, anonymous.Get(t.Context(), "hosts").Err(), "NOAUTH")
		clustertest.WaitUntil(t, "the router writes", func() error { return client.SAdd(t.Context(), "hosts", host).Err() })
		require.EqualValues(t, index+1, client.SCard(t.Context(), "hosts").Val())
	}
}
