// Package security tests users, TLS and the loopback rule on real processes.
package security

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestSecuredClusterServesEachRoleAndNoOtherPeer(t *testing.T) {
	directory := t.TempDir()
	usersFile, authorityFile := filepath.Join(directory, "users.toml"), filepath.Join(directory, auth.AuthorityFileName)
	clustertest.RequireSuccess(t, "certs", "--dir", directory, "--hosts", "127.0.0.1")
	credentials := map[string]auth.ClientCredentials{}
	for _, role := range []string{"application", "operator"} {
		passwordFile := filepath.Join(directory, role)
		clustertest.RequireSuccess(t, "users", "set", role, "--role", role, "--users-file", usersFile, "--password-file", passwordFile)
		loaded, err := auth.ClientOptions{User: role, PasswordFile: passwordFile, AuthorityFile: authorityFile}.Load()
		require.NoError(t, err)
		credentials[role] = loaded
	}
	serverArgs := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1")}
	cluster := clustertest.Start(t, clustertest.Options{
		ShardCount: 2, NodeArgs: serverArgs, ControllerArgs: serverArgs, Credentials: credentials["operator"],
	})
	addUserFlags := func(role string, args ...string) []string {
		return append(args, "--seed", cluster.GetSeed(), "--tls-ca", authorityFile, "--user", role, "--password-file", filepath.Join(directory, role))
	}

	clustertest.RequireSuccess(t, addUserFlags("operator", "bench", "--players", "200", "--rate", "500", "--connections", "4",
		"--warmup", "0s", "--duration", "100ms", "--storm-clients", "20", "--storm-rounds", "2")...)
	clustertest.RequireSuccess(t, addUserFlags("application", "status")...)
	clustertest.RequireFailure(t, "NOPERM", addUserFlags("application", "migrate", "--slots", "0", "--to", "1")...)
	backupDirectory := filepath.Join(directory, "backup")
	clustertest.RequireSuccess(t, addUserFlags("operator", "backup", "--dir", backupDirectory)...)
	for _, args := range [][]string{
		{"backup", "--dir", filepath.Join(directory, "refused")},
		{"restore", "--dir", backupDirectory, "--replace"},
		{"verify", "--settle-timeout", "24h"},
	} {
		result := clustertest.RunCommand(t, addUserFlags("application", args...)...)
		require.NotZero(t, result.ExitCode, args)
		require.Contains(t, result.Stdout+result.Stderr, "NOPERM", args)
		require.NotContains(t, result.Stderr, " for "+backup.DefaultStallTimeout.String(), "%s has retried the refusal", args[0])
	}
	clustertest.RequireFailure(t, "NOAUTH", "status", "--seed", cluster.GetSeed(), "--tls-ca", authorityFile)
	clustertest.RequireFailure(t, "--tls-ca", "status", "--seed", cluster.GetSeed())
	plaintext, err := net.Dial("tcp", cluster.GetSeed())
	require.NoError(t, err)
	defer plaintext.Close()
	_, err = io.WriteString(plaintext, "PING\r\n")
	require.NoError(t, err)
	reply, err := io.ReadAll(plaintext)
	require.NoError(t, err)
	require.Contains(t, string(reply), "-ERR this port requires TLS")

	// The peer port refuses a client's credentials, although it answers the same call of a cluster member.
	member, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	callPeer := func(config transport.Config) error {
		config.ClusterName = cluster.ClusterName
		endpoint := transport.NewEndpoint(config)
		defer endpoint.Close()
		_, err := api.ListShardMigrations.Call(t.Context(), endpoint, cluster.ListNodes()[0].PeerAddress, api.Empty{})
		return err
	}
	require.Error(t, callPeer(transport.Config{TLS: credentials["operator"].TLS}))
	require.Error(t, callPeer(transport.Config{}))
	require.NoError(t, callPeer(transport.Config{TLS: member.PeerTLS}))

	for _, process := range cluster.Processes {
		log, err := os.ReadFile(cluster.GetLogPath(process))
		require.NoError(t, err)
		for _, user := range credentials {
			require.NotContains(t, string(log), user.Password)
		}
	}
}

func TestProcessWithoutCredentialsStaysOnLoopback(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	common := []string{"--dir", directory, "--controllers", "127.0.0.1:1"}
	clustertest.RequireFailure(t, "requires --tls-dir", append([]string{"controller", "--shards", "1", "--listen", "0.0.0.0:0"}, common...)...)
	clustertest.RequireFailure(t, "requires --tls-dir", append([]string{"node", "--peer-listen", "0.0.0.0:0"}, common...)...)
	clustertest.RequireFailure(t, "requires --users-file", append([]string{
		"node", "--listen", "0.0.0.0:0", "--peer-listen", "127.0.0.1:0", "--peer-advertise", "127.0.0.1:2",
	}, common...)...)
	require.NoDirExists(t, directory)
}
