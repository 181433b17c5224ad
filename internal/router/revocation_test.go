package router_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startClusterWithUsers gives each role a user of its name, and uses TLS only between peers.
func startClusterWithUsers(t *testing.T) (_ *clustertest.Cluster, usersFile string, passwords map[string]string) {
	const host = "127.0.0.1"
	directory := t.TempDir()
	usersFile, passwords = filepath.Join(directory, "users"), map[string]string{}
	require.NoError(t, auth.IssueCertificates(directory, []string{host}, 24*time.Hour))
	for name, role := range map[string]auth.Role{
		"admin": auth.RoleOperator, "operator": auth.RoleOperator, "application": auth.RoleApplication, "read-only": auth.RoleReadOnly,
	} {
		password, err := auth.SetUser(usersFile, name, role)
		require.NoError(t, err)
		passwords[name] = password
	}
	args := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, host), "--plaintext-clients"}
	options := clustertest.Options{ShardCount: 1, NodeArgs: args, ControllerArgs: args}
	options.Credentials.User, options.Credentials.Password = "admin", passwords["admin"]
	return clustertest.Start(t, options), usersFile, passwords
}

func TestChangeOfARoleClosesOnlyThatUsersConnections(t *testing.T) {
	cluster, usersFile, passwords := startClusterWithUsers(t)
	r, clients := startTestRouter(t, cluster, longTimeout), map[string]*testClient{}
	connectAs := func(user string) *testClient {
		client := r.connectClient()
		client.requireExchange("AUTH "+user+" "+passwords[user], "+OK")
		return client
	}
	for user := range passwords {
		clients[user] = connectAs(user)
	}
	content, err := os.ReadFile(usersFile)
	require.NoError(t, err)
	records := strings.Split(string(content), "[[users]]")
	for index, record := range records {
		if !strings.Contains(record, "admin") {
			record = strings.NewReplacer("role = 'operator'", "role = 'read-only'", "role = 'read-only'", "role = 'application'").Replace(
				strings.ReplaceAll(record, `"`, "'"))
		}
		records[index] = record
	}
	require.NoError(t, os.WriteFile(usersFile, []byte(strings.Join(records, "[[users]]")), 0o600))
	cluster.Restart(cluster.ListNodes()...)
	cluster.WaitUntilReady()

	clients["operator"].requireClosed()
	clients["read-only"].requireClosed()
	r.waitUntil("the router serves the unchanged user", func() bool { return clients["application"].callCommand("SET k 1") == "+OK" })
	connectAs("operator").requireExchange("GET k", "$1 1", "CLIENT KILL USER application", "-NOPERM...")
	connectAs("read-only").requireExchange("SET k 2", "+OK")
}

func TestConnectionThatPrecedesTheFirstContactMustAuthenticate(t *testing.T) {
	requireVirtualTime(t)
	cluster, _, _ := startClusterWithUsers(t)
	r := startTestRouter(t, cluster, router.Config{AuthTimeout: time.Second})
	early := r.connectClient()
	r.waitUntil("the router has the connection", func() bool { return r.GetMetric("connected_clients") == 1 })
	r.connectClient().requireExchange("PING", "-NOAUTH...")
	early.requireClosed()
}

func TestRoutedFlushesAreEvents(t *testing.T) {
	cluster, _, passwords := startClusterWithUsers(t)
	r := startTestRouter(t, cluster, longTimeout)
	r.connectClient().requireExchange("AUTH operator "+passwords["operator"], "+OK", "FLUSHALL", "+OK", "SCRIPT FLUSH", "+OK")
	passwordFile := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordFile, []byte(passwords["admin"]), 0o600))
	r.waitUntil("the events name both commands", func() bool {
		events := cluster.RunCLI("events", "--user", "admin", "--password-file", passwordFile)
		return strings.Contains(events, "FLUSHALL") && strings.Contains(events, "SCRIPT FLUSH")
	})
}
