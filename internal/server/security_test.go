package server

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/session"
)

// createUsers returns one user for each role, named like the role, and their passwords.
func createUsers(t testing.TB) (*auth.Users, map[auth.Role]string) {
	path, passwords := filepath.Join(t.TempDir(), "users.toml"), map[auth.Role]string{}
	for role := auth.RoleReadOnly; role <= auth.RoleOperator; role++ {
		password, err := auth.SetUser(path, role.String(), role)
		require.NoError(t, err)
		passwords[role] = password
	}
	users, err := auth.LoadUsers(path)
	require.NoError(t, err)
	return users, passwords
}

func TestRolesLimitCommands(t *testing.T) {
	users, passwords := createUsers(t)
	s := startTestShard(t, Config{Users: users, SlowThreshold: time.Nanosecond, Admin: &fakeAdmin{}})
	for role, password := range passwords {
		client := s.connect()
		require.Contains(t, client.call("HELLO 3 AUTH "+role.String()+" "+password), "proto :3")
		for text, requiredRole := range map[string]auth.Role{
			"GET {b}k": auth.RoleReadOnly, "CLUSTER SLOTS": auth.RoleReadOnly, "SLOTKV CONTROLLER migration.list {}": auth.RoleReadOnly,
			"SET {b}k 1": auth.RoleApplication, "SPUBLISH {b}k 1": auth.RoleApplication,
			"FLUSHALL": auth.RoleOperator, "FLUSHDB": auth.RoleOperator, "SLOWLOG LEN": auth.RoleOperator,
			"CLUSTER CANCELSLOTMIGRATIONS": auth.RoleOperator, "CLUSTER MIGRATESLOTS SLOTSRANGE 0 0 NODE x": auth.RoleOperator,
			"SLOTKV CONTROLLER migration.admit {}": auth.RoleOperator, "SLOTKV NODE x {}": auth.RoleOperator,
		} {
			require.Equal(t, role < requiredRole, strings.HasPrefix(client.call(text), "-NOPERM "), "%s runs %s", role, text)
		}
	}

	reader := s.connect()
	reader.requireExchange(
		"AUTH read-only "+passwords[auth.RoleReadOnly], "+OK",
		"MULTI", "+OK", "SET {b}k 1", "-NOPERM User read-only has no permissions to run the 'set' command", "EXEC", execAbort,
	)
	// The log names only the slowest command of a pipeline.
	reader.requireExchange("AUTH operator "+passwords[auth.RoleOperator], "+OK")
	require.Contains(t, reader.call("CONFIG SET requirepass "+passwords[auth.RoleOperator]), "-ERR")
	slowLog := reader.call("SLOWLOG GET -1")
	require.Contains(t, slowLog, "requirepass")
	require.Contains(t, slowLog, "AUTH")
	for _, password := range passwords {
		require.NotContains(t, slowLog, password)
	}
}

func TestOnlyHandshakeCommandsPrecedeAuthentication(t *testing.T) {
	var names []string
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			if session.GetRequiredRole(row) == auth.RoleNone {
				names = append(names, row.FullName)
			}
		}
	}
	require.Equal(t, []string{"auth", "hello", "quit", "reset"}, names)
}

func TestUnauthenticatedConnectionIsLimited(t *testing.T) {
	const noAuth = "-NOAUTH Authentication required."
	users, passwords := createUsers(t)
	startTestShard(t, Config{Users: users}).connect().requireExchange(
		"GET {b}k", noAuth, "NOPE", noAuth,
		"AUTH operator wrong", "-"+errWrongPassword.Error(), "AUTH "+passwords[auth.RoleOperator], "-"+errWrongPassword.Error(),
		"AUTH "+strings.Repeat("p", 2000), "-ERR argument size in bytes is 2000, which exceeds the limit of 1024",
		"AUTH operator "+passwords[auth.RoleOperator], "+OK", "SET {b}k "+strings.Repeat("v", 2000), "+OK",
		"RESET", "+RESET", "GET {b}k", noAuth,
	)
	startTestShard(t, Config{Users: users, AuthTimeout: time.Millisecond}).connect().requireClosed()
}

func TestUnauthenticatedConnectionsExcludeNoClient(t *testing.T) {
	const maxClients = 4
	users, passwords := createUsers(t)
	s := startTestShard(t, Config{Users: users, MaxClients: maxClients, AuthTimeout: time.Hour})
	var idle [maxClients]*testClient
	for index := range idle {
		idle[index] = s.connect()
		idle[index].requireExchange("PING", "-NOAUTH Authentication required.")
	}
	time.Sleep(3 * time.Second)
	dialTestClient(t, idle[0].conn.RemoteAddr().String()).requireExchange("AUTH operator "+passwords[auth.RoleOperator], "+OK")
	idle[0].requireClosed()
}

func createCertificates(t testing.TB) (serverTLS, clientTLS *tls.Config) {
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, time.Hour))
	server, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	client, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(t, err)
	return server.ClientTLS, client.TLS
}

func TestTLSCarriesPipelinesAndPushes(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS})
	connect := func() *testClient {
		conn, err := tls.Dial("tcp", s.findLeader().address, clientTLS)
		require.NoError(t, err)
		return newTestClient(t, conn)
	}
	blocked, value := connect(), strings.Repeat("v", 8<<20)
	blocked.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	connect().requireExchange("SET {b}k "+value, "+OK", "GET {b}k", "$8388608 "+value, "ECHO "+value, "$8388608 "+value, "RPUSH {b}list x", ":1")
	blocked.requireReplies("*2 $7 {b}list $1 x")

	plaintext := s.connect()
	plaintext.send("PING")
	require.Contains(t, plaintext.receive(), "-ERR this port requires TLS")
	plaintext.requireClosed()
}

func TestSilentTLSClientIsDisconnected(t *testing.T) {
	serverTLS, _ := createCertificates(t)
	startTestShard(t, Config{TLS: serverTLS, AuthTimeout: time.Millisecond}).connect().requireClosed()
}

func TestUnknownOutcomeThrowsForAUserOfPHPRedis(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	password, err := auth.SetUser(path, "game", auth.RoleApplication)
	require.NoError(t, err)
	require.NoError(t, auth.SetLibrary(path, "game", "phpredis"))
	users, err := auth.LoadUsers(path)
	require.NoError(t, err)
	s := startTestShard(t, Config{Users: users, Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout})
	client := s.connect()
	client.requireExchange("AUTH game "+password, "+OK", "WATCH {b}k", "+OK")
	forwarding.HandleRequests(s.failOver().server.config.Endpoint, func(context.Context, forwarding.Request) (forwarding.Result, error) {
		return forwarding.NewErrorResult(errUnknownOutcome), nil
	})
	client.requireExchange("LPOP {b}list", "-CLUSTERDOWN: "+errUnknownOutcome.Error())
}
