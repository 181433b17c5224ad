package security

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestUsersFileRequiresPeerAuthentication(t *testing.T) {
	usersFile := filepath.Join(t.TempDir(), "users.toml")
	_, err := auth.SetUser(usersFile, "admin", auth.RoleOperator)
	require.NoError(t, err)
	// Port 0 cannot be advertised, so a process that accepts the credentials exits with another message.
	common := []string{"--dir", t.TempDir(), "--controllers", "127.0.0.1:1", "--users-file", usersFile}
	const expectedMessage = "--users-file requires --tls-dir"
	clustertest.RequireFailure(t, expectedMessage, append([]string{"controller", "--shards", "1", "--listen", "127.0.0.1:0"}, common...)...)
	clustertest.RequireFailure(t, expectedMessage, append([]string{"node", "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"}, common...)...)
}

func TestPeerPortRefusesBrowsers(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	url := fmt.Sprintf("http://%s/method/%s", cluster.FindLeader(0).PeerAddress, api.ListShardMigrations.Name())
	postRequest := func(header http.Header) (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header = header
		header.Set("Slotkv-Version", transport.WireVersion)
		header.Set("Slotkv-Cluster-Name", cluster.ClusterName)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, postRequest(http.Header{}))
	require.Equal(t, http.StatusForbidden, postRequest(http.Header{"Origin": {"http://page.example"}}))
}

func TestEvalEvictsOnlyScriptsThatEvalLoaded(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, leader := t.Context(), cluster.FindLeader(0)
	client := cluster.NewNodeClient(leader)
	runScript := func(source string) (sha string) {
		require.NoError(t, client.EvalRO(ctx, "return 1 --"+source, nil).Err())
		return redis.NewScript("return 1 --" + source).Hash()
	}
	requireLoaded := func(expected []bool, shas ...string) {
		t.Helper()
		actual, err := client.ScriptExists(ctx, shas...).Result()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	permanent, unused, used := runScript("permanent"), runScript("unused"), runScript("used")
	require.NoError(t, client.ScriptLoad(ctx, "return 1 --permanent").Err())
	for range 2 {
		_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for range 260 {
				pipeline.EvalRO(ctx, "return 1 --"+rand.Text(), nil)
			}
			return pipeline.EvalShaRO(ctx, used, nil).Err()
		})
		require.NoError(t, err)
	}
	requireLoaded([]bool{true, false, true}, permanent, unused, used)

	// The next leader knows which scripts are evictable. It receives more bytes than a shard stores.
	cluster.Kill(leader)
	client = cluster.NewNodeClient(cluster.FindLeader(0, leader))
	requireLoaded([]bool{true, false, true}, permanent, unused, used)
	var last string
	for range 35 {
		last = runScript(rand.Text() + strings.Repeat("x", 1_000_000))
	}
	requireLoaded([]bool{true, false, true}, permanent, used, last)
	require.NoError(t, client.ScriptLoad(ctx, "return 2 --"+strings.Repeat("x", 1_000_000)).Err())
}

// Simulated processes share their limit of descriptors and their umask.
func init() {
	simulator.UseRealTime(TestIdleConnectionsCannotExhaustDescriptors, TestDataIsPrivateInAnExistingDirectory)
}

func TestIdleConnectionsCannotExhaustDescriptors(t *testing.T) {
	const descriptorLimit = 512
	cluster := clustertest.Create(t, clustertest.Options{})
	wrapper := filepath.Join(t.TempDir(), "slotkv")
	require.NoError(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", descriptorLimit, cluster.Binary), 0o700))
	cluster.Binary = wrapper
	cluster.StartAll()
	leader := cluster.FindLeader(0)
	client := cluster.NewNodeClient(leader).Conn()
	require.NoError(t, client.Ping(t.Context()).Err())

	// Each connection gets a response, which shows that the node has accepted it, and then stays idle.
	const httpRequest = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for address, request := range map[string]string{leader.HTTPAddress: httpRequest, leader.PeerAddress: httpRequest, leader.ClientAddress: ""} {
		for index := range descriptorLimit {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			if request == "" {
				continue
			}
			require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
			_, err = connection.Write([]byte(request))
			require.NoError(t, err)
			_, err = bufio.NewReader(connection).ReadString('\n')
			require.NoError(t, err, "connection %d to %s", index, address)
		}
	}
	require.Error(t, cluster.NewNodeClient(leader).Ping(t.Context()).Err(), "the client port is at its limit")
	openFiles, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", cluster.GetHandle(leader).PID))
	require.NoError(t, err)
	require.Less(t, len(openFiles), descriptorLimit*7/8)
	require.NoError(t, client.Ping(t.Context()).Err())
}

func TestDataIsPrivateInAnExistingDirectory(t *testing.T) {
	cluster := clustertest.Create(t, clustertest.Options{})
	for _, process := range cluster.Processes {
		require.NoError(t, os.Mkdir(cluster.GetDataDirectory(process), 0o755))
	}
	// An earlier version has created this store.
	store := filepath.Join(cluster.GetDataDirectory(cluster.ListNodes()[0]), "store")
	require.NoError(t, os.Mkdir(store, 0o755))
	cluster.StartAll()
	require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	cluster.Stop(cluster.Processes...)
	for _, process := range cluster.Processes {
		root := cluster.GetDataDirectory(process)
		require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && path != root && info.Mode()&0o077 != 0 {
				return fmt.Errorf("%s has mode %s", path, info.Mode())
			}
			return err
		}))
	}
}

func TestEvictableScriptTravelsWithAMigration(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, script := t.Context(), redis.NewScript("return 1")
	require.NoError(t, script.Eval(ctx, cluster.NewNodeClient(cluster.FindLeader(0)), nil).Err())
	require.ErrorContains(t, script.EvalSha(ctx, cluster.NewNodeClient(cluster.FindLeader(1)), nil).Err(), "NOSCRIPT")
	cluster.Migrate("0", 1)
	require.NoError(t, script.EvalSha(ctx, cluster.NewNodeClient(cluster.FindLeader(1)), nil).Err())
}
