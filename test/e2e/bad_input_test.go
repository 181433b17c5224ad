package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestBadRequestsGetAnErrorAndChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, owner, key := t.Context(), cluster.FindOwner(0), slot.MakeKey(0, "")
	client := cluster.NewNodeClient(owner)
	require.NoError(t, client.Set(ctx, key, "original", 0).Err())
	before, err := cluster.Admin.GetStatus(ctx)
	require.NoError(t, err)

	for _, request := range []string{
		"*x\r\n", "*1\r\n:3\r\n", "*1\r\n$-5\r\n", fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1\r\ntoo long\r\n", len(key), key),
	} {
		connection, err := net.Dial("tcp", owner.ClientAddress)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
		_, err = io.WriteString(connection, request)
		require.NoError(t, err)
		reply, _ := io.ReadAll(connection)
		require.NoError(t, connection.Close())
		require.Contains(t, string(reply), "-ERR Protocol error", "%q", request)
	}
	require.ErrorContains(t, client.Set(ctx, key, make([]byte, 33<<20), 0).Err(), "limit")
	require.ErrorContains(t, client.Do(ctx, "SETT", key, "changed").Err(), "unknown command")
	require.ErrorContains(t, client.MSet(ctx, key, "changed", slot.MakeKey(1, ""), "new").Err(), "CROSSSLOT")

	for arguments, expectedMessage := range map[string]string{
		"migrate --to 1 --slots 9-5":                   "9-5",
		"migrate --to 1 --slots 0-16384":               "16384",
		"migrate --to 1 --slots 0-9,5-20":              "overlap",
		"migrate --to 1 --slots first":                 "first",
		"migrate --to 7 --slots 0-9":                   "shard 7",
		"migrate --to 0 --slots 0-9":                   "shard 0",
		"migrate --slots 0-9":                          `"to"`,
		"migrate --to 1 --slots 0 --on-divergence ask": "throttle or refuse",
		"cancel 999":             "999",
		"cancel last":            "not a number",
		"bench --workload chess": "unknown workload",
		"bench --cutovers 1 --moving-slots 0,16383": "more than one owner",
		"bench --rate -5": "rate is -5",
	} {
		clustertest.RequireFailure(t, expectedMessage, append(strings.Fields(arguments), "--seed", cluster.GetSeed())...)
	}
	clustertest.RequireFailure(t, "HOST:PORT", "status", "--seed", "7000")
	clustertest.RequireFailure(t, "connection refused", "status", "--seed", fmt.Sprint("127.0.0.1:", reserveBasePort(t)))

	require.Equal(t, "original", client.Get(ctx, key).Val())
	require.EqualValues(t, 1, cluster.NewClient().DBSize(ctx).Val())
	after, err := cluster.Admin.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, before.Epoch, after.Epoch)
	require.Empty(t, decodeJSON[[]api.Migration](t, cluster.RunCLI("migrations", "--json")))
}

// listFileStates returns the path, size and modification time of every file that is not empty.
func listFileStates(t *testing.T, directory string) (states []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			states = append(states, fmt.Sprint(path, info.Size(), info.ModTime()))
		}
		return err
	}))
	return states
}

func replaceFlag(args []string, name, value string) []string {
	args = slices.Clone(args)
	args[slices.Index(args, name)+1] = value
	return args
}

func TestProcessesRefuseABusyPortOrAForeignDirectory(t *testing.T) {
	t.Parallel()
	cluster, other := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{})
	require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	for _, processes := range [][2]*clustertest.Process{
		{cluster.ListNodes()[0], other.ListNodes()[0]}, {cluster.ListControllers()[0], other.ListControllers()[0]},
	} {
		own, foreign := processes[0], processes[1]
		directory, unusedDirectory := cluster.GetDataDirectory(own), filepath.Join(t.TempDir(), "data")
		clustertest.RequireFailure(t, "address already in use", replaceFlag(cluster.GetArgs(own), "--dir", unusedDirectory)...)
		require.NoDirExists(t, unusedDirectory)

		other.Kill(foreign)
		foreignArgs := replaceFlag(other.GetArgs(foreign), "--dir", directory)
		clustertest.RequireFailure(t, "locked", foreignArgs...)
		cluster.Stop(own)
		expectedStates := listFileStates(t, directory)
		clustertest.RequireFailure(t, "another cluster", foreignArgs...)
		require.Equal(t, expectedStates, listFileStates(t, directory))
		cluster.Start(own)
	}
	cluster.WaitUntilReady()
	require.Equal(t, "value", cluster.NewClient().Get(t.Context(), "key").Val())
}
