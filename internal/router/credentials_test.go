package router_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startClusterWithUser returns a cluster with plaintext clients, whose users file has the operator "admin".
func startClusterWithUser(t *testing.T) (_ *clustertest.Cluster, usersFile, password string) {
	const host = "127.0.0.1"
	directory := t.TempDir()
	usersFile = filepath.Join(directory, "users")
	require.NoError(t, auth.IssueCertificates(directory, []string{host}, 24*time.Hour))
	password, err := auth.SetUser(usersFile, "admin", auth.RoleOperator)
	require.NoError(t, err)
	args := []string{"--users-file", usersFile, "--tls-dir", auth.GetHostDirectory(directory, host)}
	options := clustertest.Options{ShardCount: 1, NodeArgs: append([]string{"--plaintext-clients"}, args...), ControllerArgs: args}
	options.Credentials.User, options.Credentials.Password = "admin", password
	return clustertest.Start(t, options), usersFile, password
}

func TestSubscriberThatAuthenticatesAgainOutlastsItsFirstUser(t *testing.T) {
	requireVirtualTime(t)
	cluster, usersFile, adminPassword := startClusterWithUser(t)
	reloadUsers := func() {
		for _, node := range cluster.ListNodes() {
			cluster.Restart(node)
			cluster.WaitUntilReady()
		}
	}
	firstPassword, err := auth.SetUser(usersFile, "first", auth.RoleReadOnly)
	require.NoError(t, err)
	reloadUsers()
	r := startTestRouter(t, cluster, router.Config{})
	publisher, subscriber := r.connectClient(), r.connectClient()
	publisher.requireExchange("AUTH admin "+adminPassword, "+OK")
	subscriber.requireExchange("HELLO 3 AUTH first "+firstPassword, "%7...", "SUBSCRIBE c", ">3...", "AUTH admin "+adminPassword, "+OK")
	require.NoError(t, auth.RemoveUser(usersFile, "first"))
	reloadUsers()
	publisher.requireExchange("PUBLISH c m", ":...", "PUBSUB NUMSUB c", "*2 $1 c :1")
	subscriber.requireReplies(">3 $7 message $1 c $1 m")
}
