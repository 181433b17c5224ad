package security

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// securedCluster starts with the one user admin. Its processes keep that file, and the test edits a copy.
type securedCluster struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
}

func startSecuredCluster(t *testing.T, options clustertest.Options) *securedCluster {
	c := &securedCluster{t: t, directory: t.TempDir()}
	require.NoError(t, auth.IssueCertificates(c.directory, []string{"127.0.0.1"}, 24*time.Hour))
	c.setUser("admin", "operator")
	content, err := os.ReadFile(c.getPath("edited.toml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("users.toml"), content, 0o600))
	args := []string{"--users-file", c.getPath("users.toml"), "--tls-dir", auth.GetHostDirectory(c.directory, "127.0.0.1"), "--plaintext-clients"}
	options.NodeArgs, options.ControllerArgs = args, args
	options.Credentials = auth.ClientCredentials{User: "admin", Password: c.readPassword("admin")}
	c.Cluster = clustertest.Start(t, options)
	return c
}

func (c *securedCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *securedCluster) editUsers(args ...string) {
	clustertest.RequireSuccess(c.t, slices.Concat([]string{"users"}, args, []string{"--users-file", c.getPath("edited.toml")})...)
}

func (c *securedCluster) setUser(name, role string) {
	c.editUsers("set", name, "--role", role, "--password-file", c.getPath(name), "--overwrite")
}

func (c *securedCluster) readPassword(name string) string {
	password, err := os.ReadFile(c.getPath(name))
	require.NoError(c.t, err)
	return strings.TrimSpace(string(password))
}

func (c *securedCluster) makeArgs(user string, args ...string) []string {
	return append(args, "--seed", c.GetSeed(), "--user", user, "--password-file", c.getPath(user))
}

func (c *securedCluster) publishUsers() {
	clustertest.RequireSuccess(c.t, c.makeArgs("admin", "users", "publish", "--users-file", c.getPath("edited.toml"))...)
}

// connectUser returns one connection, which never reconnects. It does not check the reply to AUTH.
func (c *securedCluster) connectUser(p *clustertest.Process, user string) *redis.Conn {
	client := redis.NewClient(&redis.Options{Addr: p.ClientAddress, MaxRetries: -1, Protocol: 2, DisableIdentity: true, ReadTimeout: time.Minute})
	c.t.Cleanup(func() { _ = client.Close() })
	conn := client.Conn()
	runCommand(c.t, conn, "AUTH", user, c.readPassword(user))
	return conn
}

// runCommand returns the reply, or the error after a minus.
func runCommand(t *testing.T, conn *redis.Conn, args ...any) string {
	reply, err := conn.Do(t.Context(), args...).Result()
	if err != nil {
		return "-" + err.Error()
	}
	return fmt.Sprint(reply)
}

func requireReply(t *testing.T, conn *redis.Conn, expectedPrefix string, args ...any) {
	t.Helper()
	if reply := runCommand(t, conn, args...); !strings.HasPrefix(reply, expectedPrefix) {
		require.Equal(t, expectedPrefix, reply, args)
	}
}

// listFilesWith returns the files below directory that hold text. A file may disappear meanwhile.
func listFilesWith(t *testing.T, directory, text string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), text) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}
