package router_test

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/router/routertest"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestReplacedRouterClosesOnlyIdleTLSConnectionsWithoutState(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, 24*time.Hour))
	credentials, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(t, err)
	ownCredentials, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	r := startTwoShards(t, router.Config{TLS: ownCredentials.ClientTLS})
	connectAndSend := func(command string) *testClient {
		conn, err := tls.Dial("tcp", r.address, credentials.TLS)
		require.NoError(t, err)
		client := newTestClient(t, conn)
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Hour)))
		client.sendCommands(command)
		return client
	}
	idle, busy, watching, blocked := connectAndSend("PING"), connectAndSend("PING"), connectAndSend("WATCH k"), connectAndSend("BLPOP k 0")
	next := startTestRouter(t, r.cluster, router.Config{})
	go func() { _ = routertest.HandOver(t.Context(), r.Router, next.Router, func() {}) }() // The end of the test fails it.
	for range 7 {
		time.Sleep(10 * time.Second)
		busy.requireExchange("PING", "+PONG")
	}
	idle.requireReplies("+PONG")
	idle.requireClosed()
	watching.sendCommands("MULTI", "RPUSH k v", "EXEC")
	watching.requireReplies("+OK", "+OK", "+QUEUED", "*1 :1")
	blocked.requireReplies("*2 $1 k $1 v")
	blocked.requireExchange("PING", "+PONG")
}

func TestNodesCheckTheUsersOfARouterWithoutCredentials(t *testing.T) {
	const host = "127.0.0.1"
	directory := t.TempDir()
	usersFile, hostDirectory := filepath.Join(directory, "users"), auth.GetHostDirectory(directory, host)
	require.NoError(t, auth.IssueCertificates(directory, []string{host}, 24*time.Hour))
	passwords := map[string]string{}
	for name, role := range map[string]auth.Role{
		"admin": auth.RoleOperator, "former": auth.RoleOperator, "game": auth.RoleApplication, "reader": auth.RoleReadOnly,
	} {
		password, err := auth.SetUser(usersFile, name, role)
		require.NoError(t, err)
		passwords[name] = password
	}
	credentials, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(t, err)
	credentials.User, credentials.Password = "admin", passwords["admin"]
	ownCredentials, err := auth.ServerOptions{TLSDirectory: hostDirectory}.Load()
	require.NoError(t, err)
	args := []string{"--users-file", usersFile, "--tls-dir", hostDirectory}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: args, ControllerArgs: args, Credentials: credentials})
	r := startTestRouter(t, cluster, router.Config{TLS: ownCredentials.ClientTLS, Shards: shardclient.Config{TLS: credentials.TLS}})
	connectWithTLS := func() *testClient {
		conn, err := tls.Dial("tcp", r.address, credentials.TLS)
		require.NoError(t, err)
		return newTestClient(t, conn)
	}

	game, reader, anonymous := connectWithTLS(), connectWithTLS(), connectWithTLS()
	game.requireExchange("GET k", "-NOAUTH...", "HELLO 3", "-NOAUTH HELLO...", "AUTH game wrong", "-WRONGPASS...", "PING", "-NOAUTH...",
		"AUTH game "+passwords["game"], "+OK", "SET k 1", "+OK", "FLUSHALL", "-NOPERM User game...")
	reader.requireExchange("HELLO 3 AUTH reader "+passwords["reader"], "%7...", "GET k", "$1 1", "SET k 2", "-NOPERM User reader...",
		"RESET", "+RESET", "GET k", "-NOAUTH...", "AUTH reader "+passwords["reader"], "+OK")
	anonymous.requireExchange("GET k", "-NOAUTH...", "AUTH  ", "-WRONGPASS...")
	anonymous.requireClosed()

	former := connectWithTLS()
	former.requireExchange("AUTH former "+passwords["former"], "+OK", "CLIENT KILL ID 0", ":0")
	require.NoError(t, auth.RemoveUser(usersFile, "former"))
	require.NoError(t, auth.RemoveUser(usersFile, "game"))
	cluster.Restart(cluster.ListNodes()...)
	cluster.WaitUntilReady()
	r.waitUntil("the router serves the remaining user", func() bool { return reader.callCommand("GET k") == "$1 1" })
	// The router may have closed these connections already, so a command is either refused or unanswered.
	for client, command := range map[*testClient]string{game: "SET k 3", former: "CLIENT KILL USER reader"} {
		_, _ = io.WriteString(client.conn, command+"\r\n")
		reply, err := client.reader.ReadRaw()
		if err == nil {
			require.Regexp(t, "^-WRONGPASS", string(reply))
			_, err = client.reader.ReadRaw()
		}
		require.Error(t, err, command)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, command)
	}
	reader.requireExchange("GET k", "$1 1")
}

// A signal needs a real process.
func init() { simulator.UseRealTime(TestHangupReloadsTheAuthorityOfTheNodes) }

func TestHangupReloadsTheAuthorityOfTheNodes(t *testing.T) {
	const host = "127.0.0.1"
	directory, otherDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{host}, 24*time.Hour))
	require.NoError(t, auth.IssueCertificates(otherDirectory, []string{host}, 24*time.Hour))
	clusterFile, routerFile := filepath.Join(directory, auth.AuthorityFileName), filepath.Join(otherDirectory, auth.AuthorityFileName)
	credentials, err := auth.ClientOptions{AuthorityFile: clusterFile}.Load()
	require.NoError(t, err)
	args := []string{"--tls-dir", auth.GetHostDirectory(directory, host)}
	cluster := clustertest.Start(t, clustertest.Options{NodeArgs: args, ControllerArgs: args, Credentials: credentials})
	process := cluster.StartRouter("--tls-ca", routerFile)
	client := redis.NewClient(&redis.Options{Addr: process.ClientAddress, MaxRetries: -1})
	defer client.Close()
	writeKey := func() error { return client.Set(t.Context(), "k", 1, 0).Err() }
	require.Error(t, writeKey())
	require.NoError(t, os.Rename(clusterFile, routerFile))
	cluster.GetHandle(process).Signal(syscall.SIGHUP)
	clustertest.WaitUntil(t, "the router trusts the nodes", writeKey)
}
